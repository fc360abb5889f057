#pragma once

#include <algorithm>

#include "rpc/endpoint.h"

namespace hivegraph::kv {

// The time after which a write must not take effect: the earlier of a monotonic time and an uptime.
// Only the latter counts the time for which the machine was suspended.
class WriteDeadline {
 public:
  // NOLINTNEXTLINE(google-explicit-constructor): any deadline is also that of a write.
  WriteDeadline(MonotonicTime time = {}, rpc::Uptime uptime = rpc::Uptime::max())
      : time_(time), uptime_(uptime) {}

  // The result becomes earlier when cluster time jumps.
  MonotonicTime get_time(MonotonicTime now, const rpc::UptimeClock& clock) const {
    return now + std::min(time_ - now, uptime_ - clock.get_uptime());
  }

  ClusterTime get_expiry(MonotonicTime now, const rpc::Endpoint& endpoint) const {
    // Read before the uptime, so that a concurrent jump can only make the expiry earlier.
    const ClusterTime cluster_time = endpoint.get_cluster_time();
    return cluster_time + (get_time(now, endpoint) - now);
  }

 private:
  MonotonicTime time_;
  rpc::Uptime uptime_;
};

}  // namespace hivegraph::kv
