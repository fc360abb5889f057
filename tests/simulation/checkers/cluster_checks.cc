#include "simulation/checkers/cluster_checks.h"

#include "simulation/workloads/edge_workload.h"
#include "simulation/workloads/enumeration_workload.h"
#include "simulation/workloads/query_workload.h"
#include "simulation/workloads/scan_workload.h"

namespace hivegraph::simulation {
namespace {

constexpr Duration repair_timeout = 90s;

// Returns an empty string for a healthy shard.
std::string describe_shard_defect(SimulatedCluster& cluster, const cluster::ShardReport& report) {
  const kv::Route& route = report.status.route;
  bool is_healthy = report.is_available && !report.is_under_replicated;
  std::string members;
  for (const raft::Member& member : route.descriptor.configuration.members) {
    const SimulatedNode* node = cluster.find_node(member.peer.node);
    is_healthy &= node != nullptr && !node->is_retired();
    members += fmt::format(" {} (role {})", node != nullptr ? node->get_host() : "lost",
                           static_cast<int>(member.role));
  }
  if (is_healthy) return "";
  return fmt::format("\n  shard {}: available {}, under-replicated {}, members{}",
                     route.descriptor.id, report.is_available, report.is_under_replicated, members);
}

Task<std::string> describe_defects(SimulatedCluster& cluster) {
  const auto status = co_await cluster.fetch_status();
  if (!status.ok()) co_return status.status().ToString();
  std::string defects;
  for (const SimulatedNode* node : cluster.list_nodes()) {
    if (!node->is_serving()) defects += fmt::format("\n  {} does not serve", node->get_host());
  }
  for (const auto& report : status->shards) defects += describe_shard_defect(cluster, report);
  co_return defects;
}

Task<> expect_success(SimulatedCluster& cluster, std::string_view description, Task<> requests) {
  const uint64_t failure_count = cluster.get_failure_count();
  co_await requests;
  HIVEGRAPH_CHECK(cluster.get_failure_count() == failure_count, "{} failed without a fault: {}",
                  description, cluster.get_last_error().ToString());
}

Task<> check_degree(SimulatedCluster& cluster, const TrackedList& list) {
  const std::optional<uint64_t> link_count = co_await scan_list(cluster, list, {});
  const auto degree = co_await cluster.send_data_request<uint64_t>(
      [&](Services& services, MonotonicTime deadline, auto on_done) {
        services.graph.get_degree(list.id, deadline, std::move(on_done));
      });
  if (!link_count || !degree.result.ok()) co_return;
  HIVEGRAPH_CHECK(*degree.result == *link_count, "list {} has degree {} but {} links",
                  format_list(list.id), *degree.result, *link_count);
}

Task<> check_window_count(SimulatedCluster& cluster, GraphModel& model, const TrackedList& list) {
  const graph::LinkRange window = draw_window(cluster, model);
  const std::optional<uint64_t> link_count = co_await scan_list(cluster, list, {.range = window});
  const auto count = co_await count_links(cluster, list, window);
  if (!link_count || !count.result.ok()) co_return;
  HIVEGRAPH_CHECK(*count.result == *link_count, "a window of list {} has count {} but {} links",
                  format_list(list.id), *count.result, *link_count);
}

Task<> check_intersection(SimulatedCluster& cluster, GraphModel& model, const TrackedList& first,
                          const TrackedList& second) {
  std::map<graph::VertexId, int> list_counts;
  std::vector<graph::VertexId> expected;
  const ScanOptions options{.with_properties = true, .visit_link = [&](graph::Link link, uint64_t) {
                              if (++list_counts[link.neighbor] == 2)
                                expected.push_back(link.neighbor);
                            }};
  for (const TrackedList* list : {&first, &second}) {
    if (!co_await scan_list(cluster, *list, options)) co_return;
  }
  auto actual =
      co_await scan_intersection(cluster, model, {.lists = {first.id, second.id}, .limit = 20});
  if (!actual) co_return;
  HIVEGRAPH_CHECK(std::ranges::is_permutation(*actual, expected),
                  "the intersection of lists {} and {} differs from their scans",
                  format_list(first.id), format_list(second.id));
}

}  // namespace

Task<> wait_for_repair(SimulatedCluster& cluster) {
  const Duration deadline = cluster.get_elapsed_time() + repair_timeout;
  while (true) {
    const std::string defects = co_await describe_defects(cluster);
    if (defects.empty()) co_return;
    HIVEGRAPH_CHECK(cluster.get_elapsed_time() < deadline, "the cluster is not repaired: {}",
                    defects);
    co_await cluster.sleep_for({500ms, 500ms});
  }
}

Task<> check_settled_state(SimulatedCluster& cluster, Workload& workload) {
  for (const auto& [id, list] : workload.get_graph().get_lists()) {
    co_await expect_success(cluster, "a list read", check_degree(cluster, list));
  }
  GraphModel& model = workload.get_graph();
  const TrackedList* previous_list = nullptr;
  for (const auto& [id, list] : model.get_lists()) {
    if (list.edges.size() < model.get_hub_size()) continue;
    co_await expect_success(cluster, "a count", check_window_count(cluster, model, list));
    const TrackedList& other =
        previous_list != nullptr ? *previous_list : model.draw_list_of(model.draw_edge());
    co_await expect_success(cluster, "an intersection",
                            check_intersection(cluster, model, list, other));
    previous_list = &list;
  }
  for (TrackedEdge& edge : workload.get_graph().get_edges()) {
    co_await expect_success(cluster, "an edge read", get_edge(cluster, edge));
    edge.undecided_write_count = 0;  // The read has waited for any intent.
  }
  for (const auto& [id, list] : workload.get_graph().get_lists()) {
    if (id.direction == graph::Direction::In) continue;
    co_await expect_success(cluster, "an index read", scan_index(cluster, list));
  }
  co_await expect_success(cluster, "a backup", back_up_edges(cluster, workload.get_graph()));
  co_await expect_success(cluster, "a key scan", workload.get_key_value().scan_keys());
}

Task<> check_writes_succeed(SimulatedCluster& cluster, Workload& workload) {
  co_await workload.get_resp().check_pipeline_succeeds();
  for (TrackedEdge& edge : workload.get_graph().get_edges()) {
    co_await expect_success(cluster, "an edge write", workload.write_edge(edge));
  }
  co_await expect_success(cluster, "a repair during a removal",
                          workload.repair_during_removal(workload.get_graph().draw_edge()));
  for (TrackedKey& key : workload.get_key_value().get_keys()) {
    co_await expect_success(cluster, "a key write", workload.get_key_value().write_key(key));
  }
}

// A shard refuses the comparison while the balancer changes it.
Task<> check_replica_checksums(SimulatedCluster& cluster) {
  const Duration deadline = cluster.get_elapsed_time() + repair_timeout;
  while (true) {
    const auto outcome = co_await cluster.send_request<cluster::ReplicaComparison>(
        [](Services& services, MonotonicTime, auto on_done) {
          services.administration.compare_replicas(std::move(on_done));
        });
    if (outcome.result.ok()) {
      const auto& shards = outcome.result->divergent_shards;
      HIVEGRAPH_CHECK(shards.empty(), "the replicas of shard {} differ", shards.front().id);
      co_return;
    }
    HIVEGRAPH_CHECK(cluster.get_elapsed_time() < deadline, "replicas cannot be compared: {}",
                    outcome.result.status().ToString());
    co_await cluster.sleep_for({1s, 1s});
  }
}

void check_histories(Workload& workload) {
  for (const TrackedEdge& edge : workload.get_graph().get_edges()) {
    const absl::Status status = edge.history.check_linearizability();
    HIVEGRAPH_CHECK(status.ok(), "edge {} -> {}: {}", edge.id.source, edge.id.target,
                    status.ToString());
  }
  for (const TrackedKey& key : workload.get_key_value().get_keys()) {
    const absl::Status status = key.history.check_linearizability();
    HIVEGRAPH_CHECK(status.ok(), "key {}: {}", key.name, status.ToString());
  }
}

}  // namespace hivegraph::simulation
