#pragma once

#include <absl/container/btree_set.h>

#include "cluster/gossip.h"
#include "cluster/metadata_client.h"

namespace hivegraph::cluster {

// Ends the quarantine of restored replicas that are the only voter of their configuration, or
// whose configuration has a majority of quarantined voters.
//
// No intact voter is certain to know that such a shard has since gained voters or moved. Its
// replicas may vote only once every member has answered, and no newer route of its keys names
// another voter.
class SoleVoterCheck {
 public:
  SoleVoterCheck(NodeContext& context, PeerClient& peer_client, ReactorStores& stores,
                 MetadataCache& cache, MetadataClient& client, Gossip& gossip);

  Task<> check_periodically();

 private:
  absl::btree_set<NodeId> list_peers() const;
  absl::btree_set<NodeId> list_unregistered_peers() const;
  Task<> forget_unregistered_peers();
  // Returns the routes of all replicas of the peers. Fails unless every member answers.
  ResultTask<kv::RouteTable> survey_peers();
  StatusTask add_peer_routes(NodeId peer, kv::RouteTable& routes);
  // Returns the unregistered identity that answers at the address of `peer`, if there is one.
  Task<std::optional<NodeId>> find_successor(NodeId peer);
  Task<> confirm_current_shards(std::vector<kv::ShardDescriptor> shards);
  void record_unregistered_voters(const kv::RouteTable& peer_routes);
  StatusTask register_voter(NodeId node, std::vector<kv::Route> routes);

  NodeContext& context_;
  PeerClient& peer_client_;
  ReactorStores& stores_;
  MetadataCache& cache_;
  MetadataClient& client_;
  Gossip& gossip_;
  // Nodes that joined after the metadata shard's copy, with the shards that depend on them.
  absl::btree_map<NodeId, std::vector<kv::Route>> unregistered_voters_;
  absl::Status last_failure_;
};

}  // namespace hivegraph::cluster
