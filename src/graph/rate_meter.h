#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <vector>

#include "graph/graph_service.h"

namespace hivegraph::graph {

// Returns the number of events until the next sample, which is `period` on average. Random
// intervals keep a periodic workload from hiding a list.
inline uint64_t compute_sampling_interval(uint64_t period, uint64_t random_number) {
  return 1 + (random_number % (2 * period - 1));
}

// Measures the event rates of the busiest lists, over consecutive windows of 400 ms.
class RateMeter {
 public:
  void add_events(const ListId& list, uint64_t event_count, MonotonicTime now);

  // Ends the current window if it is due. add_events() does so too.
  void advance_window(MonotonicTime now);

  // These describe the last complete window. A list that is not among the busiest has rate zero.
  // The first two also rise as soon as the current window is certain to have a higher rate.
  double get_rate(const ListId& list) const;
  double get_max_rate() const { return max_rate_; }
  const std::vector<HotList>& get_busiest_lists() const { return busiest_; }
  // The same for an operator. One window has too few samples of a low rate, so this reports its
  // mean over the last 4 s.
  std::vector<HotList> estimate_busiest_lists(size_t max_list_count) const;

 private:
  struct Window {
    MonotonicTime start_time;
    double duration_seconds = 0;
    std::vector<HotList> busiest_lists;
  };

  MonotonicTime window_start_;
  absl::flat_hash_map<ListId, uint64_t> event_counts_;
  std::vector<HotList> busiest_;  // By descending rate.
  absl::flat_hash_map<ListId, double> rates_;
  double max_rate_ = 0;
  std::deque<Window> recent_windows_;
};

}  // namespace hivegraph::graph
