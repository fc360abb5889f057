#pragma once

#include <atomic>
#include <mutex>
#include <string>
#include <vector>

#include "base/key_range.h"
#include "base/status.h"

namespace hivegraph::storage {

// Proven damage of one table.
struct TableDamage {
  std::string table_name;
  bool is_unreadable = false;  // Otherwise only the blocks at `block_offsets` are lost.
  std::vector<uint64_t> block_offsets;
  std::vector<KeyRange> ranges;  // They hold every key that the lost part can have affected.
};

// The ranges in which one state of the database gives wrong results.
struct DamageView {
  size_t finding_count = 0;
  std::vector<KeyRange> ranges;
};

// The durable record of lost blocks and tables, and of the ranges that reads must therefore refuse.
// A finding is visible only once it is durable. Thread-safe. Calls that return a status block.
class DamageRegistry {
 public:
  // A missing file means that there is no damage.
  absl::Status load_file(std::string path);
  absl::Status add_finding(TableDamage damage);
  // Call it after a batch has deleted `ranges`, with a view from before its commit.
  absl::Status remove_ranges(const std::vector<KeyRange>& ranges, DamageView view);

  // Create the view before the state that it describes, and update it after each read of that
  // state. update_view() returns whether there are new findings.
  DamageView create_view() const;
  bool update_view(DamageView& view) const;

  // Stays true after the key's range has been deleted, because older tables can still hold it.
  bool was_damaged(std::string_view key) const;
  bool is_table_lost(std::string_view table_name) const;
  bool is_block_lost(std::string_view table_name, uint64_t offset) const;

 private:
  struct State {
    std::vector<TableDamage> findings;
    std::vector<KeyRange> ranges;
  };

  absl::StatusOr<State> read_state() const;
  absl::Status save_state(State state);
  void publish_state(State state);
  template <typename Predicate>
  bool has_finding(Predicate matches) const;

  std::string path_;
  std::mutex write_mutex_;    // Held while the file is written.
  mutable std::mutex mutex_;  // Changing `state_` requires both.
  State state_;
  // These let reads of an intact engine skip the mutex.
  std::atomic<size_t> finding_count_ = 0;
  std::atomic<bool> has_ranges_ = false;
};

}  // namespace hivegraph::storage
