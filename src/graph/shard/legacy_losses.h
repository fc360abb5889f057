// The loss phases of store versions 5 and 6, which accepted writes during an unrepaired loss. A
// leader converts them before it proposes anything else. legacy/graph_commands.h replays the
// commands that were logged in them.
#pragma once

#include "graph/shard/loss_set.h"

namespace hivegraph::graph::legacy {

inline bool has_losses(const LossSet& loss_set) {
  return std::ranges::any_of(loss_set.losses,
                             [](const Loss& loss) { return loss.phase < LossPhase::Repaired; });
}

// Leaves no legacy phase. Tombstones and add records stay as rows that nothing reads.
inline void convert_losses(LossSet& loss_set) {
  for (Loss& loss : loss_set.losses) {
    if (loss.phase >= LossPhase::Repaired) continue;
    loss.has_accepted_writes = loss.phase == LossPhase::LegacyUnrepaired && !loss.is_legacy_remote;
    loss.phase = loss.has_accepted_writes ? LossPhase::Inherited : LossPhase::Repaired;
    loss.is_legacy_remote = false;
  }
}

}  // namespace hivegraph::graph::legacy
