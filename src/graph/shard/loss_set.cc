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
  LossSet selected{.repair_version = repair_version,
                   .has_removal_without_tombstone = has_removal_without_tombstone};
  for (const Loss& loss : losses) {
    selected.append_loss(
        {intersect_ranges(loss.range, range), loss.id, loss.phase, loss.is_presumed});
  }
  return selected;
}

void LossSet::append_loss(const Loss& loss) {
  if (loss.range.start >= loss.range.end) return;
  if (!losses.empty() && losses.back().range.end == loss.range.start &&
      losses.back().id == loss.id && losses.back().phase == loss.phase) {
    losses.back().range.end = loss.range.end;
  } else {
    losses.push_back(loss);
  }
}

void LossSet::advance_phase(const Loss& next) {
  for (const Loss& loss : std::exchange(losses, {})) {
    if (loss.id != next.id || !loss.range.overlaps(next.range) ||
        static_cast<int>(loss.phase) + 1 != static_cast<int>(next.phase)) {
      append_loss(loss);
      continue;
    }
    append_loss({{loss.range.start, next.range.start}, loss.id, loss.phase, loss.is_presumed});
    append_loss({intersect_ranges(loss.range, next.range), loss.id, next.phase, loss.is_presumed});
    append_loss({{next.range.end, loss.range.end}, loss.id, loss.phase, loss.is_presumed});
  }
}

}  // namespace hivegraph::graph
