// Writes the edges of the synthetic graph to a store or a file.
#pragma once

#include <span>
#include <string>

#include "base/status.h"
#include "bench/check/write_sequences.h"
#include "bench/driver/store.h"

namespace hivegraph::bench {

struct GenerateSummary {
  uint64_t edge_count = 0;
  double seconds = 0;
};

// Both functions take this client's partition of the edges, and show progress.

// Uses one thread per connection. Safe to run again. Throws on failure. With `sorts_edges`, a store
// may receive nothing until all edges are sorted, which keeps a load beyond its memory fast.
GenerateSummary load_edges(std::span<const EdgeSet> edge_sets, ClientIdentity client, Store& store,
                           size_t connection_count, bool sorts_edges = false);

// Writes the edges of one type as CSV that `import` reads. The path "-" is standard output.
absl::StatusOr<GenerateSummary> write_edge_list(const GraphModel& model, ClientIdentity client,
                                                std::string_view type, const std::string& path);

}  // namespace hivegraph::bench
