// Divides an operation on many edges into consecutive slices, so that it yields to other requests.
#pragma once

#include "runtime/reactor.h"

namespace hivegraph::graph {

// Chooses how many edges a bulk operation has in flight, from the latency of earlier slices. As in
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

// The slices of one operation. Without interactive load on the reactor, one slice takes everything.
class SlicePacer {
 public:
  SlicePacer() = default;
  // Slices are large enough to finish in a quarter of the time until `deadline`.
  SlicePacer(Reactor& reactor, SliceSizer& sizer, MonotonicTime deadline);

  // Returns how many of the `remaining_count` edges to send now.
  size_t start_slice(size_t remaining_count);
  // Call it if the slice has succeeded.
  void finish_slice();

 private:
  Reactor* reactor_ = nullptr;
  SliceSizer* sizer_ = nullptr;
  MonotonicTime slice_start_time_;
  MonotonicTime pacing_end_time_;
  bool is_slice_paced_ = false;
};

}  // namespace hivegraph::graph
