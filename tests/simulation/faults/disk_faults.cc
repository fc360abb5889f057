#include "base/logging.h"
#include "simulation/faults/fault.h"
#include "simulation/faults/losses.h"

namespace hivegraph::simulation {
namespace {

// Stops `node` so that its disk can lose data. Returns false if the budget does not allow that.
bool prepare_disk_loss(FaultContext& context, SimulatedNode& node) {
  if (context.disk_loss_budget == 0) return false;
  --context.disk_loss_budget;
  log_info("the disk of {} loses data", node.get_host());
  node.crash_process();
  return true;
}

Task<> slow_disk(FaultContext& context, SimulatedNode& node) {
  SimulatedDisk& disk = node.get_machine().disk;
  disk.set_latency({1ms, draw_choice<Duration>(context.cluster, {20ms, 300ms})});
  co_await context.wait_for_fault_end();
  disk.set_latency({100us, 1ms});
}

// A restart ends the fault. The syncs of the log keep their speed.
Task<> slow_down_reads(FaultContext& context, SimulatedNode& node) {
  if (!node.is_serving()) co_return;
  node.get_runtime().set_executor_delay("load",
                                        draw_choice<Duration>(context.cluster, {10ms, 100ms}));
  co_await context.cluster.sleep_for({4s, 10s});
  if (node.is_running()) node.get_runtime().set_executor_delay("load", 0s);
}

Task<> stall_disk(FaultContext& context, SimulatedNode& node) {
  node.get_machine().disk.set_stalled(true);
  co_await context.wait_for_fault_end();
  node.get_machine().disk.set_stalled(false);
}

Task<> fill_disk(FaultContext& context, SimulatedNode& node) {
  node.get_machine().disk.set_full(true);
  co_await context.wait_for_fault_end();
  node.get_machine().disk.set_full(false);
}

Task<> reduce_free_space(FaultContext& context, SimulatedNode& node) {
  node.get_machine().disk.set_free_bytes(context.cluster.draw_below(128 * mebibyte));
  co_await context.wait_for_fault_end();
  node.get_machine().disk.set_free_bytes(SimulatedDisk::capacity_bytes);
}

Task<> wipe_disk(FaultContext& context, SimulatedNode& node) {
  if (!prepare_disk_loss(context, node)) co_return;
  node.get_machine().disk.wipe_files();
  count_event<"wiped disks">();
  co_await crash_node(context, node);
}

Task<> restore_old_copy(FaultContext& context, SimulatedNode& node) {
  const DiskImage image = node.get_machine().disk.copy_image();
  co_await context.wait_for_fault_end();
  if (!prepare_disk_loss(context, node)) co_return;
  node.get_machine().disk.restore_image(image, RestoreLevel::File);
  count_event<"rolled-back disks">();
  co_await crash_node(context, node);
}

// Peers cannot tell these copies from the originals, so only a quarantine protects the replicas.
Task<> copy_disks(FaultContext& context, SimulatedNode& node) {
  if (context.disk_loss_budget != context.cluster.get_scenario().replication_factor / 2) co_return;
  context.disk_loss_budget = 0;
  std::vector<SimulatedNode*> nodes = {&node};
  if (context.cluster.draw_boolean(0.5)) nodes = context.cluster.list_nodes();
  const bool is_majority = nodes.size() > context.cluster.get_scenario().replication_factor / 2;
  if (is_majority) context.cluster.set_repair_due(true);
  for (SimulatedNode* copied : nodes) {
    log_info("the disk of {} is replaced by a current copy", copied->get_host());
    copied->crash_process();
    SimulatedDisk& disk = copied->get_machine().disk;
    disk.restore_image(disk.copy_image(), RestoreLevel::File);
    count_event<"copied disks">();
  }
  co_await restart_nodes(context, nodes);
  if (!is_majority) co_return;
  // The copies have lost nothing. An early repair lets the remaining faults meet writes again.
  co_await context.wait_for_fault_end();
  if ((co_await end_losses(context.cluster)).ok()) context.cluster.set_repair_due(false);
}

Task<> corrupt_disk(FaultContext& context, SimulatedNode& node) {
  if (!prepare_disk_loss(context, node)) co_return;
  ++context.corrupted_disk_count;
  if (node.get_machine().disk.corrupt_file(SimulatedNode::data_directory)) {
    count_event<"corrupted files">();
  }
  co_await crash_node(context, node);
}

// Damages a range of replicated keys under a running node, as a bad table block does.
Task<> corrupt_rows(FaultContext& context, SimulatedNode& node) {
  SimulatedDisk& disk = node.get_machine().disk;
  std::vector<std::string> keys;
  for (const auto& [path, inode] : disk.copy_image()) {
    if (!inode.rows) continue;
    for (const auto& [key, value] : *inode.rows) {
      if (key.front() < kv::local_key_prefix) keys.push_back(key);
    }
  }
  if ((keys.empty() && !SimulatedNode::uses_page_engine) || context.disk_loss_budget == 0)
    co_return;
  --context.disk_loss_budget;
  ++context.corrupted_disk_count;
  SimulatedCluster& cluster = context.cluster;
  for (uint64_t count = 1 + cluster.draw_below(4); count > 0; --count) {
    count_event<"corrupted key ranges">();
    if (SimulatedNode::uses_page_engine) {
      log_info("the page file of {} is corrupted", node.get_host());
      // Most of the file is padding or free space.
      for (uint64_t bit_count = 1 + cluster.draw_below(16); bit_count > 0; --bit_count) {
        disk.corrupt_file(fmt::format("{}/store/engine/pages", SimulatedNode::data_directory));
      }
    } else {
      const std::string& key = draw_element(cluster, keys);
      const std::string& other_key = cluster.draw_boolean(0.7) ? key : draw_element(cluster, keys);
      const KeyRange range{std::min(key, other_key), std::max(key, other_key) + '\0'};
      log_info("{} loses the rows in [{:?}, {:?})", node.get_host(), range.start, range.end);
      disk.corrupt_rows(SimulatedNode::data_directory, range,
                        /*is_known=*/cluster.draw_boolean(0.5));
    }
    co_await context.wait_for_fault_end();
  }
}

}  // namespace

std::span<const Fault> get_disk_faults() {
  static constexpr Fault faults[] = {
      {"slow disk", slow_disk},
      {"slow reads", slow_down_reads},
      {"stalled disk", stall_disk},
      {"full disk", fill_disk},
      {"low disk space", reduce_free_space},
      {"empty disk", wipe_disk},
      {"old disk copy", restore_old_copy},
      {"corrupt disk", corrupt_disk},
      {"corrupt rows", corrupt_rows},
      {"current disk copies", copy_disks},
  };
  return faults;
}

}  // namespace hivegraph::simulation
