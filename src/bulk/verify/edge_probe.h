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

  bool is_indexed() const { return indexed_time_ms == edge.time_ms; }
  bool is_consistent() const {
    return has_forward_link == has_reverse_link && has_forward_link == is_indexed();
  }
  // Writes of the edge with other times neither cause nor repair an inconsistency of this one.
  bool has_same_copies(const EdgeState& other) const {
    return has_forward_link == other.has_forward_link &&
           has_reverse_link == other.has_reverse_link && is_indexed() == other.is_indexed();
  }
};

// Reads the copies of each edge once.
std::vector<EdgeState> probe_edges(client::Client& client, const std::string& edge_type,
                                   std::vector<EdgeState> states);

// Returns those of `edges` that show the same inconsistent state in many consecutive probes.
std::vector<EdgeState> find_inconsistent_edges(client::Client& client, const std::string& edge_type,
                                               std::span<const TimedEdge> edges);

std::string describe_edge_state(const std::string& edge_type, const EdgeState& state);

}  // namespace hivegraph::bulk
