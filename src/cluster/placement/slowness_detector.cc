#include "cluster/placement/slowness_detector.h"

#include <algorithm>
#include <vector>

namespace hivegraph::cluster {
namespace {

struct Resource {
  Slowness slowness;
  Duration ResourceDelays::* delay;
  // A smaller excess costs clients less than the cold caches of the new leaders would.
  Duration min_excess;
};

// A delay of one resource also appears in the measurements of those that follow it.
constexpr std::array<Resource, slow_resource_count> resources = {{
    {Slowness::Scheduling, &ResourceDelays::scheduling, 5ms},
    {Slowness::Log, &ResourceDelays::log, 20ms},
    {Slowness::Network, &ResourceDelays::network, 10ms},
}};
constexpr int min_delay_ratio = 3;

constexpr Duration min_hold_duration = 10s;
constexpr Duration max_hold_duration = 10min;

Slowness compare_delays(const ResourceDelays& local, const ResourceDelays& reference) {
  for (const auto& [slowness, delay, min_excess] : resources) {
    if (local.*delay > (min_delay_ratio * reference.*delay) + min_excess) return slowness;
  }
  return Slowness::None;
}

}  // namespace

void ResourceDelays::raise_to(const ResourceDelays& other) {
  for (const Resource& resource : resources) {
    this->*resource.delay = std::max(this->*resource.delay, other.*resource.delay);
  }
}

bool ResourceDelays::are_significant() const { return compare_delays(*this, {}) != Slowness::None; }

void SlownessDetector::add_period(const ResourceDelays& delays) {
  periods_.pop_front();
  periods_.push_back(delays);
}

ResourceDelays SlownessDetector::select_delays(size_t rank) const {
  ResourceDelays delays;
  std::vector<ResourceDelays> periods(periods_.begin(), periods_.end());
  const auto selected = periods.begin() + rank;
  for (const Resource& resource : resources) {
    std::ranges::nth_element(periods, selected, {}, resource.delay);
    delays.*resource.delay = (*selected).*resource.delay;
  }
  return delays;
}

Slowness SlownessDetector::update_slowness(std::span<const ResourceDelays> peer_delays,
                                           MonotonicTime now) {
  ResourceDelays reference;
  for (const ResourceDelays& delays : peer_delays) reference.raise_to(delays);
  const Slowness observed =
      peer_delays.empty() ? Slowness::None : compare_delays(get_persistent_delays(), reference);
  if (observed == Slowness::None) {
    if (now >= hold_end_time_) slowness_ = Slowness::None;
    return slowness_;
  }
  if (slowness_ == Slowness::None) {
    if (now > hold_end_time_ + max_hold_duration) hold_duration_ = {};
    hold_duration_ = std::clamp(2 * hold_duration_, min_hold_duration, max_hold_duration);
  }
  hold_end_time_ = now + hold_duration_;
  return slowness_ = std::min(slowness_, observed);
}

}  // namespace hivegraph::cluster
