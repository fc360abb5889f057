// The client's side of a bulk load, which fills empty edge types and opens each one atomically.
// See docs/import-export.md and journal/bulk-import-client.md.
#pragma once

#include <absl/functional/function_ref.h>

#include <string>
#include <vector>

#include "base/types.h"
#include "bulk/client_pool.h"
#include "bulk/edge_record.h"
#include "bulk/partition.h"

namespace hivegraph::bulk {

inline constexpr uint64_t min_bulk_memory_bytes = 128 * mebibyte;

// How the inputs of a run's processes relate.
enum class BulkInput : uint8_t {
  Shared,       // All read the same records, and each loads those of its own sources.
  Disjoint,     // Each loads all of its records, and no edge is in two inputs.
  Overlapping,  // Each loads all of its records. Of an edge in two inputs, the oldest wins.
};

struct BulkResources {
  uint64_t memory_bytes = min_bulk_memory_bytes;  // Edges beyond it go to TMPDIR.
  size_t cpu_count = 1;
  size_t connection_count = 0;  // Zero selects one that suits the cluster.

  // Returns how many threads may parse or sort within `memory_bytes`.
  size_t get_thread_count() const;
  // Returns the memory that remains for sorted and unsorted edges.
  uint64_t get_buffer_size_bytes() const;
};

struct BulkOptions {
  std::string run_name;  // At most 64 bytes, and equal in all processes of a run.
  Partition partition;
  BulkInput input = BulkInput::Shared;
  RepeatedEdges repeated_edges = RepeatedEdges::Merge;
  BulkResources resources;
  // The input has only the sources of `partition`, so its sample does not show those of the others.
  bool has_clustered_sources = false;
};

struct BulkSummary {
  // If not, other processes have yet to finish, and the counts omit their types.
  bool is_complete = true;
  uint64_t edge_count = 0;  // That all processes together have stored.
};

// The record is copied.
using RecordConsumer = absl::FunctionRef<void(const EdgeRecord&)>;
// Passes the records of one type. A repeated command must pass the same ones in the same order.
using RecordProducer = absl::FunctionRef<absl::Status(size_t type_index, RecordConsumer)>;

// Starts or joins a run for each of `edge_types`, calls `read_records` for each, and only then
// sends rows. Repeating the call completes an interrupted run, or confirms a complete one.
absl::StatusOr<BulkSummary> load_in_bulk(ClientPool& pool,
                                         const std::vector<std::string>& edge_types,
                                         const BulkOptions& options, RecordProducer read_records);

// Cancels the unfinished run of `edge_type`, and waits until its rows are removed. Returns false if
// there is none.
bool abort_bulk_load(client::Client& client, const std::string& edge_type);

// Whether the process of `partition` loads the edges of `source` from a shared input. It does not
// depend on the order of keys, so that every process loads, and samples, the whole key space.
bool is_source_in_partition(uint64_t source, Partition partition);

}  // namespace hivegraph::bulk
