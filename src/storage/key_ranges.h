// Operations on a short, unordered list of key ranges that can overlap.
#pragma once

#include <algorithm>
#include <utility>
#include <vector>

#include "base/key_range.h"

namespace hivegraph::storage {

inline bool contains_key(const std::vector<KeyRange>& ranges, std::string_view key) {
  return std::ranges::any_of(ranges, [&](const KeyRange& range) { return range.contains(key); });
}

inline void subtract_range(std::vector<KeyRange>& ranges, const KeyRange& removed) {
  for (const KeyRange& range : std::exchange(ranges, {})) {
    if (range.start < removed.start) {
      ranges.push_back({range.start, std::min(range.end, removed.start)});
    }
    if (removed.end < range.end) ranges.push_back({std::max(range.start, removed.end), range.end});
  }
}

// The result is in key order if both lists are.
inline std::vector<KeyRange> intersect_ranges(const std::vector<KeyRange>& ranges,
                                              const std::vector<KeyRange>& other_ranges) {
  std::vector<KeyRange> common_ranges;
  for (const KeyRange& range : ranges) {
    for (const KeyRange& other : other_ranges) {
      if (!range.overlaps(other)) continue;
      common_ranges.push_back({std::max(range.start, other.start), std::min(range.end, other.end)});
    }
  }
  return common_ranges;
}

}  // namespace hivegraph::storage
