#pragma once

#include "kv/disk_reserve.h"
#include "kv/replica/store_context.h"
#include "slices/slice_directory.h"

namespace hivegraph::kv {

// Whether `size_bytes` fit on the disk beside its reserve divided by `reserve_divisor`. Blocks.
inline bool has_free_space(const StoreContext& context, uint64_t size_bytes,
                           uint64_t reserve_divisor) {
  const auto space = context.directory.get_space();
  // Some file systems report no size.
  if (!space.ok() || space->capacity_bytes == 0) return true;
  const uint64_t reserve_bytes =
      compute_disk_reserve_bytes(context.options, 0, space->capacity_bytes);
  return space->free_bytes >= size_bytes + (reserve_bytes / reserve_divisor);
}

}  // namespace hivegraph::kv
