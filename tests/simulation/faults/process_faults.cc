#include "base/logging.h"
#include "simulation/faults/fault.h"
#include "simulation/workloads/scan_workload.h"

namespace hivegraph::simulation {
namespace {

CrashOptions draw_crash_options(Scheduler& scheduler) {
  return {.resets_connections = scheduler.draw_boolean(0.6),
          .loses_unsynced_writes = scheduler.draw_boolean(0.8)};
}

Task<> pause_node(FaultContext& context, SimulatedNode& node) {
  node.set_paused(true);
  co_await context.wait_for_fault_end();
  node.set_paused(false);
}

Task<> crash_during_disk_write(FaultContext& context, SimulatedNode& node) {
  if (!node.is_serving()) co_return;
  node.get_runtime().crash_after_disk_mutations(context.cluster.draw_below(30),
                                                draw_crash_options(context.cluster));
  co_await context.cluster.sleep_for({100ms, 1s});
  co_await crash_node(context, node);  // An idle node must not crash after the faults have ended.
}

Task<> crash_all_nodes(FaultContext& context, SimulatedNode& /*node*/) {
  const auto nodes = context.cluster.list_nodes();
  for (SimulatedNode* node : nodes) node->crash_process(draw_crash_options(context.cluster));
  co_await restart_nodes(context, nodes);
}

// Widens the interval between a write and its sync, which a crash at a random time rarely hits.
Task<> crash_all_before_sync(FaultContext& context, SimulatedNode& node) {
  const auto nodes = context.cluster.list_nodes();
  for (SimulatedNode* stalled : nodes) stalled->get_machine().disk.set_stalled(true);
  co_await context.workload.generate_load(100ms);
  for (SimulatedNode* stalled : nodes) stalled->get_machine().disk.set_stalled(false);
  co_await crash_all_nodes(context, node);
}

Task<> shut_down_node(FaultContext& context, SimulatedNode& node) {
  node.shut_down_process();
  co_await context.cluster.sleep_for({3s, 3s});
}

Task<> shut_down_all_nodes(FaultContext& context, SimulatedNode& /*node*/) {
  for (SimulatedNode* node : context.cluster.list_nodes()) node->shut_down_process();
  co_await context.cluster.sleep_for({3s, 3s});
}

// Lasts long enough for the node to become slow and to transfer its leaders.
Task<> starve_node(FaultContext& context, SimulatedNode& node) {
  SimulatedCluster& cluster = context.cluster;
  const Duration end_time = cluster.get_elapsed_time() + cluster.draw_delay({4s, 10s});
  while (cluster.get_elapsed_time() < end_time) {
    node.set_paused(true);
    co_await cluster.sleep_for({10ms, 50ms});
    node.set_paused(false);
    co_await cluster.sleep_for({5ms, 15ms});
  }
  if (node.is_slow()) count_event<"starved nodes that became slow">();
}

// The delay spans both consensus rounds of a write, so the fault strikes between any two steps of
// the edge protocol, at the coordinator, a holder of the forward link or the reverse shard.
Task<> interrupt_edge_write(FaultContext& context, SimulatedNode& /*node*/) {
  SimulatedCluster& cluster = context.cluster;
  TrackedEdge& edge = context.workload.get_graph().draw_edge();
  const auto part =
      co_await draw_sub_partition(cluster, context.workload.get_graph().draw_list_of(edge));
  if (!part) co_return;
  spawn_task(context.workload.write_edge(edge));
  spawn_task(context.workload.write_edge(edge));
  co_await cluster.sleep_for({0ms, 5ms});
  count_event<"leaders interrupted during an edge write">();
  co_await interrupt_node(context, part->leader);
}

// Makes a list hot enough to have relays, then pauses a node, which can be one of them.
Task<> pause_during_hot_reads(FaultContext& context, SimulatedNode& node) {
  constexpr int read_count = 200;
  TrackedEdge& edge = context.workload.get_graph().draw_edge();
  const TrackedList& list = context.workload.get_graph().draw_list_of(edge);
  for (int index = 0; index < read_count; ++index) {
    if (index == read_count * 3 / 4) node.set_paused(true);
    if (index % 5 == 0) spawn_task(context.workload.write_edge(edge));
    spawn_task(scan_list(context.cluster, list, {.max_request_count = 1}), [](auto) {});
    co_await context.cluster.sleep_for({0ms, index % 10 == 9 ? 150ms : 1ms});
  }
  node.set_paused(false);
}

Task<> disturb_clock(FaultContext& context, SimulatedNode& node) {
  SimulatedCluster& cluster = context.cluster;
  SimulatedClock& clock = node.get_machine().clock;
  const auto max_offset = draw_choice<Duration>(cluster, {1s, 1min, 1000h});
  clock.jump_wall_time(cluster.draw_delay({-max_offset, max_offset}));
  clock.set_rate(draw_choice(cluster, {0.95, 1.0, 1.05}));
  co_await context.wait_for_fault_end();
  clock.set_rate(1);
}

}  // namespace

Task<> crash_node(FaultContext& context, SimulatedNode& node) {
  node.crash_process(draw_crash_options(context.cluster));
  co_await context.wait_for_fault_end();
  node.start_process();
}

Task<> restart_nodes(FaultContext& context, std::vector<SimulatedNode*> nodes) {
  co_await context.wait_for_fault_end();
  for (SimulatedNode* node : nodes) {
    node->start_process();
    co_await context.cluster.sleep_for({0ms, 300ms});
  }
}

Task<> interrupt_node(FaultContext& context, NodeId id) {
  SimulatedNode* node = context.cluster.find_node(id);
  if (node == nullptr) co_return;
  const auto fault = draw_choice<Fault>(
      context.cluster, {{"crash", crash_node}, {"pause", pause_node}, {"isolation", isolate_node}});
  log_info("{} of {}", fault.name, node->get_host());
  co_await fault.inject(context, *node);
}

std::span<const Fault> get_process_faults() {
  static constexpr Fault faults[] = {
      {"pause", pause_node},
      {"crash", crash_node},
      {"crash during a disk write", crash_during_disk_write},
      {"crash of all nodes", crash_all_nodes},
      {"crash of all nodes before a sync", crash_all_before_sync},
      {"shutdown", shut_down_node},
      {"shutdown of all nodes", shut_down_all_nodes},
      {"starved processor", starve_node},
      {"interrupted edge write", interrupt_edge_write},
      {"pause during hot reads", pause_during_hot_reads},
      {"clock error", disturb_clock},
  };
  return faults;
}

}  // namespace hivegraph::simulation
