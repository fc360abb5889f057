#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <optional>

#include "kv/replica/records.h"
#include "kv/replica/retained_log.h"

namespace hivegraph::kv {

// The effects of the entries that a reactor has applied while its data exceeded its cache. They go
// to the shared log, so that a restart replays those entries without loading their keys. Nothing
// waits for them, and an entry without them is applied as usual. See journal/logged-effects.md.
//
// A record of the log starts with the 32-bit number 1, unlike those of log_record_format.h. Items
// follow: the shard (8 bytes), then the replica, the entry's term and index and two sizes as
// variable-length integers, then the observations and the changes.
class EffectLog {
 public:
  struct Item {
    ShardId shard{};
    ReplicaId replica{};
    raft::Position position;
    EffectsView effects;
  };

  static bool is_effect_record(std::string_view record);
  // `visit` also receives the item's encoding. Returns Internal if `record` is malformed.
  static absl::Status visit_items(std::string_view record,
                                  absl::FunctionRef<void(const Item&, std::string_view)> visit);

  void add_item(const Item& item);
  // The items since the last clear_record(). Empty if there are none.
  std::string_view get_record() const { return record_.view(); }
  void clear_record();

  // `items` is the concatenated encodings of one replica's items, in the order of the log.
  void add_recovered_items(ShardId shard, std::string items);
  // Whether the remaining items start at about entry `index`. If the cache filled after the last
  // checkpoint, the earlier entries have none.
  bool has_recovered_items(ShardId shard, raft::Index index) const;
  // Skips the items of earlier entries. The result is valid until discard_recovered_items().
  std::optional<EffectsView> take_recovered_effects(ShardId shard, raft::Position position);
  void discard_recovered_items() { recovered_.clear(); }

 private:
  struct RecoveredItems {
    std::unique_ptr<const std::string> bytes;
    std::string_view remaining;
  };

  ByteBuffer record_;
  absl::flat_hash_map<ShardId, RecoveredItems> recovered_;
};

}  // namespace hivegraph::kv
