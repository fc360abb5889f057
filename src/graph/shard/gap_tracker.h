#pragma once

#include <optional>

#include "base/lifetime.h"
#include "graph/reactor_context.h"

namespace hivegraph::graph {

// Finds the gap of a leader: the empty sub-partitions that directly follow its own. Its pages cover
// the gap too, so that a reader never visits it.
//
// Each shard of the gap has logged a seal, and revokes it here before it accepts a write. The
// revocation is a linearizable read and a leader starts without a gap, so no clock is involved.
// A tracker exists while its replica serves. See journal/hub-layout.md.
class GapTracker {
 public:
  explicit GapTracker(ReactorContext& context) : context_(context) {}

  // Returns the start of the sub-partition after the gap, which begins at `gap_start`.
  Link get_gap_end(Link gap_start) const { return gap_end_.value_or(gap_start); }

  // Seals the sub-partitions after the gap in the background, until one refuses. Does nothing
  // within `gap_probe_interval` of the last refusal.
  void extend_gap(const ListId& list, Link gap_start);

  // Ends the gap at or before the sub-partition that starts at `revoked_start`.
  void truncate_gap(Link gap_start, Link revoked_start);

 private:
  void request_seal(const ListId& list, Link gap_start);

  ReactorContext& context_;
  std::optional<Link> gap_end_;
  uint64_t revocation_count_ = 0;
  MonotonicTime next_probe_time_;  // The maximum while a request is in flight.
  Lifetime lifetime_;
};

}  // namespace hivegraph::graph
