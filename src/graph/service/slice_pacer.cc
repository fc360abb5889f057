#include "graph/service/slice_pacer.h"

#include <algorithm>
#include <utility>

#include "graph/graph_service.h"
#include "runtime/core_scheduler.h"

namespace hivegraph::graph {
namespace {

constexpr Duration min_latency_window = 10s;

}  // namespace

void SliceSizer::record_latency(Duration latency, MonotonicTime now) {
  if (now >= window_end_time_) {
    window_end_time_ = now + min_latency_window;
    previous_min_latency_ = std::exchange(min_latency_, Duration::max());
  }
  min_latency_ = std::min(min_latency_, latency);
  if (latency - std::min(min_latency_, previous_min_latency_) > target_queue_delay_) {
    edge_count_ -= edge_count_ / 4;
  } else {
    // The constant term makes the sizes of competing reactors converge.
    edge_count_ += edge_count_ / 16 + min_edge_count / 2;
  }
  edge_count_ = std::clamp(edge_count_, min_edge_count, max_bulk_edge_count);
}

SlicePacer::SlicePacer(Reactor& reactor, SliceSizer& sizer, MonotonicTime deadline)
    : reactor_(&reactor),
      sizer_(&sizer),
      slice_start_time_(reactor.get_time()),
      pacing_end_time_(slice_start_time_ + (deadline - slice_start_time_) / 4) {}

size_t SlicePacer::start_slice(size_t remaining_count) {
  const MonotonicTime now = reactor_->get_time();
  const Duration previous_duration = now - std::exchange(slice_start_time_, now);
  is_slice_paced_ = reactor_->get_scheduler().has_interactive_load();
  if (!is_slice_paced_ || now >= pacing_end_time_) return remaining_count;
  const size_t required_count = remaining_count * previous_duration / (pacing_end_time_ - now);
  return std::min(remaining_count, std::max(sizer_->get_edge_count(), required_count));
}

void SlicePacer::finish_slice() {
  const MonotonicTime now = reactor_->get_time();
  if (is_slice_paced_) sizer_->record_latency(now - slice_start_time_, now);
}

}  // namespace hivegraph::graph
