#include "graph/rate_meter.h"

#include <algorithm>
#include <tuple>

namespace hivegraph::graph {
namespace {

constexpr Duration window_duration = 400ms;
constexpr double window_seconds = std::chrono::duration<double>(window_duration).count();
constexpr ptrdiff_t max_busiest_list_count = 64;
constexpr uint64_t min_early_event_count = 512;  // Keeps `rates_` small.

}  // namespace

void RateMeter::add_events(const ListId& list, uint64_t event_count, MonotonicTime now) {
  advance_window(now);
  const uint64_t count = event_counts_[list] += event_count;
  if (count < min_early_event_count) return;
  double& rate = rates_[list];
  rate = std::max(rate, static_cast<double>(count) / window_seconds);
  max_rate_ = std::max(max_rate_, rate);
}

void RateMeter::advance_window(MonotonicTime now) {
  if (now - window_start_ < window_duration) return;
  const double seconds = std::chrono::duration<double>(now - window_start_).count();
  window_start_ = now;
  busiest_.clear();
  for (const auto& [list, count] : event_counts_) {
    busiest_.push_back({list, static_cast<double>(count) / seconds});
  }
  event_counts_.clear();

  const auto end = busiest_.begin() + std::min(std::ssize(busiest_), max_busiest_list_count);
  std::partial_sort(busiest_.begin(), end, busiest_.end(), [](const auto& left, const auto& right) {
    return std::tie(left.reads_per_second, left.list) >
           std::tie(right.reads_per_second, right.list);
  });
  busiest_.erase(end, busiest_.end());
  max_rate_ = busiest_.empty() ? 0 : busiest_.front().reads_per_second;
  rates_.clear();
  for (const HotList& entry : busiest_) rates_[entry.list] = entry.reads_per_second;
}

double RateMeter::get_rate(const ListId& list) const {
  const auto entry = rates_.find(list);
  return entry == rates_.end() ? 0 : entry->second;
}

}  // namespace hivegraph::graph
