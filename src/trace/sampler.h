#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

namespace hivegraph::trace {

// Draws events in proportion to their size. The period follows the load, so sampling takes a
// constant share of the CPU, and at a low rate it draws every event.
class Sampler {
 public:
  // Returns the total size that the event stands for, or zero if it is not drawn.
  uint32_t add_event(uint32_t size) {
    tick_size_ += size;
    if (size >= period_) return size;
    // Independent draws stay unbiased when the period changes, and with periodic traffic.
    random_ = (random_ * multiplier) + 1;
    return ((random_ >> 32) * period_ >> 32) < size ? period_ : 0;
  }

  // Call it at regular intervals.
  void adjust_period() {
    period_ = std::clamp<uint64_t>(std::exchange(tick_size_, 0) / samples_per_tick, 1, max_period);
  }

 private:
  static constexpr uint64_t samples_per_tick = 4;
  static constexpr uint64_t max_period = 256;
  static constexpr uint64_t multiplier =
      6364136223846793005;  // Of a linear congruential generator.

  uint32_t period_ = 1;
  uint64_t tick_size_ = 0;
  uint64_t random_ = 0;
};

}  // namespace hivegraph::trace
