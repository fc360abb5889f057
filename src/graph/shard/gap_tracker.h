#pragma once

#include <array>
#include <optional>

#include "base/lifetime.h"
#include "graph/reactor_context.h"

namespace hivegraph::graph {

// Finds the gaps of a leader: the empty sub-partitions that directly follow its own in each scan
// order. Its pages cover the gap too, so that a reader never visits it.
//
// Each shard of a gap has logged a seal, and revokes it here before it accepts a write. The
// revocation is a linearizable read and a leader starts without gaps, so no clock is involved.
// A tracker exists while its replica serves. See journal/hub-layout.md.
class GapTracker {
 public:
  explicit GapTracker(ReactorContext& context) : context_(context) {}

  // `gap_start` is the first position after this shard in `order`. Returns the first one after the
  // gap.
  Link get_gap_end(ScanOrder order, Link gap_start) const {
    return gaps_[static_cast<size_t>(order)].end.value_or(gap_start);
  }

  // Seals the sub-partitions after the gap in the background, until one refuses. Does nothing
  // within `gap_probe_interval` of the last refusal.
  void extend_gap(const ListId& list, ScanOrder order, Link gap_start);

  // Ends the gap at or before the sub-partition with the positions `revoked`. If that lies on the
  // other side of this shard, the whole gap goes.
  void truncate_gap(ScanOrder order, Link gap_start, const LinkRange& revoked);

 private:
  struct Gap {
    std::optional<Link> end;
    uint64_t revocation_count = 0;
    MonotonicTime next_probe_time;  // The maximum while a request is in flight.
  };

  Gap& get_gap(ScanOrder order) { return gaps_[static_cast<size_t>(order)]; }
  void request_seal(const ListId& list, ScanOrder order, Link gap_start);

  ReactorContext& context_;
  std::array<Gap, 2> gaps_;  // By scan order.
  Lifetime lifetime_;
};

}  // namespace hivegraph::graph
