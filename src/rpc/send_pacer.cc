#include "rpc/send_pacer.h"

#include <algorithm>
#include <utility>

namespace hivegraph::rpc {
namespace {

// An older estimate of the round trip says nothing about the present queues.
constexpr Duration max_sample_age = 100ms;
constexpr int max_queued_round_trips = 20;

// Wraps around every 72 minutes, which differences of two values tolerate.
uint32_t truncate_to_us(Duration duration) { return static_cast<uint32_t>(duration / 1us); }

}  // namespace

MonotonicTime SendPacer::get_next_send_time(Urgency urgency) const {
  const MonotonicTime time = refill_time_ - (burst_count - 1) * interval_;
  if (urgency == Urgency::Normal) return time;
  return std::min(time, last_send_time_ + interval_ / urgent_batches_per_interval);
}

void SendPacer::record_batch(MonotonicTime now, Duration min_round_trip_time,
                             Duration min_interval) {
  if (now > last_receive_time_ + max_sample_age) round_trip_time_ = {};
  const Duration unqueued_interval =
      std::min(std::max(min_round_trip_time, min_interval), max_unqueued_interval);
  // On a very short link, such as loopback, longer delays are those of the receiver's scheduler.
  const Duration queueing_delay = std::min(round_trip_time_ - min_round_trip_time,
                                           max_queued_round_trips * min_round_trip_time);
  interval_ = std::clamp(queueing_delay, unqueued_interval, max_interval);
  last_send_time_ = now;
  // Urgent batches leave no debt, which would postpone normal ones by more than an interval.
  refill_time_ = std::min(std::max(refill_time_, now) + interval_, now + burst_count * interval_);
}

Duration SendPacer::get_poll_interval() const {
  return std::clamp<Duration>(interval_ / 8, 200us, 500us);
}

LinkTimestamps SendPacer::create_timestamps(MonotonicTime now) {
  LinkTimestamps timestamps{.send_time_us = truncate_to_us(now.time_since_epoch())};
  if (const uint32_t time_us = std::exchange(received_time_us_, 0); time_us != 0) {
    timestamps.echo_time_us = time_us + truncate_to_us(now - last_receive_time_);
  }
  return timestamps;
}

void SendPacer::record_received_timestamps(MonotonicTime now, LinkTimestamps timestamps) {
  if (timestamps.send_time_us == 0) return;
  if (now > last_receive_time_ + max_sample_age) round_trip_time_ = {};
  received_time_us_ = timestamps.send_time_us;
  last_receive_time_ = now;
  if (timestamps.echo_time_us == 0) return;
  // The difference is negative if the peer's clock is faster than the local one.
  const auto sample_us =
      static_cast<int32_t>(truncate_to_us(now.time_since_epoch()) - timestamps.echo_time_us);
  const Duration sample = std::max(sample_us, 0) * 1us;
  if (sample < round_trip_time_) {
    round_trip_time_ -= (round_trip_time_ - sample) / 8;
  } else {
    round_trip_time_ += std::min(sample - round_trip_time_, round_trip_time_ + 1ms) / 16;
  }
}

}  // namespace hivegraph::rpc
