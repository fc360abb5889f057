#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "bulk/client_pool.h"
#include "hivegraph/graph.h"

namespace hivegraph::bulk {

struct PurgeOptions {
  std::vector<std::string> edge_types;  // Empty selects every type.
  std::optional<client::Direction> direction;
  // Inclusive bounds of the edges' times.
  std::optional<uint64_t> since_ms;
  std::optional<uint64_t> until_ms;
  bool is_dry_run = false;  // Only counts the edges.
};

struct PurgedList {
  std::string edge_type;
  client::Direction direction = client::Direction::Out;
  uint64_t edge_count = 0;
};

// Removes the selected edges of `vertex`, and returns their count in each selected list. An edge
// from the vertex to itself counts once. An edge that is added during the call may remain.
absl::StatusOr<std::vector<PurgedList>> purge_vertex(ClientPool& pool, uint64_t vertex,
                                                     const PurgeOptions& options);

}  // namespace hivegraph::bulk
