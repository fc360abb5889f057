#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "cluster/peer_client.h"
#include "kv/persistence/shard_logs.h"

namespace hivegraph::cluster {

// Copies of the entries in a node's stores, which outlast their replicas. A recovery combines those
// of all nodes, so it needs only one intact copy of each entry.
class DetachedEntries {
 public:
  DetachedEntries(PeerClient& peer_client, Executor& executor);

  // Offers `logs` to all nodes, for as long as a recovery can take. Calls must not overlap.
  Task<> add_logs(std::vector<kv::ShardLogs> logs);

 private:
  Reactor& reactor_;
  Executor& executor_;
  std::shared_ptr<const kv::ShardLogs> logs_;
  std::unique_ptr<Timer> expiry_timer_;
};

// Appends the entries of `shard` that `node` offers to `entries`. Without `shard`, appends those of
// all shards without their state machine commands, which suffices to plan a replay.
StatusTask fetch_entries(PeerClient& peer_client, NodeId node, std::optional<ShardId> shard,
                         std::vector<kv::LoggedEntry>& entries);

}  // namespace hivegraph::cluster
