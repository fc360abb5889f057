#pragma once

#include <vector>

#include "graph/service/edge_writer.h"

namespace hivegraph::graph {

// Chooses how many edges a bulk write has in flight, from the latency of earlier slices. As in
// delay-based congestion control, latency above the recent minimum is taken to be queueing.
class SliceSizer {
 public:
  static constexpr size_t min_edge_count = 128;

  explicit SliceSizer(Duration target_queue_delay) : target_queue_delay_(target_queue_delay) {}

  size_t get_edge_count() const { return edge_count_; }
  void record_latency(Duration latency, MonotonicTime now);

 private:
  Duration target_queue_delay_;
  size_t edge_count_ = min_edge_count;
  MonotonicTime window_end_time_;
  Duration min_latency_ = Duration::max();
  Duration previous_min_latency_ = Duration::max();
};

// Writes the edges of each bulk add in consecutive slices while the reactor's scheduler reports
// interactive load. A CPU share on this core would not protect the others: the commits of many
// shards can converge on one hub, which must not delay work that is admitted.
class BulkPacer {
 public:
  BulkPacer(ReactorContext& context, EdgeWriter& writer)
      : context_(context), writer_(writer), sizer_(context.options.bulk_queue_delay) {}

  // See GraphService::add_edges. `edges` must be valid and not empty.
  void add_edges(EdgeType type, std::span<const BulkEdge> edges, kv::WriteDeadline deadline,
                 ResultCallback<uint64_t> on_done);

 private:
  struct Operation {
    EdgeType type{};
    std::vector<BulkEdge> edges;
    kv::WriteDeadline deadline;
    MonotonicTime pacing_end_time;  // Slices are large enough to finish by then.
    ResultCallback<uint64_t> on_done;
    size_t sent_count = 0;
    uint64_t created_count = 0;
    MonotonicTime slice_start_time;
    bool is_slice_paced = false;
  };

  size_t choose_slice_size(const Operation& operation) const;
  void send_slice(Operation& operation);
  void finish_slice(Operation& operation, const absl::StatusOr<uint64_t>& created_count);

  ReactorContext& context_;
  EdgeWriter& writer_;
  SliceSizer sizer_;
  ObjectPool<Operation> operations_;
};

}  // namespace hivegraph::graph
