#include "graph/shard/loss_set.h"

#include <algorithm>
#include <utility>

namespace hivegraph::graph {
namespace {

KeyRange intersect_ranges(const KeyRange& first, const KeyRange& second) {
  return {std::max(first.start, second.start), std::min(first.end, second.end)};
}

// Appends the repair versions that `source` has for `range`, where they exceed that of `merged`.
void append_repaired_ranges(const LossSet& source, KeyRange range, LossSet& merged) {
  const auto append_until = [&](const std::string& end_key, uint64_t version) {
    KeyRange part{std::exchange(range.start, end_key), end_key};
    if (part.start >= part.end || version <= merged.repair_version) return;
    std::vector<RepairedRange>& ranges = merged.repaired_ranges;
    if (!ranges.empty() && ranges.back().range.end == part.start &&
        ranges.back().version == version) {
      ranges.back().range.end = end_key;
    } else {
      ranges.push_back({std::move(part), version});
    }
  };
  for (const RepairedRange& repaired : source.repaired_ranges) {
    append_until(repaired.range.start, source.repair_version);
    append_until(repaired.range.end, repaired.version);
  }
  append_until(range.end, source.repair_version);
}

}  // namespace

uint64_t LossSet::get_repair_version(std::string_view key) const {
  for (const RepairedRange& repaired : repaired_ranges) {
    if (repaired.range.contains(key)) return repaired.version;
  }
  return repair_version;
}

void LossSet::merge_losses(const KeyRange& left_range, const LossSet& right,
                           const KeyRange& right_range) {
  const LossSet left = *this;
  for (const Loss& loss : right.losses) append_loss(loss);
  has_removal_without_tombstone |= right.has_removal_without_tombstone;
  repair_version = std::min(repair_version, right.repair_version);
  repaired_ranges.clear();
  append_repaired_ranges(left, left_range, *this);
  append_repaired_ranges(right, right_range, *this);
}

LossSet LossSet::select_losses(const KeyRange& range) const {
  LossSet selected{.repair_version = repair_version,
                   .has_removal_without_tombstone = has_removal_without_tombstone};
  for (const Loss& loss : losses) {
    selected.append_loss(loss.copy_with_range(intersect_ranges(loss.range, range)));
  }
  for (const RepairedRange& repaired : repaired_ranges) {
    if (!repaired.range.overlaps(range)) continue;
    selected.repaired_ranges.push_back({intersect_ranges(repaired.range, range), repaired.version});
  }
  return selected;
}

void LossSet::append_loss(const Loss& loss) {
  if (loss.range.start >= loss.range.end) return;
  if (!losses.empty() && losses.back().range.end == loss.range.start &&
      losses.back().id == loss.id && losses.back().phase == loss.phase &&
      losses.back().is_remote == loss.is_remote) {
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
    Loss advanced = loss.copy_with_range(intersect_ranges(loss.range, next.range));
    advanced.phase = next.phase;
    append_loss(loss.copy_with_range({loss.range.start, next.range.start}));
    append_loss(advanced);
    append_loss(loss.copy_with_range({next.range.end, loss.range.end}));
  }
}

}  // namespace hivegraph::graph
