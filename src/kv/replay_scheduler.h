#pragma once

#include "kv/cache_warmer.h"

namespace hivegraph::kv {

// Decides how fast each replica of a restarted reactor applies its logged entries and those that it
// missed. See journal/failover.md.
//
// A shard serves once its leader has applied them, so leaders go first, one at a time. A follower
// acknowledges entries without applying them, so it waits until its cache is warm, and then applies
// them in steps that are too short to delay the node's clients.
class ReplayScheduler {
 public:
  ReplayScheduler(StoreContext& context, ReplicaSet& replicas, CacheWarmer& warmer)
      : context_(context), replicas_(replicas), warmer_(warmer) {}

  // Returns when the logged splits, merges and configurations are applied.
  Task<> replay_control_entries();
  // For a running store. Returns when the logged commands are applied and no replica is limited.
  Task<> replay_commands();

 private:
  bool is_urgent(Replica& replica) const;
  bool may_delay_followers() const;
  bool has_remaining_work() const;
  // Returns whether an urgent replica has entries to replay.
  bool set_apply_limits();
  void limit_followers(const std::vector<Replica*>& followers);

  StoreContext& context_;
  ReplicaSet& replicas_;
  CacheWarmer& warmer_;
  MonotonicTime delay_deadline_;
};

}  // namespace hivegraph::kv
