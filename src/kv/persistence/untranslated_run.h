#pragma once

#include <vector>

#include "kv/replica/records.h"
#include "slices/slice_directory.h"
#include "storage/rows.h"

namespace hivegraph::kv {

// Consecutive entries of one shard with untranslated commands, and what they apply to. See
// StoreOptions::apply_untranslated_run.
struct UntranslatedRun {
  std::vector<raft::Entry> entries;
  slices::SliceDirectory& directory;  // Holds the files of `rows`.
  slices::ShardImage rows;
  std::vector<KeyRange> lost_ranges;  // `rows` lacks rows in these.

  // The application updates these three.
  ShardState state;
  std::string machine_state;
  // Whether the outcome of an earlier write was guessed, because it needed a lost row.
  bool has_guesses = false;

  // The results.
  storage::MutationBatch changes;
  std::vector<KeyRange> unreadable_ranges;  // The rows that depend on these are guesses.
};

}  // namespace hivegraph::kv
