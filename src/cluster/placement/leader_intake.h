#pragma once

#include "base/status.h"
#include "base/types.h"

namespace hivegraph::cluster {

// What the target of a leader transfer learns about it.
struct LeaderOffer {
  double requests_per_second = 0;
  double source_requests_per_second = 0;  // Of all shards that the source leads.
  double source_pressure = 0;             // See NodeCondition.
  bool is_evacuation = false;             // The source is slow.

  // The shard's part of the source's requests, or less if the source is nearly idle.
  double compute_load_fraction() const;
};

// Decides, without I/O, when a node takes its next leader. A cold leader makes its node slower for
// a while, so a node takes a peer's worth of requests over about 10 s, and pauses while that makes
// it slower than the source.
class LeaderIntake {
 public:
  // Returns the delay before the transfer may start, or ResourceExhausted. `pressure` is the local
  // node's, and `pending_fraction` the sum of the load fractions of its unfinished transfers.
  absl::StatusOr<Duration> schedule_transfer(const LeaderOffer& offer, double pressure,
                                             double pending_fraction, MonotonicTime now);

 private:
  MonotonicTime next_transfer_time_;
  MonotonicTime last_transfer_time_;
};

}  // namespace hivegraph::cluster
