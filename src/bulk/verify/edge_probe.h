// Tells an inconsistent edge from one that changed while it was being read.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "bulk/edge_record.h"
#include "hivegraph/client.h"

namespace hivegraph::bulk {

// What the three copies of an edge say about one time.
struct EdgeState {
  TimedEdge edge;
  bool has_forward_link = false;
  bool has_reverse_link = false;
  std::optional<uint64_t> indexed_time_ms;

  bool is_consistent() const {
    return has_forward_link == has_reverse_link &&
           has_forward_link == (indexed_time_ms == edge.time_ms);
  }
  bool operator==(const EdgeState&) const = default;
};

// Returns those of `edges` that show the same inconsistent state in many consecutive probes.
std::vector<EdgeState> find_inconsistent_edges(client::Client& client, const std::string& edge_type,
                                               std::span<const TimedEdge> edges);

std::string describe_edge_state(const std::string& edge_type, const EdgeState& state);

}  // namespace hivegraph::bulk
