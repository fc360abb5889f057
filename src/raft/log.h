#pragma once

#include <cstddef>
#include <vector>

#include "base/inlined_queue.h"
#include "base/prefetch.h"
#include "raft/term_history.h"

namespace hivegraph::raft {

Entry make_configuration_entry(Position position, const Configuration& configuration);

class Log;

// Consecutive entries of a Log. It copies none of them, and is valid until that log changes.
class EntryRange {
 public:
  struct Iterator {
    const Entry& operator*() const;
    void operator++() { ++index; }
    bool operator==(const Iterator&) const = default;

    const Log* log;
    Index index;
  };

  EntryRange() = default;
  // The entries in [first, last].
  EntryRange(const Log& log, Index first, Index last) : log_(&log), begin_(first), end_(last + 1) {}

  Iterator begin() const { return {log_, begin_}; }
  Iterator end() const { return {log_, end_}; }
  size_t size() const { return end_ - begin_; }
  bool empty() const { return begin_ == end_; }
  std::vector<Entry> copy_entries() const;

 private:
  const Log* log_ = nullptr;
  Index begin_ = 0;
  Index end_ = 0;
};

// The entries that a replica holds in memory, the configurations among them, and their durability.
class Log {
 public:
  // A slot, the unused capacity of its queue and the allocator's rounding.
  static constexpr size_t entry_overhead_bytes = 112;

  // All of the arguments are durable.
  Log(Position base, Configuration configuration, std::vector<Entry> entries,
      std::vector<Position> term_starts);

  Position get_base() const { return base_; }
  Index get_last_index() const { return last_.index; }
  Position get_last_position() const { return last_; }
  Index get_durable_index() const { return durable_index_; }
  size_t get_size_bytes() const { return end_offset_ - base_offset_; }

  // `index` must be in (base, last]. The result is valid until the log changes.
  const Entry& get_entry(Index index) const { return get_slot(index).entry; }
  // `index` must be in [base, last].
  Position get_position(Index index) const {
    if (index >= last_term_start_index_ && index <= last_.index) return {last_.term, index};
    return index == base_.index ? base_ : get_entry(index).position;
  }
  // The total size of the entries up to `index`, or up to the base if that is greater.
  uint64_t get_end_offset(Index index) const {
    if (index == last_.index) return end_offset_;
    return index <= base_.index ? base_offset_ : get_slot(index).end_offset;
  }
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

  const Configuration& get_configuration() const { return configurations_.back().configuration; }
  Index get_configuration_index() const { return configurations_.back().index; }
  const Configuration& get_configuration_at(Index index) const;

  void append_entry(Entry entry);
  void truncate_after(Index index);
  // Retains entries that start_write() has not returned yet.
  void compact_through(Index index);

  bool has_unwritten_entries() const { return written_index_ < last_.index; }
  // Returns the unwritten entries, which are durable at finish_writes(`sequence`).
  EntryRange start_write(uint64_t sequence);
  void finish_writes(uint64_t sequence);

  // Starts loading the slot of entry `index`, which can follow the last one, into the CPU cache.
  void prefetch_slot(Index index) const { slots_.prefetch_element(index - base_.index - 1); }
  // The end of the members that a follower uses for each entry.
  const void* get_common_state_end() const { return &configurations_; }

 private:
  // A follower collects about this many entries before it applies and discards them.
  static constexpr uint32_t retained_slot_count = 64;

  struct alignas(cache_line_size_bytes) Slot {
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

  const Slot& get_slot(Index index) const {
    if (index <= base_.index || index > last_.index) [[unlikely]] {
      abort_for_missing_entry(index);
    }
    return slots_[index - base_.index - 1];
  }
  void abort_for_missing_entry(Index index) const;

  Position base_;
  Position last_;
  // The next two members save the cache miss of a slot.
  Index last_term_start_index_;  // That of `term_starts_.back()`.
  uint64_t end_offset_ = 0;      // That of the last entry.
  uint64_t base_offset_ = 0;
  Index written_index_ = 0;
  Index durable_index_ = 0;
  InlinedQueue<PendingWrite, 4> pending_writes_;
  InlinedQueue<Slot, 1, retained_slot_count> slots_;
  // The first is in effect at the base.
  absl::InlinedVector<IndexedConfiguration, 1> configurations_;
  std::vector<Position> term_starts_;  // Covers at least the base and all later entries.
};

inline const Entry& EntryRange::Iterator::operator*() const { return log->get_entry(index); }

}  // namespace hivegraph::raft
