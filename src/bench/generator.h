// Writes the edges of the synthetic graph to a store or a file.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "base/status.h"
#include "bench/check/write_sequences.h"
#include "bench/driver/store.h"
#include "bulk/loading/bulk_loader.h"

namespace hivegraph::bench {

struct GenerateSummary {
  uint64_t edge_count = 0;
  double seconds = 0;
  bool awaits_other_clients = false;  // The types of a bulk load are still unavailable.
};

// Returns the names of the generated edge types.
std::vector<std::string> get_type_names();

// These functions take this client's partition of the edges, and show progress.

// Uses one thread per connection. Safe to run again. Throws on failure. With `sorts_edges`, a store
// may receive nothing until all edges are sorted, which keeps a load beyond its memory fast.
GenerateSummary load_edges(std::span<const EdgeSet> edge_sets, ClientIdentity client, Store& store,
                           size_t connection_count, bool sorts_edges = false);

// Fills the empty types of a Hivegraph cluster. Safe to run again.
absl::StatusOr<GenerateSummary> load_edges_in_bulk(const GraphModel& model, ClientIdentity client,
                                                   const bulk::BulkResources& resources,
                                                   bulk::ClientPool& pool);

// Writes the edges of one type as CSV that `import` reads. The path "-" is standard output.
absl::StatusOr<GenerateSummary> write_edge_list(const GraphModel& model, ClientIdentity client,
                                                std::string_view type, const std::string& path);

}  // namespace hivegraph::bench
