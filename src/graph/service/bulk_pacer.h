#pragma once

#include <vector>

#include "graph/service/edge_writer.h"
#include "graph/service/slice_pacer.h"

namespace hivegraph::graph {

// Writes the edges of each bulk add in consecutive slices while the reactor's scheduler reports
// interactive load. A CPU share on this core would not protect the others: the commits of many
// shards can converge on one hub, which must not delay work that is admitted.
class BulkPacer {
 public:
  BulkPacer(ReactorContext& context, EdgeWriter& writer)
      : context_(context), writer_(writer), sizer_(context.options.bulk_queue_delay) {}

  // See GraphService::add_edges. `edges` must be valid and not empty.
  void add_edges(EdgeType type, std::span<const BulkEdge> edges, const kv::WriteOptions& options,
                 ResultCallback<uint64_t> on_done);

 private:
  struct Operation {
    EdgeType type{};
    std::vector<BulkEdge> edges;
    kv::WriteDeadline deadline;
    std::string origin;
    SlicePacer pacer;
    ResultCallback<uint64_t> on_done;
    size_t sent_count = 0;
    uint64_t created_count = 0;
  };

  void send_slice(Operation& operation);
  void finish_slice(Operation& operation, const absl::StatusOr<uint64_t>& created_count);

  ReactorContext& context_;
  EdgeWriter& writer_;
  SliceSizer sizer_;
  ObjectPool<Operation> operations_;
};

}  // namespace hivegraph::graph
