#include "cluster/placement/leader_intake.h"

#include <algorithm>

namespace hivegraph::cluster {
namespace {

// A transfer pauses its shard for about 8 ms. Replies are ordered, so consecutive pauses add up.
// The interval is shorter in proportion for a shard below this request rate.
constexpr Duration busy_leader_interval = 100ms;
constexpr double min_busy_requests_per_second = 1000;
constexpr Duration max_delay = 250ms;

constexpr Duration ramp_duration = 10s;
constexpr double min_ramped_requests_per_second = 10'000;
constexpr double max_pending_fraction = 0.25;
// A shard with a smaller load fraction makes no node slower.
constexpr double min_noticeable_fraction = 0.001;
// A node that stays slower than its peers, but is not slow, still gets its leaders eventually.
constexpr Duration max_pause_duration = 3s;

}  // namespace

double LeaderOffer::compute_load_fraction() const {
  return requests_per_second / std::max(source_requests_per_second, min_ramped_requests_per_second);
}

absl::StatusOr<Duration> LeaderIntake::schedule_transfer(const LeaderOffer& offer, double pressure,
                                                         double pending_fraction,
                                                         MonotonicTime now) {
  const double fraction = offer.compute_load_fraction();
  const bool is_noticeable = fraction >= min_noticeable_fraction;
  const bool is_slower = is_noticeable && pressure > std::max(offer.source_pressure, 1.0);
  if (is_slower && (offer.is_evacuation || now < last_transfer_time_ + max_pause_duration)) {
    return absl::ResourceExhaustedError("the node is slower than the shard's leader");
  }
  const Duration delay = std::max(next_transfer_time_, now) - now;
  const bool is_ramped = is_noticeable && !offer.is_evacuation;
  if (delay > max_delay || (is_ramped && pending_fraction >= max_pending_fraction)) {
    return absl::ResourceExhaustedError("the node is taking other leaders");
  }
  auto interval = busy_leader_interval *
                  std::min(1.0, offer.requests_per_second / min_busy_requests_per_second);
  if (is_ramped)
    interval = std::max(interval, ramp_duration * std::min(fraction, max_pending_fraction));
  if (is_noticeable) last_transfer_time_ = now + delay;
  next_transfer_time_ = now + delay + duration_cast<Duration>(interval);
  return delay;
}

}  // namespace hivegraph::cluster
