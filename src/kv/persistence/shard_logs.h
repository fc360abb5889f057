// The log entries that a recovery has collected from any number of replicas.
#pragma once

#include <map>
#include <set>
#include <span>
#include <vector>

#include "base/types.h"
#include "raft/types.h"

namespace hivegraph::kv {

struct EntryKey {
  ShardId shard{};
  raft::Index index = 0;
  raft::Term term = 0;

  auto operator<=>(const EntryKey&) const = default;
};

struct LoggedEntry {
  ShardId shard{};
  raft::Entry entry;
  raft::Term previous_term = 0;  // Of the preceding entry. Zero if unknown.
  // In an outline, `entry` also stands for this many entries before it, which have its term.
  raft::Index omitted_count = 0;
  bool is_outlined = false;  // Whether the payload has been replaced by one without commands.

  EntryKey get_key() const { return {shard, entry.position.index, entry.position.term}; }
  raft::Index get_first_index() const { return entry.position.index - omitted_count; }
  size_t get_size_bytes() const {
    return sizeof(LoggedEntry) + (entry.payload ? entry.payload->size() : 0);
  }
};

// Consecutive entries of one term. Unless `logged` is outlined, it is the only one.
struct EntryRun {
  const LoggedEntry* logged = nullptr;
  raft::Index first_index = 0;
  raft::Position last_position;
};

// The entries of a shard can have gaps, and several terms at one index.
class ShardLogs {
 public:
  void add_entry(LoggedEntry logged);
  // `entries` must be consecutive.
  void add_entries(ShardId shard, raft::Term previous_term, std::span<const raft::Entry> entries);
  // Builds an outline, which suffices to plan a replay: one entry without commands replaces each
  // run of entries with state machine commands. Returns false if `logged` adds no information.
  bool add_outline_entry(const LoggedEntry& logged);

  const std::map<EntryKey, LoggedEntry>& get_entries() const { return entries_; }
  bool contains_shard(ShardId shard) const;

  // Returns the most recent gapless log that follows `base` and includes `committed`, unless that
  // precedes it. The pointers are valid as long as this object.
  std::vector<EntryRun> select_entries(ShardId shard, raft::Position base,
                                       raft::Position committed) const;
  // Lists the entries of `shard` that are at `first_index` or later.
  std::vector<LoggedEntry> list_entries(ShardId shard, raft::Index first_index) const;
  // Lists the CommitMerge entries that absorb `right_shard`, committed or not.
  std::vector<const LoggedEntry*> list_merges(ShardId right_shard) const;

 private:
  std::map<EntryKey, LoggedEntry> entries_;
  // The runs of an outline, by shard, term and last index.
  std::set<std::pair<ShardId, raft::Position>> run_ends_;
  std::multimap<ShardId, EntryKey> merges_by_right_shard_;
};

}  // namespace hivegraph::kv
