#pragma once

#include <vector>

#include "graph/loss.h"

namespace hivegraph::graph {

// A part of a merged shard whose repair version exceeds LossSet::repair_version.
struct RepairedRange {
  KeyRange range;
  uint64_t version = 0;
};

// The replicated losses of a shard. They belong to key ranges, so that a merge does not extend
// them.
//
// Invariant: if an edge lacks its index entry, its last acknowledged write was a removal, unless
// the entry's key is Unrepaired and has no tombstone, or one that precedes the reverse link.
struct LossSet {
  std::vector<Loss> losses;  // Disjoint, in key order.
  // A repair had resolved every edge at this version, so no link of the shard is left over from an
  // earlier removal. A restore can bring back the tombstone of such a removal.
  uint64_t repair_version = 0;
  // A removal at `add_record_version` or later has left no tombstone.
  bool has_removal_without_tombstone = false;
  std::vector<RepairedRange> repaired_ranges;  // Disjoint, in key order.

  uint64_t get_repair_version(std::string_view key) const;
  // Adds `right`, the set of `right_range`, to this set of `left_range`. Each key keeps its loss
  // and its repair version.
  void merge_losses(const KeyRange& left_range, const LossSet& right, const KeyRange& right_range);
  // Returns the parts of the losses that lie in `range`.
  LossSet select_losses(const KeyRange& range) const;
  // `loss` must follow all others. It is ignored if its range is empty.
  void append_loss(const Loss& loss);
  // Sets the phase of the keys of `next.range` that have its ID and the preceding phase.
  void advance_phase(const Loss& next);
};

// The value of a tombstone. Below `add_record_version` it is one byte, which stands for zeros.
struct Tombstone {
  uint64_t loss_id = 0;  // The latest loss of the key at the time of the removal.
  uint64_t version = 0;  // Above that of each earlier add, and at most that of each later one.
};

// Follows the header of WriteStep::UpdateLoss.
struct LossUpdate {
  Loss loss;  // If it is Unrepaired, it covers the shard and replaces all others.
  std::vector<std::string> tombstone_keys;  // To delete.
  bool sets_repair_version = false;         // The other fields are then unused.
};

}  // namespace hivegraph::graph
