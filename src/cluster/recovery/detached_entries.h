#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "cluster/node_files.h"
#include "cluster/peer_client.h"
#include "cluster/recovery/entry_pool.h"

namespace hivegraph::cluster {

// Copies of the entries in a node's stores, which outlast their replicas. A recovery combines those
// of all nodes, so it needs only one intact copy of each entry.
class DetachedEntries {
 public:
  struct EntryRequest {
    kv::EntryKey previous_key;
    bool is_for_one_shard = false;
  };

  DetachedEntries(PeerClient& peer_client, NodeFiles& node_files, const kv::StoreOptions& options,
                  Executor& executor);

  // Runs `fill_pool` on the executor, and offers the entries to all nodes for as long as a recovery
  // can take.
  Task<> add_entries(std::function<void(EntryPool&)> fill_pool);

 private:
  // These run on `executor_`.
  EntryPool& open_pool();
  absl::StatusOr<std::vector<kv::LoggedEntry>> read_entries(const EntryRequest& request);
  void remove_pool();

  Reactor& reactor_;
  FileSystem& file_system_;
  const std::string directory_;
  const kv::StoreOptions& options_;
  Executor& executor_;  // Has one thread. Only its jobs use `pool_`.
  std::unique_ptr<EntryPool> pool_;
  std::unique_ptr<Timer> expiry_timer_;
};

// Passes `visit` the outline of the entries that `node` offers; see ShardLogs::add_outline_entry().
StatusTask fetch_outline(PeerClient& peer_client, NodeId node,
                         std::function<void(kv::LoggedEntry)> visit);
// A kv::EntryReader that uses the first of `nodes` that offers the entry.
ResultTask<std::vector<raft::Entry>> fetch_consecutive_entries(PeerClient& peer_client,
                                                               std::vector<NodeId> nodes,
                                                               ShardId shard, raft::Position first);

}  // namespace hivegraph::cluster
