#pragma once

#include <cstdint>

#include "base/types.h"
#include "rpc/frame.h"

namespace hivegraph::rpc {

enum class Urgency : uint8_t { Normal, Urgent };

// Limits the rate of the batches on one link. A reactor with spare time would otherwise send ever
// smaller ones, until they queue in a network that is slower per packet than it is.
//
// The interval between batches is the longer of the link's minimum round trip, up to 1 ms, and its
// persistent queueing delay. Either way a batch waits for a fraction of the time that it would
// spend in transit. The pacer affects only speed. See journal/link-pacing.md.
class SendPacer {
 public:
  // A link that sends less than once per interval is not delayed, even in bursts of this size.
  static constexpr int burst_count = 3;
  static constexpr int urgent_batches_per_interval = 4;
  static constexpr Duration max_unqueued_interval = 1ms;
  static constexpr Duration max_interval = 16ms;

  MonotonicTime get_next_send_time(Urgency urgency) const;
  void record_batch(MonotonicTime now, Duration min_round_trip_time, Duration min_interval = {});
  // While a batch waits, the reactor should handle its events in groups at this interval. A wake-up
  // for each one would cost more CPU time than the event, and give no shorter latency.
  Duration get_poll_interval() const;

  // Returns the timestamps of a frame that is sent at `now`.
  LinkTimestamps create_timestamps(MonotonicTime now);
  // `now` is when the frame reached the socket.
  void record_received_timestamps(MonotonicTime now, LinkTimestamps timestamps);

 private:
  Duration interval_{};
  MonotonicTime last_send_time_;
  MonotonicTime refill_time_;  // When the link may send a whole burst again.

  // Falls faster than it rises, and limits the effect of one sample, so it ignores a single stall.
  Duration round_trip_time_{};
  MonotonicTime last_receive_time_;
  uint32_t received_time_us_ = 0;  // Of the peer's last frame. Zero once it has been echoed.
};

// The longest of the minimum round trips of a reactor's recently used links.
class LongestRoundTrip {
 public:
  // Returns the longest one, including this sample.
  Duration add_sample(MonotonicTime now, Duration round_trip_time) {
    if (round_trip_time >= round_trip_time_ || now > expiry_) {
      round_trip_time_ = round_trip_time;
      expiry_ = now + 100ms;
    }
    return round_trip_time_;
  }

 private:
  Duration round_trip_time_{};
  MonotonicTime expiry_;
};

}  // namespace hivegraph::rpc
