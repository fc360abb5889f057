#pragma once

#include <cstdint>

namespace hivegraph::raft {

// How readily a node's replicas become leaders. No safety property depends on it.
enum class Candidacy : uint8_t {
  Normal,
  // Refuses leader transfers, and lets other voters campaign first when a leader fails.
  LastResort,
  None,  // The node exits as soon as it has handed over its own leaders.
};

}  // namespace hivegraph::raft
