// Accounts for the time of a reactor's thread.
#pragma once

#include <array>
#include <string_view>

#include "base/types.h"

namespace hivegraph {

// The values index `reactor_state_names`.
enum class ReactorState : uint8_t {
  Computing,
  Sending,     // Writing to sockets.
  Disk,        // Submitting file reads.
  Background,  // Steps of a WorkClass.
  Idle,
};

inline constexpr auto reactor_state_names =
    std::to_array<std::string_view>({"computing", "sending", "disk", "background", "idle"});

// Divides elapsed time among the states, and remembers recent stalls: intervals in which the
// reactor did not poll its sockets, because an iteration was long or the thread did not run.
class ReactorMeter {
 public:
  using StateDurations = std::array<Duration, reactor_state_names.size()>;

  static constexpr Duration min_stall_duration = 5ms;

  // Call it after each poll. A stall during a sleep shows only as a delay of `timer_deadline`, the
  // earliest deadline of the reactor's timers.
  void start_iteration(MonotonicTime now, MonotonicTime timer_deadline);
  // Returns the previous state.
  ReactorState switch_state(ReactorState state, MonotonicTime now);

  // Up to the last call of the two functions above.
  const StateDurations& get_durations() const { return durations_; }
  // Returns the part of the interval from `start_time` to `now` that lies within stalls.
  Duration measure_stalls(MonotonicTime start_time, MonotonicTime now) const;
  // Estimates how long input that is read at `now` has waited in its socket.
  Duration estimate_input_wait(MonotonicTime now) const {
    return is_started() ? now - mean_input_time_ : Duration{};
  }

 private:
  struct Interval {
    MonotonicTime start_time;
    MonotonicTime end_time;
  };

  bool is_started() const { return iteration_start_time_ != MonotonicTime{}; }
  void record_if_stall(Interval interval);

  ReactorState state_ = ReactorState::Computing;
  MonotonicTime state_start_time_;
  MonotonicTime iteration_start_time_;
  MonotonicTime mean_input_time_;  // Of the input that the last poll found.
  Interval last_sleep_;
  StateDurations durations_{};
  size_t stall_count_ = 0;
  std::array<Interval, 16> stalls_{};  // A ring buffer of disjoint intervals.
};

// That of the calling thread. A simulated reactor never starts it, and so reports no stall.
inline constinit thread_local ReactorMeter reactor_meter;

// Sets the state of `reactor_meter` for its lifetime.
class ReactorStateScope {
 public:
  explicit ReactorStateScope(ReactorState state);
  ReactorStateScope(const ReactorStateScope&) = delete;
  ~ReactorStateScope();

 private:
  const ReactorState outer_state_;
};

}  // namespace hivegraph
