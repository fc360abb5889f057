#include "cluster/redundancy_query.h"

#include "cluster/status_collector.h"

namespace hivegraph::cluster {

ResultTask<StoreRedundancy> assess_redundancy(StatusCollector& collector, NodeId node) {
  absl::StatusOr<StoreRedundancy> result =
      absl::NotFoundError(fmt::format("the cluster has no node {}", node));
  co_await collector.inspect_status([&](const ClusterStatus& status) {
    if (!status.view.find_node(node)) return;
    result = StoreRedundancy{.dependent_shard_count = find_dependent_shards(status, node).size()};
    for (const NodeStatus& member : status.nodes) {
      if (member.record.id == node) result->replica_count = member.replica_count;
    }
  });
  co_return result;
}

ResultTask<StoreRedundancy> query_redundancy(PeerClient& peer_client,
                                             std::vector<std::string> peer_addresses, NodeId node) {
  constexpr int max_call_count = 3;
  const auto peers = co_await run_concurrently<absl::StatusOr<rpc::PeerIdentity>>(
      std::move(peer_addresses),
      [&](const std::string& address) { return peer_client.identify_peer(address); });
  absl::StatusOr<StoreRedundancy> result = absl::UnavailableError("no other member answers");
  for (int call_count = 0; const auto& peer : peers) {
    if (!peer.ok() || peer->cluster_id == 0) continue;
    result = co_await peer_client.call_peer(peer->node, redundancy_method, node);
    if (result.ok() || ++call_count == max_call_count) break;
  }
  co_return result;
}

}  // namespace hivegraph::cluster
