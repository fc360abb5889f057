// The best-effort stream of EntryEffects from a leader to the followers whose caches are full. A
// follower that lacks an entry's effects applies the entry by loading its keys.
#pragma once

#include <absl/container/btree_map.h>

#include <list>
#include <optional>

#include "kv/replica/replica_protocol.h"
#include "kv/replica/store_context.h"

namespace hivegraph::kv {

class EffectSender {
 public:
  // A subscription lapses unless it is renewed.
  void add_subscriber(NodeId node, MonotonicTime now);

  // Call it before any part of an entry is applied.
  void begin_entry(MonotonicTime now);
  // Records that entry even without a subscriber.
  void force_recording() { effects_.emplace(); }
  // Null unless the current entry is recorded.
  EntryEffects* get_effects() { return effects_ ? &*effects_ : nullptr; }
  void finish_entry(rpc::Endpoint& endpoint, const ReplicaName& name, raft::Position position);

 private:
  absl::btree_map<NodeId, MonotonicTime> subscription_ends_;
  std::optional<EntryEffects> effects_;
};

class EffectReceiver {
 public:
  // Drops `message` if the queue would exceed `max_size_bytes`.
  void add_effects(EffectsMessage message, MonotonicTime now, size_t max_size_bytes);
  // Also discards the effects of earlier entries.
  std::optional<EffectsMessage> take_effects(raft::Position position);

  // Whether effects have arrived recently.
  bool is_active(MonotonicTime now) const { return now < active_until_; }
  // Returns the time until which to wait for the effects of entry `index`, or nullopt to apply the
  // entry without them.
  std::optional<MonotonicTime> get_wait_deadline(raft::Index index, MonotonicTime now);

 private:
  std::list<EffectsMessage> queue_;
  size_t size_bytes_ = 0;
  raft::Index last_received_index_ = 0;
  MonotonicTime active_until_;
  raft::Index awaited_index_ = 0;
  MonotonicTime wait_deadline_;
};

}  // namespace hivegraph::kv
