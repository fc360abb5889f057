#pragma once

#include <absl/container/flat_hash_set.h>

#include <optional>
#include <span>

#include "kv/replica/entry_format.h"
#include "kv/replica/records.h"
#include "kv/store_options.h"

namespace hivegraph::kv {

// Presents the write-back cache as the rows of one shard, and applies commands to them.
//
// The cache must load a value before it can change a packed row in it. Mutations that wait for such
// a load stay in ShardState::pending_mutations, so a checkpoint or a snapshot holds them together
// with the state machine that produced them. Meanwhile their entry counts as blocked, and reads of
// their units miss.
class RowAdapter final : public storage::RowReader {
 public:
  // Ends the application of an entry after that many commands, and steps of the next one.
  struct Limit {
    uint32_t command_count = UINT32_MAX;
    uint32_t step_count = 0;
    std::string_view omitted_mutations;  // Those that another replica has pending there.
  };

  // The references must outlive this object.
  RowAdapter(ShardData data, const StoreOptions& options, ShardState& state);

  ShardData& get_data() { return data_; }
  const PackedRowFormat* find_format() const { return format_; }
  bool is_applying() const { return is_applying_; }
  bool has_pending_mutations() const { return !state_.pending_mutations.empty(); }

  // Repeat a call that returns Blocked, once its loads have ended.

  // Continues after ShardState::applied_command_count. `responders` is empty or has an element for
  // each command.
  Progress apply_entry(StateMachine& machine, const EntryPayload& payload,
                       std::span<const Responder> responders, Limit limit);
  // Like apply_entry(), but takes the changes of the stored values from the leader's `changes`.
  void replay_entry(StateMachine& machine, const EntryPayload& payload,
                    std::span<const Responder> responders, std::string_view changes);
  Progress store_pending_mutations();
  // Unless `is_prepared`, first applies the command of StateMachine::prepare_split().
  Progress add_boundary(StateMachine& machine, std::string_view key, bool is_prepared);
  Progress remove_boundary(const KeyRange& right_range);

  // Starts the loads that the commands of a later entry will need.
  void load_rows(StateMachine& machine, const EntryPayload& payload);

  // storage::RowReader
  std::optional<std::string_view> find_row(std::string_view key) override {
    return data_.find(key);
  }
  std::optional<size_t> read_rows(const storage::PackedRange& range, storage::KeyOrder order,
                                  size_t limit, ByteBuffer& output) override;
  std::optional<uint64_t> count_rows(const storage::PackedRange& range) override;
  std::optional<uint64_t> estimate_row_count(const storage::PackedRange& range) override;
  std::optional<std::vector<storage::RowSample>> sample_rows(const storage::PackedRange& range,
                                                             size_t max_count) override;
  void prefetch_rows(std::span<const std::string_view> keys) override { data_.prefetch(keys); }

 private:
  StoredShard get_shard() { return {data_, state_.descriptor.range}; }
  bool is_pending(std::string_view prefix);
  // Appends the mutations to the shared batch.
  void apply_commands(StateMachine& machine, std::span<const std::string_view> commands,
                      std::span<const Responder> responders);
  Progress apply_legacy_commands(StateMachine& machine, std::span<const std::string_view> commands,
                                 Limit limit);
  Progress store_batch(std::string_view omitted_mutations = {});
  // Makes those that it cannot store the pending ones.
  Progress store_mutations(std::string_view bytes);

  ShardData data_;
  ShardState& state_;
  const PackedRowFormat* format_ = nullptr;
  LegacyCommandApplier legacy_applier_ = nullptr;
  bool is_applying_ = false;
  absl::flat_hash_set<uint64_t> pending_units_;  // Hashes. Empty until a read needs them.
};

// Removes as many of the last mutations of each unit from `mutations` as `omitted` has of it.
// Returns a key of each unit that had fewer.
std::vector<std::string> remove_last_mutations(std::string& mutations, std::string_view omitted);

}  // namespace hivegraph::kv
