#include "cluster/placement/slowness_detector.h"

#include <algorithm>
#include <vector>

namespace hivegraph::cluster {
namespace {

constexpr double min_slow_delay_ratio = 3;
constexpr double max_recovered_delay_ratio = 1.25;
constexpr Duration max_hold_duration = 10min;
constexpr int max_relapse_count = 6;
constexpr int urgent_period_count = 2;  // One stall, however long, ends in one period.

bool is_supermajority(size_t count, size_t total_count) {
  return count > 0 && 3 * count >= 2 * total_count;
}

// Under overload, all queueing gathers at the busiest node, however small its lead is. So a deep
// queue of reads is evidence only if the node completes clearly fewer than `peer` or than any SSD.
bool is_read_bottleneck(const MeasuredPeriod& period, const UsageSummary& peer) {
  constexpr double min_deep_queue_depth = 32;
  constexpr double min_throughput_ratio = 0.75;
  constexpr double min_ssd_bytes_per_second = 40e6;  // 2,500 reads a second.
  return period.read_queue_depth >= min_deep_queue_depth &&
         period.usage.loads.disk_bytes_per_second >
             std::max(min_throughput_ratio * peer.peak.loads.disk_bytes_per_second,
                      min_ssd_bytes_per_second);
}

bool is_slow_beside(const MeasuredPeriod& period, std::span<const UsageSummary> peers,
                    const Resource& resource) {
  const double load = std::max(period.usage.loads.*resource.load, resource.min_load);
  size_t comparable_count = 0;
  size_t faster_count = 0;
  for (const UsageSummary& peer : peers) {
    const double load_ratio =
        std::max(load / std::max(peer.peak.loads.*resource.load, resource.min_load), 1.0);
    if (load_ratio > resource.max_load_ratio) continue;
    ++comparable_count;
    if (resource.slowness == Slowness::Reads && is_read_bottleneck(period, peer)) continue;
    const auto expected_delay = peer.peak.delays.*resource.delay * load_ratio * load_ratio;
    faster_count += period.external_delays.*resource.delay >
                    min_slow_delay_ratio * expected_delay + resource.margin;
  }
  return 2 * comparable_count >= peers.size() && is_supermajority(faster_count, comparable_count);
}

// Loads do not matter here: a node that has lost its leaders has the least.
bool is_delayed_beside(const MeasuredPeriod& period, std::span<const UsageSummary> peers,
                       const Resource& resource) {
  const auto is_faster = [&](const UsageSummary& peer) {
    return period.external_delays.*resource.delay >
           max_recovered_delay_ratio * peer.median_delays.*resource.delay + resource.margin / 2;
  };
  return is_supermajority(std::ranges::count_if(peers, is_faster), peers.size());
}

// Two periods leave the peaks of peers that have slowed at the same time no time to rise.
std::vector<UsageSummary> include_last_periods(std::span<const UsageSummary> peers) {
  std::vector<UsageSummary> summaries(peers.begin(), peers.end());
  for (UsageSummary& peer : summaries) {
    for (const Resource& resource : resources) {
      Duration& peak = peer.peak.delays.*resource.delay;
      peak = std::max(peak, peer.last_delays.*resource.delay);
    }
  }
  return summaries;
}

}  // namespace

bool SlownessDetector::holds_in_most_periods(const auto& predicate) const {
  return 2 * std::ranges::count_if(periods_, predicate) > std::ssize(periods_);
}

void SlownessDetector::add_period(const MeasuredPeriod& period, std::span<const UsageSummary> peers,
                                  MonotonicTime now) {
  periods_.pop_front();
  periods_.push_back(period);
  update_summary();

  const auto is_delayed = [&](const MeasuredPeriod& recent) {
    return slow_resource_ && is_delayed_beside(recent, peers, *slow_resource_);
  };
  const bool is_still_delayed = holds_in_most_periods(is_delayed);
  const bool has_backlog =
      period.has_client_backlog || std::ranges::any_of(peers, &UsageSummary::has_client_backlog);
  const std::vector<UsageSummary> current_peers = include_last_periods(peers);
  const auto is_urgent = [&](const Resource& candidate) {
    return has_backlog && std::all_of(periods_.end() - urgent_period_count, periods_.end(),
                                      [&](const auto& recent) {
                                        return is_slow_beside(recent, current_peers, candidate);
                                      });
  };
  is_urgent_ = std::ranges::any_of(resources, is_urgent);
  const auto* resource = std::ranges::find_if(resources, [&](const Resource& candidate) {
    return (is_still_delayed && &candidate == slow_resource_) || is_urgent(candidate) ||
           holds_in_most_periods([&](const MeasuredPeriod& recent) {
             return is_slow_beside(recent, peers, candidate);
           });
  });
  if (resource != resources.end()) {
    if (!slow_resource_) {
      const bool is_relapse = now < hold_end_time_ + max_hold_duration;
      relapse_count_ = is_relapse ? std::min(relapse_count_ + 1, max_relapse_count) : 0;
    }
    slow_resource_ = resource;
    const Duration hold_duration = resource->min_hold_duration * (1 << relapse_count_);
    hold_end_time_ = now + std::min(hold_duration, max_hold_duration);
  } else if (now >= hold_end_time_) {
    slow_resource_ = nullptr;
  }
  is_delay_ongoing_ = is_delayed(period);
}

void SlownessDetector::shorten_hold(MonotonicTime now, bool is_claim_urgent) {
  if (relapse_count_ == 0 || is_claim_urgent) hold_end_time_ = std::min(hold_end_time_, now);
}

void SlownessDetector::update_summary() {
  summary_.last_delays = periods_.back().usage.delays;
  const auto sort_values = [this](const auto& get_value) {
    std::vector<decltype(get_value(ResourceUsage{}))> values;
    values.reserve(periods_.size());
    for (const MeasuredPeriod& period : periods_) values.push_back(get_value(period.usage));
    std::ranges::sort(values, std::greater());
    return values;
  };
  for (const Resource& resource : resources) {
    const auto delays =
        sort_values([&](const auto& usage) { return usage.delays.*resource.delay; });
    const auto loads = sort_values([&](const auto& usage) { return usage.loads.*resource.load; });
    summary_.peak.delays.*resource.delay = delays[1];
    summary_.peak.loads.*resource.load = loads[1];
    summary_.median_delays.*resource.delay = delays[delays.size() / 2];
  }
}

}  // namespace hivegraph::cluster
