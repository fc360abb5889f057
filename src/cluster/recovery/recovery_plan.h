// Decides which key ranges are lost, and from which replicas to rebuild them.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <string>
#include <vector>

#include "kv/replica/forced_recovery.h"
#include "kv/shard_admin.h"

namespace hivegraph::cluster {

using kv::recovery_epoch_increment;

// The intact replicas in the current store of each node that answered.
using ReplicaSurvey = absl::btree_map<NodeId, std::vector<kv::ShardStatus>>;

struct LostRange {
  KeyRange range;
  kv::ShardDescriptor shard;  // The newest one known for these keys.
  // A majority of its nodes answered, so their replicas may yet become usable.
  bool has_live_majority = false;
};

struct Survivor {
  NodeId node{};
  std::string retired_store;       // The path, or empty for the current store.
  kv::ShardDescriptor descriptor;  // Its range is one intact part of the replica's.
  raft::Position last_position;
  bool has_detached_entries = false;  // See kv::RetiredReplica.
  uint64_t source_epoch = 0;          // See kv::ShardState.
};

struct RecoveryStep {
  NodeId node{};
  std::string retired_store;
  kv::ForcedRecovery recovery;
  std::vector<NodeId> detached_entry_nodes;  // Their entries can continue the log of the source.
};

struct RecoveryPlan {
  std::vector<RecoveryStep> steps;  // Ordered by their first recovered key.
  std::vector<ShardId> shards_without_survivor;
  // Shards without a replica, for the first keys of the shards that are recovered only in part.
  // Their routes fence the old replicas, which check only their start keys.
  std::vector<kv::Route> placeholder_routes;
};

// Returns, in key order, the ranges whose newest shard has no majority of live voters, or no leader
// and no majority of replicas that can elect one.
std::vector<LostRange> find_lost_ranges(const std::vector<kv::Route>& directory,
                                        const ReplicaSurvey& survey);

// Gives each lost key to the most recent of the `survivors` that hold it, whatever their shard IDs.
// The new shards have an epoch of at least `min_epoch`.
RecoveryPlan plan_recovery(const std::vector<LostRange>& lost_ranges,
                           const std::vector<Survivor>& survivors, uint64_t min_epoch,
                           absl::FunctionRef<ShardId()> generate_shard_id);

}  // namespace hivegraph::cluster
