#pragma once

#include "runtime/network.h"
#include "runtime/reactor_meter.h"

namespace hivegraph::trace {

// Estimates how long the input of a connection's last read has waited in the kernel. It arrived
// between two polls, and usually their midpoint is close enough. After a long gap, the kernel
// reports when the last byte arrived, and the earlier bytes are assumed to have arrived evenly.
class SocketWait {
 public:
  // The read was postponed for up to `max_delay` after the previous one.
  void record_read(const Stream& stream, size_t size_bytes, MonotonicTime now,
                   Duration max_delay = {}) {
    const MonotonicTime previous_time = std::exchange(read_time_, now);
    const Duration delay = std::min(now - previous_time, max_delay);
    size_bytes_ = size_bytes;
    last_byte_wait_ = first_byte_wait_ =
        std::max(reactor_meter.estimate_input_wait(now), delay / 2);
    // The poll that ends a stall can precede it, and so miss the input that arrived during it.
    if (now < next_measurement_time_ ||
        (last_byte_wait_ < min_measured_wait &&
         (now - previous_time < 2 * min_measured_wait ||
          reactor_meter.measure_stalls(std::max(previous_time, now - max_missed_input_delay),
                                       now) == 0ns))) [[likely]] {
      return;
    }
    next_measurement_time_ = now + min_measurement_interval;
    last_byte_wait_ = stream.get_receive_idle_time();
    first_byte_wait_ = std::max(2 * first_byte_wait_, last_byte_wait_);
  }

  // For a command that was read at `read_time`, and that `later_bytes` of input follow. Returns
  // zero if it is from an earlier read.
  Duration estimate_wait(MonotonicTime read_time, size_t later_bytes) const {
    if (read_time != read_time_) return {};
    if (first_byte_wait_ == last_byte_wait_) [[likely]]
      return last_byte_wait_;
    return last_byte_wait_ +
           (first_byte_wait_ - last_byte_wait_) / size_bytes_ * std::min(later_bytes, size_bytes_);
  }

 private:
  // These keep the system call off the path of a reactor whose iterations are all long.
  static constexpr Duration min_measured_wait = 10ms;
  static constexpr Duration min_measurement_interval = 250ms;
  static constexpr Duration max_missed_input_delay = 10ms;

  MonotonicTime read_time_;
  MonotonicTime next_measurement_time_;
  Duration first_byte_wait_{};
  Duration last_byte_wait_{};
  size_t size_bytes_ = 0;
};

}  // namespace hivegraph::trace
