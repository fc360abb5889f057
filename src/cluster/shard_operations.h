// Coroutine forms of kv/shard_admin.h, and questions about a shard's members.
#pragma once

#include <absl/functional/function_ref.h>

#include <vector>

#include "cluster/coroutines.h"
#include "kv/shard_admin.h"

namespace hivegraph::cluster {

struct NodeContext;

// Allows for a transfer at 1 MiB/s.
constexpr Duration get_replica_change_timeout(uint64_t shard_size_bytes) {
  return 60s + std::chrono::seconds(shard_size_bytes / mebibyte);
}

// Returns the nodes of all members except learners, in the order of the configuration.
std::vector<NodeId> list_voters(const kv::ShardDescriptor& shard);
// Returns the voters after replacing `source` with `target`. Either may be zero, meaning none.
std::vector<NodeId> replace_voter(const kv::ShardDescriptor& shard, NodeId source, NodeId target);
// Whether the selected nodes are a majority, of both halves if the configuration is joint.
bool has_majority(const kv::ShardDescriptor& shard, absl::FunctionRef<bool(NodeId)> is_selected);

ResultTask<kv::ShardStatus> describe_shard(NodeContext& context, std::string key);

// These fail with FailedPrecondition unless the shard still has the epoch of its descriptor.
StatusTask compare_checksums(NodeContext& context, kv::ShardDescriptor shard);
StatusTask change_voters(NodeContext& context, kv::ShardDescriptor shard,
                         std::vector<NodeId> voters);
StatusTask transfer_leadership(NodeContext& context, kv::ShardDescriptor shard, NodeId target);
StatusTask split_at_key(NodeContext& context, kv::ShardDescriptor shard, std::string split_key);
// Moves `right` to the nodes of `left`, which then absorbs it.
StatusTask align_and_merge(NodeContext& context, kv::ShardDescriptor left,
                           kv::ShardDescriptor right);

}  // namespace hivegraph::cluster
