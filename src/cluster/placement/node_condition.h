#pragma once

namespace hivegraph::cluster {

// The conclusions of the SlownessMonitor that placement acts on.
struct NodeCondition {
  double pressure = 0;  // Of the last second; see ResourceDelays::compute_pressure().
  // The part of its requests that a slow node keeps leading.
  double leader_share = 1;
};

}  // namespace hivegraph::cluster
