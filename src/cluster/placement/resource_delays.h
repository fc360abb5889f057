// What a node measures about its own speed. See journal/slow-nodes.md.
#pragma once

#include <array>

#include "base/types.h"
#include "cluster/slowness.h"

namespace hivegraph::cluster {

// The means of one period.
struct ResourceDelays {
  Duration scheduling{};  // How late a reactor's timer expires.
  Duration log{};         // Until the appended records are durable.
  Duration reads{};       // Of a request that waits for the disk, less the reactor's lateness.
  Duration network{};     // The rise of the round trip to every probed peer.

  // The greatest ratio of a delay to its margin. Clients notice a value above 1.
  double compute_pressure() const;
};

// The work of the whole process, so background work counts as much as requests do.
struct ResourceLoads {
  double cpu_share = 0;  // Of the reactors' cores.
  double disk_bytes_per_second = 0;
};

struct ResourceUsage {
  ResourceDelays delays;
  ResourceLoads loads;
};

struct Resource {
  Slowness slowness;
  Duration ResourceDelays::* delay;
  // A smaller excess costs clients less than the cold caches of new leaders would.
  Duration margin;
  double ResourceLoads::* load;
  double min_load;  // A lower load explains no delay.
  // Queueing can multiply a delay by any factor, so a peer with much less load proves nothing. A
  // starved node gets less CPU time than its peers, not more.
  double max_load_ratio;
  // How long a node stays slow after the delay has ended.
  Duration min_hold_duration;
};

// A delay of one resource also appears in the measurements of those that follow it. A node without
// leaders hardly reads, so the end of that delay is little evidence of a recovery.
inline constexpr std::array<Resource, slow_resource_count> resources = {{
    {Slowness::Scheduling, &ResourceDelays::scheduling, 1500us, &ResourceLoads::cpu_share, 0.25,
     1.25, 10s},
    {Slowness::Log, &ResourceDelays::log, 20ms, &ResourceLoads::disk_bytes_per_second, 8e6, 2, 10s},
    {Slowness::Reads, &ResourceDelays::reads, 2ms, &ResourceLoads::disk_bytes_per_second, 8e6, 2,
     60s},
    {Slowness::Network, &ResourceDelays::network, 10ms, &ResourceLoads::cpu_share, 0.25, 2, 10s},
}};

inline double ResourceDelays::compute_pressure() const {
  double pressure = 0;
  for (const Resource& resource : resources) {
    pressure = std::max(pressure, 1.0 * (this->*resource.delay) / resource.margin);
  }
  return pressure;
}

}  // namespace hivegraph::cluster
