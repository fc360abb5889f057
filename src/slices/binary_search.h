#pragma once

#include <cstdint>

namespace hivegraph::slices {

// Returns the first index in [first_index, end_index) for which `is_before` is false, or
// `end_index`. The loop has no branch that depends on the data, because a mispredicted branch costs
// more than a comparison of cached integers.
inline uint32_t find_partition_index(uint32_t first_index, uint32_t end_index, auto is_before) {
  uint32_t count = end_index - first_index;
  if (count == 0) return first_index;
  while (count > 1) {
    const uint32_t half = count / 2;
    first_index += half & -static_cast<uint32_t>(is_before(first_index + half - 1));
    count -= half;
  }
  return first_index + static_cast<uint32_t>(is_before(first_index));
}

}  // namespace hivegraph::slices
