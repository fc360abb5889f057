// The messages by which a recovery uses a node that a rolling upgrade has not reached. Such a node
// offers no entries or rows to others, and replays only its own log.
#pragma once

#include <string>
#include <vector>

#include "cluster/message_types.h"
#include "cluster/peer_client.h"
#include "kv/descriptor.h"

namespace hivegraph::cluster::older_nodes {

struct Survivor {
  NodeId node{};
  std::string retired_store;
  kv::ShardDescriptor descriptor;
  raft::Position last_position;
};

struct RecoveryStep {
  struct Recovery {
    kv::ShardDescriptor source;
    std::vector<kv::ShardDescriptor> shards;
  };

  NodeId node{};
  std::string retired_store;
  Recovery recovery;
};

inline constexpr PeerMethod<std::monostate, std::vector<Survivor>> retired_survey_method{
    message_types::survey_retired_replicas, 10min};
inline constexpr PeerMethod<std::vector<RecoveryStep>, std::vector<kv::ShardDescriptor>>
    recover_method{message_types::recover_replicas, 60min};

}  // namespace hivegraph::cluster::older_nodes
