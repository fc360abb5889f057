// Sums over the last 10 to 20 seconds.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <vector>

#include "base/types.h"

namespace hivegraph::trace {

// Covers the current window of the clock and the previous one.
class RecentSum {
 public:
  static constexpr Duration window_duration = 10s;

  // The time that all sums cover, unless their process is younger.
  static Duration get_covered_duration(MonotonicTime now) {
    return window_duration + (now.time_since_epoch() % window_duration);
  }

  void add_value(uint64_t value, MonotonicTime now) {
    if (const int64_t index = get_window_index(now); index != window_index_) [[unlikely]] {
      previous_ = index == window_index_ + 1 ? current_ : 0;
      current_ = 0;
      window_index_ = index;
    }
    current_ += value;
  }

  uint64_t get_sum(MonotonicTime now) const {
    const int64_t age = get_window_index(now) - window_index_;
    return (age <= 1 ? current_ : 0) + (age == 0 ? previous_ : 0);
  }

 private:
  static int64_t get_window_index(MonotonicTime now) {
    return now.time_since_epoch() / window_duration;
  }

  int64_t window_index_ = 0;
  uint64_t current_ = 0;
  uint64_t previous_ = 0;
};

// A bounded map that keeps the entries with the greatest member `RecentSum weight`. A full table
// drops its lighter half.
template <typename Key, typename Entry>
class RecentTable {
 public:
  static constexpr size_t max_entry_count = 256;

  Entry& get_entry(const Key& key, MonotonicTime now) {
    if (entries_.size() == max_entry_count && !entries_.contains(key)) drop_lighter_half(now);
    return entries_[key];
  }

  // Calls visit(key, entry) for the entries that have a recent weight, in no particular order.
  void visit_entries(MonotonicTime now, const auto& visit) const {
    for (const auto& [key, entry] : entries_) {
      if (entry.weight.get_sum(now) != 0) visit(key, entry);
    }
  }

 private:
  void drop_lighter_half(MonotonicTime now) {
    std::vector<uint64_t> weights;
    weights.reserve(entries_.size());
    for (const auto& [key, entry] : entries_) weights.push_back(entry.weight.get_sum(now));
    const auto median = weights.begin() + (weights.size() / 2);
    std::ranges::nth_element(weights, median);
    // Of the entries that equal the median, only as many go as complete the half.
    size_t equal_count = std::count(weights.begin(), median, *median);
    absl::erase_if(entries_, [&](const auto& element) {
      const uint64_t weight = element.second.weight.get_sum(now);
      if (weight != *median || equal_count == 0) return weight < *median;
      --equal_count;
      return true;
    });
  }

  absl::flat_hash_map<Key, Entry> entries_;
};

}  // namespace hivegraph::trace
