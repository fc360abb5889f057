#include "runtime/reactor_meter.h"

#include <algorithm>
#include <utility>

#include "runtime/thread_scheduling.h"

namespace hivegraph {
namespace {

// A shorter wait for events has found input that arrived during the previous iteration.
constexpr Duration min_sleep_duration = 10us;

}  // namespace

void ReactorMeter::start_iteration(MonotonicTime now, MonotonicTime timer_deadline) {
  switch_state(state_, now);
  // The input of this iteration arrived at some time in this interval.
  Interval unpolled{is_started() ? iteration_start_time_ : now, now};
  const Interval sleep = std::exchange(last_sleep_, {});
  if (is_started() && sleep.end_time - sleep.start_time >= min_sleep_duration) {
    record_if_stall({iteration_start_time_, sleep.start_time});
    unpolled.start_time = std::clamp(timer_deadline, sleep.start_time, sleep.end_time);
  }
  record_if_stall(unpolled);
  mean_input_time_ = now - (now - unpolled.start_time) / 2;
  iteration_start_time_ = now;
}

ReactorState ReactorMeter::switch_state(ReactorState state, MonotonicTime now) {
  if (is_started()) durations_[static_cast<size_t>(state_)] += now - state_start_time_;
  if (state_ == ReactorState::Idle) last_sleep_ = {state_start_time_, now};
  state_start_time_ = now;
  return std::exchange(state_, state);
}

void ReactorMeter::record_if_stall(Interval interval) {
  if (interval.end_time - interval.start_time < min_stall_duration) return;
  if (Interval& last = stalls_[(stall_count_ - 1) % stalls_.size()];
      last.end_time == interval.start_time) {
    last.end_time = interval.end_time;
    return;
  }
  stalls_[stall_count_++ % stalls_.size()] = interval;
}

Duration ReactorMeter::measure_stalls(MonotonicTime start_time, MonotonicTime now) const {
  if (!is_started()) return {};
  const auto measure_overlap = [&](const Interval& stall) {
    return std::max(std::min(stall.end_time, now) - std::max(stall.start_time, start_time), 0ns);
  };
  Duration total{};
  for (size_t age = 1; age <= stalls_.size(); ++age) {
    const Interval& stall = stalls_[(stall_count_ - age) % stalls_.size()];
    if (stall.end_time <= start_time) break;
    total += measure_overlap(stall);
  }
  if (now - iteration_start_time_ >= min_stall_duration) {
    total += measure_overlap({iteration_start_time_, now});
  }
  return total;
}

ReactorStateScope::ReactorStateScope(ReactorState state)
    : outer_state_(reactor_meter.switch_state(state, read_monotonic_clock())) {}

ReactorStateScope::~ReactorStateScope() {
  reactor_meter.switch_state(outer_state_, read_monotonic_clock());
}

}  // namespace hivegraph
