// Attributes the time that requests of one connection wait for each other.
#pragma once

#include "trace/trace.h"

namespace hivegraph::trace {

// The recent request of a connection that has most probably delayed its later ones.
class Blocker {
 public:
  // Call it with the trace of each request that has its result.
  void record_request(const Trace& trace) {
    if (trace.get_longest_wait().duration_us < min_blocking_wait_us) return;
    const uint32_t age_us = trace.get_end_time().get_us_since(end_time_);
    if (trace.get_longest_wait().duration_us + age_us < wait_.duration_us) return;
    wait_ = trace.get_longest_wait();
    end_time_ = trace.get_end_time();
  }

  // Extends `trace` to `now` with a wait for earlier requests. One of them passes on its cause,
  // unless the wait was for many fast ones.
  void end_stage(Trace& trace, Stage stage, MonotonicTime now) const {
    const uint32_t duration_us = Timestamp(now).get_us_since(trace.get_end_time());
    if (duration_us == 0) return;
    if (Timestamp(now).get_us_since(end_time_) < duration_us &&
        wait_.duration_us >= std::min(duration_us / 4, min_slow_wait_us)) {
      return trace.end_dependent_stage(stage, Timestamp(now), wait_);
    }
    trace.end_stage(stage, now);
  }

 private:
  static constexpr uint32_t min_blocking_wait_us = 2ms / 1us;
  static constexpr uint32_t min_slow_wait_us = 10ms / 1us;

  Wait wait_;
  Timestamp end_time_;
};

// Follows the replies of one connection that leave together, in their order.
class ReplyBatch {
 public:
  // Call it for every request of the batch, with a trace that ends at the request's result.
  void add_request(const Trace& trace) {
    if (!is_empty_ && trace.get_end_time().get_us_since(ready_time_) == 0) return;
    is_empty_ = false;
    ready_time_ = trace.get_end_time();
    cause_ = trace.get_longest_wait();
  }

  // Extends the trace that was added last to `now`, when its reply leaves.
  void finish_trace(Trace& trace, MonotonicTime now) const {
    trace.end_dependent_stage(Stage::EarlierReplies, ready_time_, cause_);
    trace.end_stage(Stage::Send, now);
  }

 private:
  bool is_empty_ = true;
  Timestamp ready_time_;  // When the last of the results so far arrived.
  Wait cause_;            // The longest wait of that request.
};

}  // namespace hivegraph::trace
