#include "graph/rate_meter.h"

#include <algorithm>
#include <tuple>

namespace hivegraph::graph {
namespace {

constexpr Duration window_duration = 400ms;
constexpr double window_seconds = std::chrono::duration<double>(window_duration).count();
constexpr size_t max_busiest_list_count = 64;
constexpr uint64_t min_early_event_count = 512;  // Keeps `rates_` small.
constexpr int mean_window_count = 10;
constexpr Duration mean_duration = mean_window_count * window_duration;

void retain_busiest_lists(std::vector<HotList>& lists, size_t max_count) {
  const auto end = lists.begin() + static_cast<ptrdiff_t>(std::min(lists.size(), max_count));
  std::partial_sort(lists.begin(), end, lists.end(), [](const auto& left, const auto& right) {
    return std::tie(left.reads_per_second, left.list) >
           std::tie(right.reads_per_second, right.list);
  });
  lists.erase(end, lists.end());
}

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
  const MonotonicTime start_time = std::exchange(window_start_, now);
  busiest_.clear();
  for (const auto& [list, count] : event_counts_) {
    busiest_.push_back({list, static_cast<double>(count) / seconds});
  }
  event_counts_.clear();

  retain_busiest_lists(busiest_, max_busiest_list_count);
  recent_windows_.push_back({start_time, seconds, busiest_});
  std::erase_if(recent_windows_,
                [&](const Window& window) { return now - window.start_time > mean_duration; });
  max_rate_ = busiest_.empty() ? 0 : busiest_.front().reads_per_second;
  rates_.clear();
  for (const HotList& entry : busiest_) rates_[entry.list] = entry.reads_per_second;
}

std::vector<HotList> RateMeter::estimate_busiest_lists(size_t max_list_count) const {
  absl::flat_hash_map<ListId, double> counts;
  double seconds = 0;
  for (const Window& window : recent_windows_) {
    seconds += window.duration_seconds;
    for (const HotList& entry : window.busiest_lists) {
      counts[entry.list] += entry.reads_per_second * window.duration_seconds;
    }
  }
  // The windows cover less only if an idle period precedes them.
  seconds = std::max(seconds, (mean_window_count - 1) * window_seconds);
  std::vector<HotList> lists;
  for (const auto& [list, count] : counts) {
    const double rate = get_rate(list);
    lists.push_back(
        {list, rate * window_seconds >= min_early_event_count ? rate : count / seconds});
  }
  retain_busiest_lists(lists, max_list_count);
  return lists;
}

double RateMeter::get_rate(const ListId& list) const {
  const auto entry = rates_.find(list);
  return entry == rates_.end() ? 0 : entry->second;
}

}  // namespace hivegraph::graph
