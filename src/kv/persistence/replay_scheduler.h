#pragma once

#include "kv/persistence/cache_warmer.h"
#include "kv/persistence/checkpointer.h"

namespace hivegraph::kv {

// Decides when each replica of a restarted reactor warms its cache, and how fast it applies its
// logged entries and those that it missed. See journal/failover.md.
//
// A shard serves once its leader has applied them, so leaders and leaderless replicas are urgent
// and go first, one at a time. A follower acknowledges entries without applying them, so it works
// in steps that are too short to delay the node's clients.
class ReplayScheduler {
 public:
  ReplayScheduler(StoreContext& context, ReplicaSet& replicas, Checkpointer& checkpointer,
                  CacheWarmer& warmer);

  // Another node has sent entries of `shard` before the store runs.
  void record_remote_leader(ShardId shard) { remotely_led_shards_.insert(shard); }

  // The three steps of a replay. The store runs after the first, which applies the logged splits,
  // merges and configurations.
  Task<> replay_control_entries();
  Task<> replay_urgent_commands();
  Task<> replay_remaining_commands();

 private:
  Task<> replay_until_running();
  Task<> replay_offline();

  Duration get_running_duration() const;
  bool may_delay_followers() const;
  bool may_delay_checkpoints() const;
  bool may_have_remote_leader(Replica& replica) const;
  bool is_urgent(Replica& replica) const;
  bool replays_faster_after_warming(const Replica& replica) const;
  bool needs_warming_before_replay(Replica& replica) const;
  bool has_remaining_work() const;

  void warm_new_shards();
  Task<> warm_cold_shards();

  void discard_replayed_entries();
  void set_apply_limits();
  void yield_to_first_voter(Replica& replica) const;
  void limit_urgent_replicas(const std::vector<Replica*>& replicas);
  void limit_followers(const std::vector<Replica*>& followers);

  StoreContext& context_;
  ReplicaSet& replicas_;
  Checkpointer& checkpointer_;
  CacheWarmer& warmer_;
  MonotonicTime remote_leader_deadline_ = MonotonicTime::max();
  MonotonicTime follower_limit_time_;
  std::optional<MonotonicTime> running_time_;  // When the store started to run.
  absl::btree_set<ShardId> remotely_led_shards_;
  absl::btree_set<ShardId> recovered_shards_;  // Those that have been marked cold.
  bool has_urgent_replay_ = true;  // A replica that is or may become urgent has much to replay.
  bool is_warming_ = false;
};

}  // namespace hivegraph::kv
