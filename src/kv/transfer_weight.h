#pragma once

#include <algorithm>

#include "base/types.h"

namespace hivegraph::kv {

// Concurrent transfers of replicas are limited by the sum of their weights. A few large transfers
// use all of the bandwidth, whereas small ones mostly wait for round trips and syncs.
inline constexpr size_t max_transfer_weight_per_reactor = 64;

constexpr size_t get_transfer_weight(uint64_t size_bytes) {
  return std::clamp<uint64_t>(size_bytes / (32 * kibibyte), 1, max_transfer_weight_per_reactor / 4);
}

}  // namespace hivegraph::kv
