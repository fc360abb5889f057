// Decides, without I/O, whether the local node is too slow to lead. See journal/slow-nodes.md.
#pragma once

#include <deque>
#include <span>

#include "cluster/placement/resource_delays.h"

namespace hivegraph::cluster {

// The measurements of about one second.
struct MeasuredPeriod {
  ResourceUsage usage;
  // The part of the delays that the node's own use of its cores does not explain.
  ResourceDelays external_delays;
  double read_queue_depth = 0;      // The mean number of awaited reads.
  bool has_client_backlog = false;  // See ClientLoad.
};

// What a node tells the peers that compare themselves with it.
struct UsageSummary {
  // The second greatest values of the recent periods. If all nodes become slow together, these rise
  // before any node has been slow for long enough.
  ResourceUsage peak;
  ResourceDelays median_delays;
  ResourceDelays last_delays;
  // See ClientLoad.
  uint32_t client_cost = 0;
  bool has_client_backlog = false;
};

// A node becomes slow if, in most recent periods, most peers did comparable work with a fraction of
// its delay. It has recovered once its delay is close to theirs and a hold time has passed.
//
// While clients of the node or of a peer fall behind, waiting for more evidence would cost
// refusals. The last two periods then suffice, and the slowness is urgent.
class SlownessDetector {
 public:
  // `peers` are the current summaries of other nodes.
  void add_period(const MeasuredPeriod& period, std::span<const UsageSummary> peers,
                  MonotonicTime now);

  // Ends a first hold time, or any if `is_claim_urgent`, with the next period, unless the delay
  // persists.
  void shorten_hold(MonotonicTime now, bool is_claim_urgent = false);

  Slowness get_slowness() const {
    return slow_resource_ ? slow_resource_->slowness : Slowness::None;
  }
  // Whether the node is slow, and the last period still had the delay.
  bool is_delay_ongoing() const { return is_delay_ongoing_; }
  bool is_urgent() const { return is_urgent_; }
  const UsageSummary& get_summary() const { return summary_; }

 private:
  void update_summary();
  bool holds_in_most_periods(const auto& predicate) const;

  std::deque<MeasuredPeriod> periods_{7};
  UsageSummary summary_;
  const Resource* slow_resource_ = nullptr;
  bool is_delay_ongoing_ = false;
  bool is_urgent_ = false;
  // Doubles the hold time, because losing its leaders can be what makes a node fast again.
  int relapse_count_ = 0;
  MonotonicTime hold_end_time_ = MonotonicTime::min();
};

}  // namespace hivegraph::cluster
