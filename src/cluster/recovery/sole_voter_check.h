#pragma once

#include <absl/container/btree_set.h>

#include "cluster/metadata_cache.h"

namespace hivegraph::cluster {

// Ends the quarantine of restored replicas that are the only voter of their configuration.
//
// No other voter can tell such a replica that its shard has since gained voters or moved. It may
// lead only once every member has answered, and none has a newer replica of its keys.
class SoleVoterCheck {
 public:
  SoleVoterCheck(NodeContext& context, PeerClient& peer_client, ReactorStores& stores,
                 MetadataCache& cache);

  Task<> check_periodically();

 private:
  absl::btree_set<NodeId> list_peers() const;
  // Fails unless every member answers.
  ResultTask<std::vector<kv::Route>> survey_peers();
  Task<> confirm_current_shards(std::vector<kv::ShardDescriptor> shards);

  NodeContext& context_;
  PeerClient& peer_client_;
  ReactorStores& stores_;
  MetadataCache& cache_;
  absl::Status last_failure_;
};

}  // namespace hivegraph::cluster
