// How the write-back cache holds the logical rows of a key space, and how the commands of store
// versions 1 to 6 apply to them. RowAdapter is the only user. The implementations are in legacy/.
#pragma once

#include <optional>
#include <span>
#include <string_view>

#include "base/key_range.h"
#include "kv/shard_data.h"
#include "storage/rows.h"

namespace hivegraph::kv {

class StateMachine;

struct StoredShard {
  ShardData& data;
  const KeyRange& range;
};

// Stores packed rows in values of the cache. The stored bytes must be a deterministic function of
// the mutations of each unit, because a follower can apply its leader's changes of those bytes.
//
// A call that returns false or nullopt has changed nothing and has started the loads that it needs.
// storage::RowReader documents the reads.
class PackedRowFormat {
 public:
  // The value of the first this many bytes of a row's key is the first one that an access reads.
  static constexpr size_t prefix_size_bytes = 12;
  // Rows are stored independently unless their keys share this many bytes, which name a unit.
  static constexpr size_t unit_size_bytes = 11;

  virtual ~PackedRowFormat() = default;

  virtual std::optional<size_t> read_rows(const StoredShard& shard,
                                          const storage::PackedRange& range,
                                          storage::KeyOrder order, size_t limit,
                                          ByteBuffer& output) const = 0;
  virtual std::optional<uint64_t> count_rows(const StoredShard& shard,
                                             const storage::PackedRange& range) const = 0;
  virtual std::optional<std::vector<storage::RowSample>> sample_rows(
      const StoredShard& shard, const storage::PackedRange& range, size_t max_count) const = 0;

  [[nodiscard]] virtual bool store_mutation(const StoredShard& shard,
                                            const storage::Mutation& mutation) const = 0;
  // Starts the loads that a mutation of `key` will need.
  virtual void load_row(const StoredShard& shard, std::string_view key) const = 0;

  // `key` is strictly inside the range of `shard`.
  [[nodiscard]] virtual bool add_boundary(const StoredShard& shard, std::string_view key) const = 0;
  [[nodiscard]] virtual bool remove_boundary(const StoredShard& left,
                                             const KeyRange& right_range) const = 0;

  // Returns the hash function by which replicas compare their stored values.
  using ValueHasher = uint64_t (*)(std::string_view value);
  virtual ValueHasher get_value_hasher() const = 0;
};

enum class LegacyProgress : uint8_t {
  Blocked,   // A row is not cached, and nothing has changed.
  Advanced,  // StateMachine::get_applied_step_count() has risen.
  Finished,
};

// Applies the next step of a command that lacks observations. It reads them from `rows`, which must
// include the mutations of all earlier steps.
using LegacyCommandApplier = LegacyProgress (*)(StateMachine& machine, std::string_view command,
                                                storage::RowReader& rows,
                                                storage::MutationBatch& batch);

}  // namespace hivegraph::kv
