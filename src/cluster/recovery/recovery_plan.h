// Decides which key ranges are lost, and from which replicas to rebuild them.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/functional/function_ref.h>

#include <string>
#include <vector>

#include "kv/persistence/replay_plan.h"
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
  std::string retired_store;  // The path, or empty for the current store.
  kv::ReplayOrigin origin;
  bool is_damaged = false;                // It may supply only some of its keys.
  std::vector<KeyRange> excluded_ranges;  // It must not be selected for these.
};

// The entries of all nodes, which need not have their state machine commands.
struct LogSurvey {
  kv::ShardLogs logs;
  absl::btree_set<std::pair<ShardId, NodeId>> locations;
};

// The replicas of one store that are replayed together, because the logs merge them.
struct ReplaySource {
  NodeId node{};
  std::string retired_store;
  KeyRange range;
  Lane lane{};
  absl::btree_set<std::pair<ShardId, NodeId>> log_locations;  // Of the entries that it needs.
  std::vector<kv::LoggedEntry> outline;                       // Of the same entries.
};

struct RecoveryStep {
  ReplaySource source;
  kv::ForcedRecovery recovery;
  // They can supply the damaged keys of `source`. Those that have applied more come first.
  std::vector<ReplaySource> other_sources;
};

struct RecoveryPlan {
  std::vector<RecoveryStep> steps;  // Ordered by their first recovered key.
  std::vector<ShardId> shards_without_survivor;
  // Shards without a replica, for the first keys of the shards that may be recovered only in part.
  // Their routes fence the old replicas, which check only their start keys. Those of `steps` are
  // newer.
  std::vector<kv::Route> placeholder_routes;
};

// Returns, in key order, the ranges whose newest shard has no majority of live voters, or no leader
// and no majority of replicas that can elect one.
std::vector<LostRange> find_lost_ranges(const std::vector<kv::Route>& directory,
                                        const ReplicaSurvey& survey);

// Gives each lost key to the most recent of the `survivors` that hold it, whatever their shard IDs,
// after each has replayed `log_survey`. The new shards have an epoch of at least `min_epoch`.
RecoveryPlan plan_recovery(const std::vector<LostRange>& lost_ranges,
                           const std::vector<Survivor>& survivors, const LogSurvey& log_survey,
                           uint64_t min_epoch, absl::FunctionRef<ShardId()> generate_shard_id);

}  // namespace hivegraph::cluster
