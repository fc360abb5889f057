#pragma once

#include <cstdint>

namespace hivegraph::cluster {

// How much more data a node can take. The sizes are rounded down to a power of two, so that they
// rarely change. See DiskMonitor.
struct DiskHeadroom {
  uint64_t repair_bytes = UINT64_MAX;  // Until it is full.
  uint64_t move_bytes = UINT64_MAX;    // Until it is close to `is_low`.
  bool is_low = false;                 // Its replicas move to nodes that have room.
};

}  // namespace hivegraph::cluster
