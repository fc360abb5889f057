#pragma once

#include <list>
#include <vector>

#include "cluster/metadata_cache.h"
#include "cluster/node_context.h"
#include "cluster/peer_client.h"
#include "cluster/placement/load_tracker.h"
#include "cluster/placement/neighborhood.h"
#include "cluster/placement/policy.h"
#include "cluster/reactor_stores.h"
#include "cluster/shard_client.h"

namespace hivegraph::cluster {

// Periodically applies the placement policy to the shards that the local node leads. The end
// of an action starts the next planned one, so the period does not limit their rate.
class PlacementDriver {
 public:
  PlacementDriver(NodeContext& context, PeerClient& peer_client, ReactorStores& stores,
                  ShardClient& shard_client, MetadataCache& cache, const NodeCondition& condition);

  Task<> run_rounds();

 private:
  struct ShardHistory {
    std::string range_end;
    MonotonicTime range_change_time;
    MonotonicTime next_action_time;
    MonotonicTime next_merge_time;
  };

  struct PlannedAction {
    PlacementAction action;
    PlacementShard shard;
  };

  // Returns the delay before the next round.
  Task<Duration> run_round();
  bool is_plan_due();
  void update_histories(const std::vector<kv::ShardStatus>& led_shards);
  void update_led_load(const std::vector<kv::ShardStatus>& led_shards);
  bool has_replaced_voter();
  PlacementInput create_input(std::vector<kv::ShardStatus> led_shards,
                              absl::btree_map<NodeId, PlacementNode> nodes);
  bool can_start_action() const;
  void start_action(std::list<PlannedAction>::iterator planned);
  void start_merges(const PlacementInput& input);
  StatusTask track_operation(ShardId shard, StatusTask operation);

  NodeContext& context_;
  PeerClient& peer_client_;
  ShardClient& shard_client_;
  MetadataCache& cache_;
  const NodeCondition& condition_;
  LoadTracker tracker_;
  Neighborhood neighborhood_;
  absl::btree_map<ShardId, ShardHistory> histories_;
  std::list<PlannedAction> planned_actions_;  // Those of the last plan that have not started.
  size_t running_weight_ = 0;                 // See kv::get_transfer_weight().
  absl::btree_set<ShardId> busy_shards_;
  // Their operation ended after this round listed them, so their status is outdated.
  absl::btree_set<ShardId> changed_shards_;
  std::pair<uint64_t /*load fingerprint*/, MetadataVersion> planned_state_;
  MonotonicTime last_change_time_;
  MonotonicTime last_plan_time_;
  double led_requests_per_second_ = 0;
  // The greatest sum of get_leader_cost() since the evacuation began, or else the current one.
  double initial_leader_cost_ = 0;
  bool needs_more_candidates_ = false;
  absl::btree_set<NodeId> replaced_nodes_;
  absl::btree_set<NodeId> replaced_voters_;  // Those that were voters at `scanned_version_`.
  MetadataVersion scanned_version_ = 0;
};

}  // namespace hivegraph::cluster
