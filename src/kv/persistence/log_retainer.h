#pragma once

#include <absl/container/flat_hash_map.h>

#include "kv/replica/replica_set.h"

namespace hivegraph::kv {

// Decides which replicas of a reactor have a RetainedLog, and keeps those logs and the entries in
// memory within their limits. See journal/catch-up.md.
//
// A replica has one from when a member is down, needs a transfer or lags by more than fits in
// memory, until every member has caught up. Followers have one too, because they can become
// leaders.
class LogRetainer {
 public:
  LogRetainer(StoreContext& context, ReplicaSet& replicas);

  void on_entries_logged(size_t size_bytes);
  // Returns the replica's log, which it starts anew if there is none or it was abandoned.
  std::shared_ptr<RetainedLog> start_retention(Replica& replica);

  uint64_t get_disk_size_bytes() const { return spool_.get_size_bytes(); }

 private:
  enum class DiskPressure : uint8_t {
    None,
    Low,       // Only pinned logs are retained.
    Critical,  // None is. The node's shards already refuse new data.
  };

  size_t get_memory_budget_bytes() const;
  void limit_raft_logs();
  void limit_retained_logs();
  Task<> update_periodically();
  bool needs_snapshot_for_absent_member(Replica& replica) const;
  Task<DiskPressure> measure_disk_pressure();
  void update_retention(Replica& replica, DiskPressure disk_pressure);
  void announce_catch_up(Replica& replica);

  StoreContext& context_;
  ReplicaSet& replicas_;
  storage::Spool spool_;
  size_t logged_size_bytes_ = 0;  // Since the memory limits were last enforced.
  bool is_updating_ = false;
  bool is_update_due_ = false;
};

}  // namespace hivegraph::kv
