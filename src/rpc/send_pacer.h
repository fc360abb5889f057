#pragma once

#include <algorithm>

#include "base/types.h"

namespace hivegraph::rpc {

// Limits the rate at which one reactor sends batches. A reactor with spare time would otherwise
// send ever smaller ones, until they queue in a network that is slower per packet than it is.
//
// A batch costs a share of its link's round trip, so the interval between flushes grows with the
// number of busy links and is negligible on a fast network. See journal/scaling.md.
class SendPacer {
 public:
  static constexpr Duration max_batch_cost = 1ms;
  // Bounds both the wait of a batch and the burst that follows an idle period.
  static constexpr Duration max_delay = 16ms;
  // While batches wait, the reactor handles its events at this interval and not as they arrive.
  static constexpr Duration max_poll_interval = 1ms;

  MonotonicTime get_next_send_time() const { return next_send_time_; }

  void record_batch(MonotonicTime now, Duration round_trip_time) {
    const Duration cost = std::min(round_trip_time * 2 / 3, max_batch_cost);
    next_send_time_ = std::min(std::max(next_send_time_, now - max_delay) + cost, now + max_delay);
  }

 private:
  MonotonicTime next_send_time_ = MonotonicTime::min();
};

}  // namespace hivegraph::rpc
