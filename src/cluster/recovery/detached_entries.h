#pragma once

#include <map>
#include <memory>
#include <vector>

#include "cluster/peer_client.h"
#include "kv/persistence/retired_store.h"

namespace hivegraph::cluster {

// The entries that follow damage in the logs of retired stores. A recovery appends those of all
// nodes to the longest gapless log, so it needs only one intact copy of each entry.
class DetachedEntries {
 public:
  DetachedEntries(Reactor& reactor, PeerClient& peer_client);

  // Offers the detached entries of `replica` to all nodes, for as long as a recovery can take.
  void add_entries(const kv::RetiredReplica& replica);

  // Returns, for each index in order, the entry of `shard` with the latest term among `nodes`.
  ResultTask<std::vector<raft::Entry>> fetch_entries(ShardId shard, std::vector<NodeId> nodes);

 private:
  ResultTask<std::vector<raft::Entry>> read_entries(ShardId shard, raft::Index first_index) const;

  PeerClient& peer_client_;
  std::map<std::pair<ShardId, raft::Index>, raft::Entry> entries_;
  std::unique_ptr<Timer> expiry_timer_;
};

}  // namespace hivegraph::cluster
