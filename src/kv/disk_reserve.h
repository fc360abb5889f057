#pragma once

#include <algorithm>

#include "kv/store_options.h"

namespace hivegraph::kv {

// The free space below which a node's shards refuse new data. Its log, a checkpoint and a
// rewrite fit in it. `data_size_bytes` is the size of the node's replicas.
inline uint64_t compute_disk_reserve_bytes(const StoreOptions& options, uint64_t data_size_bytes,
                                           uint64_t capacity_bytes) {
  constexpr uint64_t base_reserve_bytes = 64 * mebibyte;
  constexpr uint64_t data_to_rewrite_ratio = 8;
  constexpr uint64_t min_capacity_to_reserve_ratio = 4;
  return std::min(base_reserve_bytes + (2 * options.checkpoint_log_size_bytes) +
                      (data_size_bytes / data_to_rewrite_ratio),
                  capacity_bytes / min_capacity_to_reserve_ratio);
}

}  // namespace hivegraph::kv
