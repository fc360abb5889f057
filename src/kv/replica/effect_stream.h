// The best-effort stream of EntryEffects from a leader to the followers whose caches are full. A
// follower that lacks an entry's effects applies the entry by loading its keys.
#pragma once

#include <absl/container/inlined_vector.h>

#include <memory>
#include <optional>

#include "kv/replica/replica_protocol.h"
#include "kv/replica/store_context.h"

namespace hivegraph::kv {

// The EntryEffects of a committed entry. The message is the shard (8 bytes), then the term, the
// index and the size of the observations as variable-length integers, then the observations and the
// changes.
struct EffectsMessage {
  ShardId shard{};
  raft::Position position;
  EffectsView effects;
};

// The result points into `bytes`.
EffectsMessage parse_effects_message(std::string_view bytes);

class EffectSender {
 public:
  // A subscription lapses unless it is renewed.
  void add_subscriber(NodeId node, MonotonicTime now);

  // Call it before any part of an entry is applied.
  void begin_entry(MonotonicTime now);
  // Records that entry even without a subscriber.
  void force_recording();
  // Null unless the current entry is recorded.
  EntryEffects* get_effects() { return effects_.get(); }
  void finish_entry(rpc::Endpoint& endpoint, const ReplicaName& name, raft::Position position);

 private:
  struct Subscription {
    NodeId node;
    MonotonicTime end_time;
  };

  absl::InlinedVector<Subscription, raft::typical_member_count - 1> subscriptions_;
  std::unique_ptr<EntryEffects> effects_;
};

class EffectReceiver {
 public:
  // Copies `effects`, or drops them if the queue would exceed `max_size_bytes`.
  void add_effects(raft::Position position, EffectsView effects, MonotonicTime now,
                   size_t max_size_bytes);
  // Also discards the effects of earlier entries. The result is valid until add_effects() or
  // discard_taken_effects().
  std::optional<EffectsView> take_effects(raft::Position position);
  void discard_taken_effects();

  // For prefetching. The second reads what the first has requested, and is empty for an empty
  // queue.
  void prefetch_queue() const;
  std::string_view get_next_changes() const;

  // Whether effects have arrived recently.
  bool is_active(MonotonicTime now) const { return now < active_until_; }
  // Returns the time until which to wait for the effects of entry `index`, or nullopt to apply the
  // entry without them.
  std::optional<MonotonicTime> get_wait_deadline(raft::Index index, MonotonicTime now);

 private:
  ByteBuffer queue_;
  size_t taken_size_bytes_ = 0;  // A prefix of `queue_`.
  raft::Index last_received_index_ = 0;
  MonotonicTime active_until_;
  raft::Index awaited_index_ = 0;
  MonotonicTime wait_deadline_;
};

}  // namespace hivegraph::kv
