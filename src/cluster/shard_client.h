#pragma once

#include <vector>
#include "cluster/coroutines.h"
#include "kv/shard_admin.h"

namespace hivegraph::cluster {

// Allows for a transfer at 1 MiB/s.
constexpr Duration get_replica_change_timeout(uint64_t shard_size_bytes) {
  return 60s + std::chrono::seconds(shard_size_bytes / mebibyte);
}

// Coroutine forms of kv/shard_admin.h.
class ShardClient {
 public:
  ShardClient(Reactor& reactor, kv::Router& router) : reactor_(reactor), router_(router) {}

  ResultTask<kv::ShardStatus> describe_shard(std::string key);

  // These fail with FailedPrecondition unless the shard still has the epoch of its descriptor.
  // A change that may have been applied, or still may be, fails with Unknown.
  StatusTask compare_checksums(kv::ShardDescriptor shard);
  StatusTask change_voters(kv::ShardDescriptor shard, std::vector<NodeId> voters);
  StatusTask transfer_leadership(kv::ShardDescriptor shard, NodeId target,
                                 bool warms_target = true);
  StatusTask split_at_key(kv::ShardDescriptor shard, std::string split_key);
  StatusTask merge_following_shard(kv::ShardDescriptor left);

 private:
  ResultTask<kv::ShardStatus> send_request(std::string key, kv::AdminRequest request,
                                           MonotonicTime deadline);
  StatusTask run_shard_operation(kv::ShardDescriptor shard, kv::AdminRequest request);

  Reactor& reactor_;
  kv::Router& router_;
};

}  // namespace hivegraph::cluster
