#pragma once

#include <cstdint>

namespace hivegraph {

// A bijection that spreads consecutive values evenly: the finalizer of SplitMix64. Stored keys and
// EDGE.ROUTES depend on it.
constexpr uint64_t mix_bits(uint64_t value) {
  value = (value ^ value >> 30) * 0xbf58476d1ce4e5b9;
  value = (value ^ value >> 27) * 0x94d049bb133111eb;
  return value ^ value >> 31;
}

}  // namespace hivegraph
