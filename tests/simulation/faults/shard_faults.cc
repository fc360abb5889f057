// Forced splits, merges, moves and leader transfers. Any of them may be refused.
#include "base/logging.h"
#include "simulation/faults/fault.h"
#include "simulation/workloads/scan_workload.h"

namespace hivegraph::simulation {
namespace {

using ShardOperation = void (*)(FaultContext& context, cluster::Administration& administration,
                                const kv::ShardDescriptor& shard, cluster::StatusCallback on_done);

NodeId draw_member(Scheduler& scheduler, const kv::ShardDescriptor& shard) {
  return draw_element(scheduler, shard.configuration.members).peer.node;
}

// Returns a shard that clients use: a part of a list or of the user's keys. Sometimes returns any.
Task<std::optional<kv::ShardDescriptor>> draw_shard(FaultContext& context) {
  SimulatedCluster& cluster = context.cluster;
  GraphModel& graph = context.workload.get_graph();
  const auto part = co_await draw_sub_partition(cluster, graph.draw_list_of(graph.draw_edge()));
  auto status = co_await cluster.fetch_status();
  if (!status.ok()) co_return std::nullopt;
  const uint64_t percentile = cluster.draw_below(100);
  std::erase_if(status->shards, [&](const cluster::ShardReport& report) {
    const kv::ShardDescriptor& shard = report.status.route.descriptor;
    if (!report.is_available) return true;
    if (percentile < 50 && part) return shard.id != part->shard;
    return percentile < 80 && !shard.range.start.starts_with(kv::user_key_prefix);
  });
  if (status->shards.empty()) co_return std::nullopt;
  co_return draw_element(cluster, status->shards).status.route.descriptor;
}

// Runs `operation` under a burst of requests, and sometimes interrupts a replica meanwhile.
template <ShardOperation operation>
Task<> change_shard(FaultContext& context, SimulatedNode& /*node*/) {
  SimulatedCluster& cluster = context.cluster;
  const std::optional<kv::ShardDescriptor> shard = co_await draw_shard(context);
  if (!shard) co_return;
  const auto request = [&context, shard = *shard](Services& services, MonotonicTime, auto on_done) {
    operation(context, services.administration, shard,
              [id = shard.id, on_done = std::move(on_done)](const absl::Status& status) mutable {
                log_info("the forced change of shard {} ended with {}", id, status.ToString());
                on_done(status.ok());
              });
  };
  spawn_task(cluster.send_request<bool>(request), [](const auto&) {});
  co_await context.workload.generate_burst(cluster.draw_below(20));
  if (cluster.draw_boolean(0.15)) co_await interrupt_node(context, draw_member(cluster, *shard));
}

void split_shard(FaultContext& /*context*/, cluster::Administration& administration,
                 const kv::ShardDescriptor& shard, cluster::StatusCallback on_done) {
  administration.split_shard(shard.id, /*split_key=*/"", std::move(on_done));
}

void merge_shard(FaultContext& /*context*/, cluster::Administration& administration,
                 const kv::ShardDescriptor& shard, cluster::StatusCallback on_done) {
  administration.merge_shard(shard.id, std::move(on_done));
}

void move_replica(FaultContext& context, cluster::Administration& administration,
                  const kv::ShardDescriptor& shard, cluster::StatusCallback on_done) {
  const NodeId source = draw_member(context.cluster, shard);
  administration.move_replica(shard.id, fmt::format("{}", source),
                              context.cluster.draw_node().get_peer_address(), std::move(on_done));
}

void transfer_leader(FaultContext& context, cluster::Administration& administration,
                     const kv::ShardDescriptor& shard, cluster::StatusCallback on_done) {
  administration.transfer_leader(shard.id, fmt::format("{}", draw_member(context.cluster, shard)),
                                 std::move(on_done));
}

}  // namespace

std::span<const Fault> get_shard_faults() {
  static constexpr Fault faults[] = {
      {"split", change_shard<split_shard>},
      {"merge", change_shard<merge_shard>},
      {"move", change_shard<move_replica>},
      {"leader transfer", change_shard<transfer_leader>},
  };
  return faults;
}

}  // namespace hivegraph::simulation
