#pragma once

#include <vector>

#include "base/inlined_queue.h"
#include "raft/term_history.h"

namespace hivegraph::raft {

Entry make_configuration_entry(Position position, const Configuration& configuration);

// The entries that a replica holds in memory, the configurations among them, and their durability.
class Log {
 public:
  // All of the arguments are durable.
  Log(Position base, Configuration configuration, std::vector<Entry> entries,
      std::vector<Position> term_starts);

  Position get_base() const { return base_; }
  Index get_last_index() const { return last_.index; }
  Position get_last_position() const { return last_; }
  Index get_durable_index() const { return durable_index_; }
  size_t get_size_bytes() const { return get_end_offset(last_.index) - base_offset_; }

  // `index` must be in (base, last]. The result is valid until the log changes.
  const Entry& get_entry(Index index) const { return get_slot(index).entry; }
  // `index` must be in [base, last].
  Position get_position(Index index) const;
  // The total size of the entries up to `index`, or up to the base if that is greater.
  uint64_t get_end_offset(Index index) const;
  // Positions up to the base are committed, so they match those of every later leader.
  bool contains_position(Position position) const;
  // Whether a log that contains `other` must differ from this one at or before `index`, which must
  // be in [base, last].
  bool diverges_through(Index index, Position other) const;
  // `index` must be in [base, last].
  TermHistory get_history_through(Index index) const;
  // Returns the greatest index at which a log that contains `other` can match this one. A result
  // below the base index means that no retained position can.
  Index find_match_candidate(Position other) const;
  // Returns the entries in [first, last].
  std::vector<Entry> copy_entries(Index first, Index last) const;

  const Configuration& get_configuration() const { return configurations_.back().configuration; }
  Index get_configuration_index() const { return configurations_.back().index; }
  const Configuration& get_configuration_at(Index index) const;

  void append_entry(Entry entry);
  void truncate_after(Index index);
  // Retains entries that start_write() has not returned yet.
  void compact_through(Index index);

  bool has_unwritten_entries() const { return written_index_ < last_.index; }
  // Returns the unwritten entries, which are durable at finish_writes(`sequence`).
  std::vector<Entry> start_write(uint64_t sequence);
  void finish_writes(uint64_t sequence);

 private:
  struct Slot {
    Entry entry;
    uint64_t end_offset = 0;
  };
  struct IndexedConfiguration {
    Index index = 0;
    Configuration configuration;
  };
  struct PendingWrite {
    uint64_t sequence = 0;
    Index last_index = 0;
  };

  const Slot& get_slot(Index index) const;

  Position base_;
  Position last_;
  uint64_t base_offset_ = 0;
  Index written_index_ = 0;
  Index durable_index_ = 0;
  InlinedQueue<PendingWrite, 4> pending_writes_;
  InlinedQueue<Slot, 4> slots_;
  // The first is in effect at the base.
  absl::InlinedVector<IndexedConfiguration, 1> configurations_;
  std::vector<Position> term_starts_;  // Covers at least the base and all later entries.
};

}  // namespace hivegraph::raft
