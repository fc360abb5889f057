#pragma once

#include <string>
#include <vector>

#include "graph/bulk/bulk_run.h"
#include "graph/bulk/split_planner.h"
#include "graph/reactor_context.h"
#include "runtime/task.h"

namespace hivegraph::graph {

// One reactor's interface to bulk loads; see docs/bulk-loading.md. Every call can be repeated after
// an error, and ends at about `deadline`.
class BulkService {
 public:
  using RunResult = Task<absl::StatusOr<BulkRun>>;

  explicit BulkService(ReactorContext& context) : context_(context) {}

  // Starts or joins the run that the fields of `update` for a Begin describe. One with an input
  // fingerprint only joins, and returns the last run if none is active.
  RunResult begin_run(RunUpdate update, MonotonicTime deadline);
  RunResult fetch_run(EdgeType type, MonotonicTime deadline);
  RunResult finish_partition(EdgeType type, uint64_t token, uint32_t index, MonotonicTime deadline);
  RunResult abort_run(EdgeType type, MonotonicTime deadline);

  // Splits the shards that the loading runs of `samples` would make split. Returns how many splits
  // and moves are still due. `executor` runs the computation.
  Task<absl::StatusOr<uint64_t>> split_shards(std::vector<EdgeSample> samples,
                                              size_t split_size_bytes, Executor& executor,
                                              MonotonicTime deadline);

  // `batch` is a row batch from a client, which is copied before the first suspension.
  Task<absl::Status> load_rows(EdgeType type, uint64_t token, std::string_view batch,
                               MonotonicTime deadline);

  // Returns FailedPrecondition while any run is active. The literal `conflict` ends its message.
  Task<absl::Status> check_no_run(std::string_view conflict, MonotonicTime deadline);

 private:
  RunResult update_run(RunUpdate update, MonotonicTime deadline);

  ReactorContext& context_;
};

}  // namespace hivegraph::graph
