#pragma once

#include <vector>

#include "cluster/metadata_cache.h"
#include "cluster/placement/load_tracker.h"
#include "cluster/placement/neighborhood.h"
#include "cluster/placement/policy.h"

namespace hivegraph::cluster {

// Periodically applies the placement policy to the shards that the local node leads.
class PlacementDriver {
 public:
  PlacementDriver(NodeContext& context, MetadataCache& cache);

  Task<> run_rounds();

 private:
  struct ShardHistory {
    std::string range_end;
    MonotonicTime range_change_time;
    MonotonicTime next_action_time;
    MonotonicTime next_merge_time;
  };

  // Returns the delay before the next round.
  Task<Duration> run_round();
  bool is_plan_due();
  void update_histories(const std::vector<kv::ShardStatus>& led_shards);
  bool has_replaced_voter();
  PlacementInput create_input(std::vector<kv::ShardStatus> led_shards,
                              absl::btree_map<NodeId, PlacementNode> nodes);
  void start_merges(const PlacementInput& input);
  Task<> track_operation(ShardId shard, StatusTask operation);

  NodeContext& context_;
  MetadataCache& cache_;
  LoadTracker tracker_;
  Neighborhood neighborhood_;
  absl::btree_map<ShardId, ShardHistory> histories_;
  absl::btree_set<ShardId> busy_shards_;
  // Their operation ended after this round listed them, so their status is outdated.
  absl::btree_set<ShardId> changed_shards_;
  std::pair<uint64_t /*load fingerprint*/, MetadataVersion> planned_state_;
  MonotonicTime last_change_time_;
  MonotonicTime last_plan_time_;
  bool needs_more_candidates_ = false;
  absl::btree_set<NodeId> replaced_nodes_;
  absl::btree_set<NodeId> replaced_voters_;  // Those that were voters at `scanned_version_`.
  MetadataVersion scanned_version_ = 0;
};

}  // namespace hivegraph::cluster
