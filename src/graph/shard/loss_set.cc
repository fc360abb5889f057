#include "graph/shard/loss_set.h"

#include <algorithm>
#include <utility>

namespace hivegraph::graph {
namespace {

KeyRange intersect_ranges(const KeyRange& first, const KeyRange& second) {
  return {std::max(first.start, second.start), std::min(first.end, second.end)};
}

}  // namespace

LossSet LossSet::select_losses(const KeyRange& range) const {
  LossSet selected;
  for (const Loss& loss : losses) {
    selected.append_loss(loss.copy_with_range(intersect_ranges(loss.range, range)));
  }
  return selected;
}

void LossSet::append_loss(const Loss& loss) {
  if (loss.range.start >= loss.range.end) return;
  if (!losses.empty() && losses.back().range.end == loss.range.start &&
      losses.back().id == loss.id && losses.back().phase == loss.phase &&
      losses.back().is_legacy_remote == loss.is_legacy_remote) {
    losses.back().range.end = loss.range.end;
  } else {
    losses.push_back(loss);
  }
}

void LossSet::advance_phase(LossPhase previous_phase, const Loss& next) {
  for (const Loss& loss : std::exchange(losses, {})) {
    if (loss.id != next.id || !loss.range.overlaps(next.range) || loss.phase != previous_phase) {
      append_loss(loss);
      continue;
    }
    Loss advanced = loss.copy_with_range(intersect_ranges(loss.range, next.range));
    advanced.phase = next.phase;
    append_loss(loss.copy_with_range({loss.range.start, next.range.start}));
    append_loss(advanced);
    append_loss(loss.copy_with_range({next.range.end, loss.range.end}));
  }
}

}  // namespace hivegraph::graph
