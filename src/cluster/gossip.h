#pragma once

#include <memory>
#include <vector>

#include "cluster/metadata_client.h"
#include "cluster/node_context.h"
#include "cluster/peer_client.h"

namespace hivegraph::cluster {

// Returns the nodes 1, 2, 4, ... positions after `self` in the ring of node IDs. These links
// connect any two nodes in a logarithmic number of hops.
std::vector<NodeId> list_gossip_peers(const ClusterView& view, NodeId self);

// Spreads metadata changes without the metadata shard. A node announces each new version to its
// gossip peers, which pull the changes, and it pulls from one of them periodically.
class Gossip {
 public:
  Gossip(NodeContext& context, PeerClient& peer_client, MetadataCache& cache,
         MetadataClient& client);

  // Starts the periodic pulls. `on_unreachable` receives each peer that fails to answer one.
  void start(Callback<const NodeRecord&> on_unreachable);
  // Applies the changes that the member `peer` has and the cache lacks.
  StatusTask pull_changes(NodeId peer);
  // Returns the cache of `peer`, and leaves the local one unchanged.
  ResultTask<Metadata> fetch_metadata(NodeId peer);

 private:
  void observe_version(NodeId peer, MetadataVersion version);
  ResultTask<ChangePage> serve_pull(NodeId peer, MetadataVersion after_version);
  Task<> pull_periodically(Callback<const NodeRecord&> on_unreachable);
  void announce_version();
  Task<> pull_announced_changes();

  NodeContext& context_;
  PeerClient& peer_client_;
  MetadataCache& cache_;
  MetadataClient& client_;
  std::unique_ptr<Timer> announcement_timer_;
  std::pair<MetadataVersion, NodeId> newest_announcement_;
  bool is_pulling_announced_changes_ = false;
};

}  // namespace hivegraph::cluster
