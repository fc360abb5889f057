#pragma once

#include <algorithm>

#include "base/types.h"

namespace hivegraph::kv {

// Concurrent transfers of replicas are limited by the sum of their weights. A few large transfers
// use all of the bandwidth, whereas small ones mostly wait for round trips and syncs.
inline constexpr size_t max_transfer_weight = 16;
// For each reactor. Sending costs more processor time than receiving, so a receiver needs several
// senders.
inline constexpr size_t max_outgoing_transfer_weight = 3 * max_transfer_weight;
inline constexpr size_t max_incoming_transfer_weight = 8 * max_transfer_weight;

constexpr size_t get_transfer_weight(uint64_t size_bytes) {
  return std::clamp<uint64_t>(size_bytes / (32 * kibibyte), 1, max_transfer_weight);
}

}  // namespace hivegraph::kv
