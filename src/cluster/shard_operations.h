// Questions about a shard's members.
#pragma once

#include <absl/functional/function_ref.h>

#include <vector>

#include "kv/shard_admin.h"

namespace hivegraph::cluster {

// Returns the nodes of all members except learners, in the order of the configuration.
std::vector<NodeId> list_voters(const kv::ShardDescriptor& shard);
// Returns the voters after replacing `source` with `target`. Either may be zero, meaning none.
std::vector<NodeId> replace_voter(const kv::ShardDescriptor& shard, NodeId source, NodeId target);
// Whether the selected nodes are a majority, of both halves if the configuration is joint.
bool has_majority(const kv::ShardDescriptor& shard, absl::FunctionRef<bool(NodeId)> is_selected);

}  // namespace hivegraph::cluster
