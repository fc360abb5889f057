#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "base/lifetime.h"
#include "graph/reactor_context.h"

namespace hivegraph::graph {

// The wall clock from which the leaders of one reactor take commit times.
//
// A shard's commit times never decrease, so a clock that was far ahead for a moment would falsify
// them until real time had caught up. This clock is therefore the local one only while that is
// close to the median of several nodes' clocks, and otherwise that median.
class CommitClock {
 public:
  // It asks no peer while `recording_replica_count`, which must outlive it, is zero.
  CommitClock(ReactorContext& context, const size_t& recording_replica_count);

  uint64_t get_time_ms();

 private:
  // Offsets are those of a wall clock from the local monotonic one.
  Duration get_offset(WallTime time) const;
  std::vector<NodeId> choose_peers() const;
  void query_peers();
  void update_median();

  ReactorContext& context_;
  const size_t& recording_replica_count_;
  std::optional<Duration> median_offset_;
  Duration queried_local_offset_{};  // When the last query began.
  std::vector<Duration> peer_offsets_;
  size_t pending_reply_count_ = 0;
  std::unique_ptr<Timer> timer_;
  Lifetime lifetime_;
};

}  // namespace hivegraph::graph
