#include "cluster/placement/neighborhood.h"

#include "cluster/gossip.h"
#include "cluster/placement/load_tracker.h"

namespace hivegraph::cluster {
namespace {

constexpr size_t max_fully_queried_node_count = 16;
constexpr size_t random_candidate_count = 4;

}  // namespace

absl::btree_set<NodeId> Neighborhood::choose_candidates(bool is_widened) {
  std::vector<NodeId> active_nodes;
  for (const NodeRecord& node : cache_.get_view()->nodes) {
    if (node.state == NodeState::Active) active_nodes.push_back(node.id);
  }
  if (active_nodes.size() <= max_fully_queried_node_count) {
    return {active_nodes.begin(), active_nodes.end()};
  }
  std::vector<NodeId> candidates = list_gossip_peers(*cache_.get_view(), context_.self.id);
  for (size_t count = 0; is_widened && count < random_candidate_count; ++count) {
    candidates.push_back(active_nodes[context_.reactor.generate_random() % active_nodes.size()]);
  }
  return {candidates.begin(), candidates.end()};
}

Task<absl::btree_map<NodeId, PlacementNode>> Neighborhood::query_nodes(
    absl::btree_set<NodeId> voters, bool is_widened) {
  if (!voters.empty()) voters.merge(choose_candidates(is_widened));
  const std::vector<NodeId> ids(voters.begin(), voters.end());
  absl::erase_if(neighbors_, [&](const auto& entry) { return !voters.contains(entry.first); });
  auto reports = co_await run_concurrently<absl::StatusOr<LoadReport>>(ids, [this](NodeId id) {
    return peer_client_.call_peer(id, report_load_method, neighbors_[id].fingerprint);
  });

  absl::btree_map<NodeId, PlacementNode> nodes;
  for (size_t index = 0; index < ids.size(); ++index) {
    Neighbor& neighbor = neighbors_[ids[index]];
    absl::StatusOr<LoadReport>& report = reports[index];
    if (!report.ok() || report->load) last_change_time_ = context_.reactor.get_time();
    if (report.ok()) {
      neighbor.first_failure_time.reset();
      neighbor.fingerprint = report->fingerprint;
      if (report->load) neighbor.load = *std::move(report->load);
    } else if (!neighbor.first_failure_time) {
      neighbor.first_failure_time = context_.reactor.get_time();
    }
    nodes.emplace(ids[index], describe_node(ids[index], neighbor));
  }
  co_return nodes;
}

PlacementNode Neighborhood::describe_node(NodeId id, const Neighbor& neighbor) const {
  const NodeRecord* record = cache_.get_view()->find_node(id);
  // Until its record arrives, a voter is assumed to have a failure domain of its own.
  if (!record) return {.failure_domain = fmt::format("{}", id), .load = neighbor.load};
  const bool is_active = record->state == NodeState::Active;
  NodeHealth health = is_active ? NodeHealth::Healthy : NodeHealth::Leaving;
  if (neighbor.first_failure_time) {
    const Duration downtime = context_.reactor.get_time() - *neighbor.first_failure_time;
    const bool may_return = is_active && downtime < context_.options.dead_node_timeout;
    health = may_return ? NodeHealth::Suspect : NodeHealth::Dead;
  }
  return {record->failure_domain, health, neighbor.load};
}

}  // namespace hivegraph::cluster
