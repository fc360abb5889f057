#include "simulation/faults/lost_majority.h"

#include "base/containers.h"
#include "base/logging.h"
#include "simulation/coverage.h"
#include "simulation/faults/losses.h"
#include "simulation/workloads/edge_workload.h"

namespace hivegraph::simulation {
namespace {

using Shards = std::vector<kv::ShardDescriptor>;

template <typename T>
Task<T> send_until_success(SimulatedCluster& cluster, std::string_view description,
                           SimulatedCluster::Request<T> request) {
  const Duration deadline = cluster.get_elapsed_time() + 30s;
  while (true) {
    Outcome<T> outcome = co_await cluster.send_request<T>(request);
    if (outcome.result.ok()) co_return *std::move(outcome.result);
    HIVEGRAPH_CHECK(cluster.get_elapsed_time() < deadline, "{} failed: {}", description,
                    outcome.result.status().ToString());
    co_await cluster.sleep_for({100ms, 100ms});
  }
}

Task<kv::ShardDescriptor> draw_shard(SimulatedCluster& cluster) {
  const auto status = co_await send_until_success<cluster::ClusterStatus>(
      cluster, "a status request", [](Services& services, MonotonicTime, auto on_done) {
        services.administration.get_status(std::move(on_done));
      });
  co_return draw_element(cluster, status.shards).status.route.descriptor;
}

Task<> split_shards(SimulatedCluster& cluster) {
  for (int attempt_count = 0; attempt_count < 4; ++attempt_count) {
    const kv::ShardDescriptor shard = co_await draw_shard(cluster);
    const auto outcome =
        co_await cluster.send_request<bool>([&](Services& services, MonotonicTime, auto on_done) {
          services.administration.split_shard(
              shard.id, /*split_key=*/"",
              [on_done = std::move(on_done)](const auto& status) mutable { on_done(status.ok()); });
        });
    if (outcome.result.value_or(false)) count_event<"splits missed by a survivor">();
  }
}

Task<Shards> recover_shards(SimulatedCluster& cluster, std::vector<std::string> lost_nodes) {
  const auto outcome =
      co_await cluster.send_request<Shards>([&](Services& services, MonotonicTime, auto on_done) {
        services.administration.recover_shards(lost_nodes, std::move(on_done));
      });
  log_info("the recovery ended with {}", outcome.result.status().ToString());
  HIVEGRAPH_CHECK(outcome.result.ok(), "the recovery failed: {}",
                  outcome.result.status().ToString());
  count_event<"recovered shards">(outcome.result->size());
  co_return *outcome.result;
}

std::vector<graph::Link> copy_links(const graph::Page& page) {
  HIVEGRAPH_CHECK(!page.remaining_range, "a list exceeds one page of {} links", page.size());
  std::vector<graph::Link> links(page.size());
  for (size_t index = 0; index < links.size(); ++index) links[index] = page.get_link(index);
  return links;
}

Task<std::vector<graph::Link>> read_links(SimulatedCluster& cluster, graph::ListId list) {
  co_return co_await send_until_success<std::vector<graph::Link>>(
      cluster, "a read after the recovery",
      [&](Services& services, MonotonicTime deadline, auto on_done) {
        services.graph.read_page({.list = list, .limit = 10'000, .with_all_links = true}, deadline,
                                 convert_result(std::move(on_done), copy_links));
      });
}

Task<graph::EdgeIntegrity> read_integrity(SimulatedCluster& cluster, graph::EdgeId edge,
                                          uint64_t time_ms) {
  co_return co_await send_until_success<graph::EdgeIntegrity>(
      cluster, "a read of losses", [&](Services& services, MonotonicTime deadline, auto on_done) {
        services.graph.read_integrity(edge, time_ms, deadline, std::move(on_done));
      });
}

Task<> send_repair(SimulatedCluster& cluster, graph::EdgeId edge, uint64_t time_ms,
                   graph::RepairAction action) {
  co_await send_until_success<bool>(
      cluster, "an edge repair", [&](Services& services, MonotonicTime deadline, auto on_done) {
        services.graph.repair_edge(edge, time_ms, action, deadline,
                                   [on_done = std::move(on_done)](const auto& status) mutable {
                                     on_done(status.ok() ? absl::StatusOr<bool>(true) : status);
                                   });
      });
}

// Follows an intact index entry, or else an intact reverse link, or else keeps the edge.
Task<> repair_list(SimulatedCluster& cluster, const TrackedList& list) {
  using enum graph::RepairAction;
  for (const graph::Link link : co_await read_links(cluster, list.id)) {
    const graph::EdgeId edge = list.edges.at(link.neighbor)->id;
    const auto [index, forward, reverse] = co_await read_integrity(cluster, edge, link.time_ms);
    const bool is_index_intact = index == graph::Integrity::Intact;
    if (!is_index_intact && reverse == graph::Integrity::Intact &&
        !contains(co_await read_links(cluster, edge.get_reverse_list()),
                  graph::Link{link.time_ms, edge.source})) {
      co_await send_repair(cluster, edge, link.time_ms, Remove);
    }
    co_await send_repair(cluster, edge, link.time_ms, is_index_intact ? FollowIndex : Restore);
  }
}

// The links of `edge` in both directions.
Task<std::vector<graph::Link>> read_edge_links(SimulatedCluster& cluster, graph::EdgeId edge) {
  std::vector<graph::Link> links = co_await read_links(cluster, edge.get_forward_list());
  std::erase_if(links, [&](graph::Link link) { return link.neighbor != edge.target; });
  for (const graph::Link link : co_await read_links(cluster, edge.get_reverse_list())) {
    if (link.neighbor == edge.source) links.push_back(link);
  }
  co_return links;
}

// Returns false if the removal is refused.
Task<bool> remove_before_repair(SimulatedCluster& cluster, graph::EdgeId edge) {
  const std::vector<graph::Link> earlier_links = co_await read_edge_links(cluster, edge);
  const bool is_accepted = co_await send_until_success<bool>(
      cluster, "an edge removal", [&](Services& services, MonotonicTime deadline, auto on_done) {
        services.graph.remove_edge(
            edge, deadline,
            [on_done = std::move(on_done)](const absl::StatusOr<bool>& result) mutable {
              const bool is_decided = result.ok() || absl::IsFailedPrecondition(result.status());
              on_done(is_decided ? absl::StatusOr<bool>(result.ok()) : result);
            });
      });
  if (is_accepted) {
    const graph::EdgeIntegrity copies = co_await read_integrity(cluster, edge, /*time_ms=*/0);
    HIVEGRAPH_CHECK(copies.front() == graph::Integrity::Intact,
                    "a recovered shard accepted the removal of {} -> {}", edge.source, edge.target);
  } else {
    count_event<"removals refused after a recovery">();
    HIVEGRAPH_CHECK(co_await read_edge_links(cluster, edge) == earlier_links,
                    "the refused removal of {} -> {} changed a link", edge.source, edge.target);
  }
  co_return is_accepted;
}

Task<bool> remove_until_success(SimulatedCluster& cluster, graph::EdgeId edge) {
  co_return co_await send_until_success<bool>(
      cluster, "an edge removal", [&](Services& services, MonotonicTime deadline, auto on_done) {
        services.graph.remove_edge(edge, deadline, std::move(on_done));
      });
}

// `removed_edges` must be absent already.
Task<> erase_data(SimulatedCluster& cluster, Workload& workload,
                  std::vector<graph::EdgeId> removed_edges) {
  for (TrackedEdge& edge : workload.get_graph().get_edges()) {
    const bool existed = co_await remove_until_success(cluster, edge.id);
    HIVEGRAPH_CHECK(!existed || !contains(removed_edges, edge.id),
                    "the repair restored the removed edge {} -> {}", edge.id.source,
                    edge.id.target);
    edge.history = {};
  }
  for (TrackedKey& key : workload.get_key_value().get_keys()) {
    co_await send_until_success<bool>(
        cluster, "a key deletion", [&](Services& services, MonotonicTime deadline, auto on_done) {
          services.key_value.write_value({kv::KeyValueOperation::Delete, key.name}, deadline,
                                         std::move(on_done));
        });
    key.history = {};
  }
}

}  // namespace

Task<> recover_from_lost_majority(SimulatedCluster& cluster, Workload& workload,
                                  bool removes_edges_first) {
  co_await workload.get_changes().add_partition_consumers();
  const kv::ShardDescriptor shard = co_await draw_shard(cluster);
  std::vector<SimulatedNode*> lost_nodes(cluster.get_scenario().replication_factor);
  for (size_t index = 0; index < lost_nodes.size(); ++index) {
    lost_nodes[index] = cluster.find_node(shard.configuration.members.at(index).peer.node);
  }
  SimulatedNode* survivor = draw_element(cluster, lost_nodes);
  std::erase(lost_nodes, survivor);

  std::vector<std::string> lost_node_ids;
  for (const raft::Member& member : shard.configuration.members) {
    if (contains(lost_nodes, cluster.find_node(member.peer.node))) {
      lost_node_ids.push_back(fmt::format("{}", member.peer.node));
    }
  }

  const bool is_survivor_lagging = cluster.draw_boolean(0.6);
  if (is_survivor_lagging) survivor->crash_process();
  co_await workload.generate_load(cluster.draw_delay({0s, 1s}));
  if (is_survivor_lagging) co_await split_shards(cluster);
  co_await workload.generate_burst(cluster.draw_below(20));
  log_info("shard {} loses all of its nodes but {}", shard.id, survivor->get_host());
  for (SimulatedNode* node : lost_nodes) node->crash_process();
  workload.get_resp().record_lost_majority();
  survivor->start_process();
  co_await cluster.sleep_for({5s, 8s});

  cluster.set_repair_due(true);
  const Duration recovery_time = cluster.get_elapsed_time();
  workload.get_resp().begin_forced_recovery();
  const Shards recovered_shards = co_await recover_shards(cluster, std::move(lost_node_ids));
  co_await workload.wait_until_idle();
  for (const std::string& key : workload.get_resp().get_reverted_keys()) {
    const auto contains_key = [&](const auto& recovered) { return recovered.range.contains(key); };
    HIVEGRAPH_CHECK(std::ranges::any_of(recovered_shards, contains_key),
                    "a pipeline lost a write of key {:?}, whose shard was not recovered", key);
  }
  co_await cluster.sleep_for({settlement_timeout, settlement_timeout});
  std::vector<graph::EdgeId> removed_edges;
  for (const TrackedEdge& edge : workload.get_graph().get_edges()) {
    if (!removes_edges_first || cluster.draw_boolean(0.5)) continue;
    if (co_await remove_before_repair(cluster, edge.id)) removed_edges.push_back(edge.id);
  }
  count_event<"repairs after removals">(!removed_edges.empty());
  count_event<"repairs without earlier removals">(removed_edges.empty());
  for (const auto& [id, list] : workload.get_graph().get_lists()) {
    co_await repair_list(cluster, list);
  }
  co_await finish_repair(cluster);
  cluster.set_repair_due(false);
  co_await erase_data(cluster, workload, std::move(removed_edges));
  co_await workload.get_changes().restart_after_recovery(recovered_shards, recovery_time);
  co_await workload.generate_load(500ms);
  log_info("the old majority returns");
  count_event<"returns of an old majority">();
  for (SimulatedNode* node : lost_nodes) node->start_process();
  co_await workload.generate_load(2s);
}

}  // namespace hivegraph::simulation
