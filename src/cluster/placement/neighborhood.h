#pragma once

#include <optional>

#include "cluster/metadata_cache.h"
#include "cluster/node_context.h"
#include "cluster/peer_client.h"
#include "cluster/placement/policy.h"

namespace hivegraph::cluster {

// The health and load of the nodes that the local node's placement decisions involve. Their number
// grows only with the logarithm of the cluster size.
class Neighborhood {
 public:
  Neighborhood(NodeContext& context, PeerClient& peer_client, MetadataCache& cache)
      : context_(context), peer_client_(peer_client), cache_(cache) {}

  // Queries `voters` and the candidate targets, which include random nodes if `is_widened`.
  Task<absl::btree_map<NodeId, PlacementNode>> query_nodes(absl::btree_set<NodeId> voters,
                                                           bool is_widened);

  // When a query last failed or returned a different load.
  MonotonicTime get_last_change_time() const { return last_change_time_; }

 private:
  struct Neighbor {
    uint64_t fingerprint = 0;
    NodeLoad load;
    std::optional<MonotonicTime> first_failure_time;
  };

  absl::btree_set<NodeId> choose_candidates(bool is_widened);
  PlacementNode describe_node(NodeId id, const Neighbor& neighbor) const;

  NodeContext& context_;
  PeerClient& peer_client_;
  MetadataCache& cache_;
  absl::btree_map<NodeId, Neighbor> neighbors_;
  MonotonicTime last_change_time_;
};

}  // namespace hivegraph::cluster
