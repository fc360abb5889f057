#pragma once

#include "base/types.h"

namespace hivegraph::rpc {

class UptimeClock;
using Uptime = std::chrono::time_point<UptimeClock, Duration>;

// Measures the cluster time that has passed since this node started. Unlike monotonic time, that
// includes a suspension of the machine, once a peer has shown it. Unlike cluster time, it does not
// jump when a starting node first learns the time of its cluster.
class UptimeClock {
 public:
  virtual ~UptimeClock() = default;

  virtual Uptime get_uptime() const = 0;
};

}  // namespace hivegraph::rpc
