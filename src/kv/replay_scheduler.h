#pragma once

#include "kv/cache_warmer.h"
#include "kv/checkpointer.h"

namespace hivegraph::kv {

// Decides how fast each replica of a restarted reactor applies its logged entries and those that it
// missed. See journal/failover.md.
//
// A shard serves once its leader has applied them, so leaders go first, one at a time. A follower
// acknowledges entries without applying them, so it waits until its cache is warm, and then applies
// them in steps that are too short to delay the node's clients.
class ReplayScheduler {
 public:
  ReplayScheduler(StoreContext& context, ReplicaSet& replicas, const Checkpointer& checkpointer,
                  CacheWarmer& warmer);

  // Another node has sent entries of `shard` before the store runs.
  void record_remote_leader(ShardId shard);

  // The three steps of a replay. The store runs after the first, which applies the logged splits,
  // merges and configurations.
  Task<> replay_control_entries();
  Task<> replay_urgent_commands();
  Task<> replay_remaining_commands();

 private:
  Duration get_running_duration() const;
  bool may_have_remote_leader(Replica& replica) const;
  bool is_cold(const Replica& replica) const;
  bool is_urgent(Replica& replica) const;
  bool may_delay_followers() const;
  bool has_remaining_work() const;
  // Returns whether a replica that is or may become urgent has entries to replay.
  bool set_apply_limits();
  void limit_followers(const std::vector<Replica*>& followers);

  StoreContext& context_;
  ReplicaSet& replicas_;
  const Checkpointer& checkpointer_;
  CacheWarmer& warmer_;
  MonotonicTime remote_leader_deadline_ = MonotonicTime::max();
  absl::btree_set<ShardId> remotely_led_shards_;
  std::optional<MonotonicTime> running_time_;  // When the store started to run.
  std::unique_ptr<Timer> start_timer_;
};

}  // namespace hivegraph::kv
