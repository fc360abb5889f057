// Blocking reads of whole lists, for the checks that end a workload.
#pragma once

#include <string>
#include <vector>

#include "bench/driver/operation.h"

namespace hivegraph::bench {

// Returns the neighbors from `cursor` to the end of its scan, read in PACKED pages of 10,000.
std::vector<uint64_t> scan_neighbors(client::Client& client, ListId list,
                                     std::string cursor = std::string(client::initial_cursor));

// Waits for the degree to be in [min_degree, max_degree], for the 10 s that it may take to settle.
Verdict check_settled_degree(client::Graph& graph, ListId list, uint64_t min_degree,
                             uint64_t max_degree);

}  // namespace hivegraph::bench
