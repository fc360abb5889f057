#pragma once

#include <algorithm>
#include <cstddef>

namespace hivegraph::kv {

inline constexpr size_t default_max_split_multiple = 16;

// Returns the factor by which the split limits rise in a cluster with many shards for each reactor,
// because every shard divides its reactor's batches further. See journal/shard-count.md.
constexpr size_t compute_split_multiple(size_t shard_count, size_t reactor_count,
                                        size_t max_multiple) {
  constexpr size_t max_base_shards_per_reactor = 4;
  const size_t shards_per_reactor =
      std::max(shard_count / reactor_count, max_base_shards_per_reactor);
  return std::min(1 + shards_per_reactor - max_base_shards_per_reactor, max_multiple);
}

}  // namespace hivegraph::kv
