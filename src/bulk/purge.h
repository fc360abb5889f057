#pragma once

#include <cstdint>

#include "bulk/client_pool.h"

namespace hivegraph::bulk {

// Removes the edges of every type from and to `vertex`, and returns how many it removed. An edge
// that is added during the call may remain.
absl::StatusOr<uint64_t> purge_vertex(ClientPool& pool, uint64_t vertex);

}  // namespace hivegraph::bulk
