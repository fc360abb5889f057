#pragma once

#include <algorithm>
#include <optional>

#include "base/types.h"

namespace hivegraph::graph {

// Gives the batches of a reactor's leaders consecutive intervals while it has interactive requests.
// The scheduler's own accounting cannot, because it forgives all but a short debt.
class RowPacer {
 public:
  // A batch that would start later is refused, so that it can still end before its deadline.
  static constexpr Duration max_delay = 2s;

  struct Interval {
    MonotonicTime start_time;
    Duration duration;
  };

  // `cpu_share` is that of bulk work. `backlog` is that of the rewrites or of the checkpoints, at
  // which the store would delay every write if it reached 1.
  std::optional<Interval> reserve_interval(size_t size_bytes, double cpu_share, double backlog,
                                           MonotonicTime now) {
    const MonotonicTime start_time = std::max(end_time_, now);
    if (start_time > now + max_delay) return std::nullopt;
    const double share = cpu_share * std::max(1 - (backlog / max_backlog), 0.0);
    const auto duration = std::chrono::duration_cast<Duration>(
        cpu_time_per_byte * static_cast<double>(size_bytes) / std::max(share, min_cpu_share));
    end_time_ = start_time + duration;
    return Interval{start_time, std::min(duration, max_delay)};
  }

 private:
  // What a byte of rows costs a reactor that also follows other shards, without the rewrites.
  static constexpr Duration cpu_time_per_byte = 60ns;
  static constexpr double max_backlog = 0.8;
  static constexpr double min_cpu_share = 0.005;

  MonotonicTime end_time_ = MonotonicTime::min();
};

}  // namespace hivegraph::graph
