#pragma once

#include <algorithm>
#include <cstddef>

#include "base/types.h"

namespace hivegraph::server {

// Spaces the reads of a connection whose client sends commands without awaiting earlier replies.
//
// A busy reactor would read such a socket in every iteration, for one or two commands, and each
// read costs as much as a command. That lengthens all of the dozen iterations that a write waits
// for. A postponed read delays a command once, and its reply would mostly have waited for the
// earlier ones anyway. The pacer affects only speed. See journal/client-read-pacing.md.
class ReadPacer {
 public:
  // `latency` is that of the oldest of the replies that have just become ready.
  void record_replies(Duration latency) {
    mean_latency_ +=
        (std::min(latency, max_interval * latency_to_interval_ratio) - mean_latency_) / 4;
  }

  // A read has returned `size_bytes`, while `pending_count` earlier requests awaited their replies.
  void record_read(size_t size_bytes, size_t pending_count) {
    const Duration interval = mean_latency_ / latency_to_interval_ratio;
    const bool is_paced =
        pending_count != 0 && size_bytes < max_paced_read_bytes && interval >= min_interval;
    interval_ = is_paced ? interval : Duration{};
  }

  // The longest delay of the next read. Zero if it should not be postponed.
  Duration get_interval() const { return interval_; }

 private:
  static constexpr int latency_to_interval_ratio = 4;
  // A shorter interval saves less than its timer costs.
  static constexpr Duration min_interval = 200us;
  static constexpr Duration max_interval = 2ms;
  // A larger read costs little for each of its commands.
  static constexpr size_t max_paced_read_bytes = 2 * kibibyte;

  Duration mean_latency_{};
  Duration interval_{};
};

}  // namespace hivegraph::server
