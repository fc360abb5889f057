#pragma once

#include <absl/container/btree_map.h>

#include "kv/replica/replica_set.h"
#include "kv/replica/transfer_protocol.h"

namespace hivegraph::kv {

// Prefetches the slices of the followers that are about to become leaders.
class SuccessorWarmer {
 public:
  SuccessorWarmer(Reactor& reactor, ReplicaSet& replicas);

  // Returns whether the replica can lead without waiting for its prefetch. A successor keeps its
  // pages for a few seconds after its last request.
  bool answer_request(const WarmingRequest& request);

 private:
  void release_expired_successors();

  Reactor& reactor_;
  ReplicaSet& replicas_;
  absl::btree_map<ShardId, MonotonicTime> expiry_times_;
  std::unique_ptr<Timer> expiry_timer_;
};

}  // namespace hivegraph::kv
