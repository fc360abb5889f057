#pragma once

#include <atomic>
#include <vector>

#include "cluster/catch_up_state.h"
#include "runtime/task.h"
#include "server/services.h"

namespace hivegraph::server {

// Decides whether a load balancer may use this node, and a rollout may stop the next one. It works
// only on request, and belongs to the reactor of `services`. See journal/rolling-restarts.md.
class ReadinessProbe {
 public:
  explicit ReadinessProbe(Services& services) : services_(services) {}

  // Returns Unavailable, with the reason, unless the node is ready. Calls share recent results.
  Task<absl::Status> check_readiness();

  // Fails every later check. Returns whether it was called before. Thread-safe.
  bool test_and_set_draining() { return is_draining_.exchange(true); }

 private:
  absl::Status check_local_state() const;
  Task<absl::Status> check_cluster();
  Task<absl::Status> check_replicas();
  void finish_check(const absl::Status& result);

  Services& services_;
  std::atomic<bool> is_draining_ = false;
  std::vector<Callback<>> waiters_;  // Not empty while a check is in progress.
  absl::Status result_;
  MonotonicTime result_expiry_time_;
  cluster::CatchUpState catch_up_state_;
  // Once every replica's leader has confirmed it, it stays OK until most sampled leaders are
  // unreachable or report this node as lagging.
  absl::Status replica_result_ = absl::UnavailableError("catching up");
  MonotonicTime next_replica_check_time_;
};

}  // namespace hivegraph::server
