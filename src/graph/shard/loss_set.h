#pragma once

#include <vector>

#include "graph/loss.h"

namespace hivegraph::graph {

// The replicated losses of a shard. They belong to key ranges, so that a merge does not extend
// them.
//
// Invariant: if an edge lacks its index entry, its last acknowledged write was a removal, unless
// the entry's key is Unrepaired and has no tombstone.
struct LossSet {
  std::vector<Loss> losses;  // Disjoint, in key order.

  // Returns the parts of the losses that lie in `range`.
  LossSet select_losses(const KeyRange& range) const;
  // `loss` must follow all others. It is ignored if its range is empty.
  void append_loss(const Loss& loss);
  // Sets the phase of the keys of `next.range` that have its ID and the preceding phase.
  void advance_phase(const Loss& next);
};

// Follows the header of WriteStep::UpdateLoss.
struct LossUpdate {
  Loss loss;  // If it is Unrepaired, it covers the shard and replaces all others.
  std::vector<std::string> tombstone_keys;  // To delete.
};

}  // namespace hivegraph::graph
