#pragma once

#include <algorithm>
#include <vector>

#include "graph/layout/keys.h"
#include "graph/loss.h"

namespace hivegraph::graph {

// The replicated losses of a shard. They belong to key ranges, so that a merge does not extend
// them. Store version 6 encoded three more fields, so a new one needs a new format.
struct LossSet {
  std::vector<Loss> losses;  // Disjoint, in key order.

  bool needs_repair() const { return std::ranges::any_of(losses, &Loss::needs_repair); }
  // Returns the Unrepaired loss of the copy of `edge` in the section of `kind`, or null.
  const Loss* find_unrepaired_loss(const EdgeId& edge, uint64_t time_ms, SectionKind kind) const {
    if (!needs_repair()) return nullptr;
    return find_loss(losses, get_edge_key(edge, time_ms, kind).view(), LossPhase::Unrepaired);
  }
  // Whether a client's write with `version` may not change that copy.
  bool refuses_write(const EdgeId& edge, uint64_t time_ms, SectionKind kind,
                     uint64_t version = UINT64_MAX) const {
    const Loss* loss = find_unrepaired_loss(edge, time_ms, kind);
    return loss != nullptr && version > loss->max_lost_version;
  }

  // Returns the parts of the losses that lie in `range`.
  LossSet select_losses(const KeyRange& range) const;
  // `loss` must follow all others. It is ignored if its range is empty.
  void append_loss(const Loss& loss);
  // Gives the phase of `next` to the keys of `next.range` that have its ID and `previous_phase`.
  void advance_phase(LossPhase previous_phase, const Loss& next);
};

// The body of CommandKind::UpdateLoss.
struct LossUpdate {
  // If it needs a repair, it covers the shard and replaces all others. If it is Repaired, it ends
  // the losses with its ID.
  Loss loss;
  bool converts_legacy_losses = false;  // `loss` is then unused.
};

}  // namespace hivegraph::graph
