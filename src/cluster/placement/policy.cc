#include "cluster/placement/policy.h"

#include <cmath>
#include <numeric>
#include <optional>
#include <tuple>

#include "base/containers.h"
#include "cluster/initial_layout.h"
#include "cluster/shard_operations.h"

namespace hivegraph::cluster {
namespace {

constexpr double first_voter_tolerance = 0.02;
// Gains that differ by less than the reciprocal of this are equal, so that other criteria decide.
constexpr double gain_resolution = 8;

// Nodes whose numbers of sub-partitions differ by less than this fraction hold similar data.
constexpr double spread_total_tolerance = 0.1;
// Several nodes can each give one target a leader at once.
constexpr double min_spread_leader_difference = 4;

// A reactor needs more than one hashed shard for their leaders to be spread evenly.
bool is_too_wide(double share, size_t cluster_reactor_count) {
  return share * cluster_reactor_count * initial_shards_per_reactor > 1.05;
}

class Planner {
 public:
  explicit Planner(PlacementInput& input) : input_(input), pending_indexes_(input.shards.size()) {
    for (const PlacementShard& shard : input.shards) {
      lagging_nodes_.insert(shard.status.lagging_nodes.begin(), shard.status.lagging_nodes.end());
      leader_cost_ += get_leader_cost(shard.status);
    }
    // Heavy shards reach balance in fewer moves, and moving idle ones disturbs fewer requests.
    std::iota(pending_indexes_.begin(), pending_indexes_.end(), 0);
    std::ranges::sort(pending_indexes_, {}, [&](size_t index) {
      const PlacementShard& shard = input.shards[index];
      return std::tuple(-shard.weight.replica_weight, shard.status.requests_per_second, index);
    });
  }

  PlacementPlan create_plan() && {
    apply_rule(&Planner::plan_repair);
    apply_rule(&Planner::plan_move_from_low_disk);
    if (input_.is_balancing_enabled) apply_rule(&Planner::plan_split);
    apply_rule(&Planner::plan_leader_transfer);
    plan_spread_leader_transfer();
    if (input_.is_balancing_enabled && !is_repair_pending()) {
      apply_rule(&Planner::plan_replica_move);
    }
    return std::move(plan_);
  }

 private:
  using Voters = std::vector<NodeId>;
  using Decision = std::optional<PlacementAction>;

  void apply_rule(Decision (Planner::*rule)(const PlacementShard&, const Voters&)) {
    std::erase_if(pending_indexes_, [&](size_t index) {
      if (plan_.actions.size() >= input_.max_action_count) return false;
      const PlacementShard& shard = input_.shards[index];
      Decision action = (this->*rule)(shard, list_voters(shard.status.route.descriptor));
      if (!action) return false;
      action->shard_index = index;
      plan_.actions.push_back(*action);
      for (const NodeId id : {action->source, action->target}) spread_totals_.erase(id);
      const ReplicaRole role{.is_voter = !action->is_leader_transfer(),
                             .is_leader = action->is_leader_transfer()};
      if (action->source != NodeId{})
        get_node(action->source).load.add_role(shard.weight, role, -1);
      if (action->target != NodeId{}) get_node(action->target).load.add_role(shard.weight, role);
      return true;
    });
  }

  // Loads are uneven until a repair ends, and correcting them would add half as many moves again.
  bool is_repair_pending() const {
    const auto has_failed = [this](NodeId id) {
      const auto node = input_.nodes.find(id);
      return node != input_.nodes.end() && (node->second.health == NodeHealth::Suspect ||
                                            node->second.health == NodeHealth::Dead);
    };
    return std::ranges::any_of(input_.nodes, [&](const auto& entry) {
      const PlacementNode& node = entry.second;
      return node.health == NodeHealth::Healthy && std::ranges::any_of(node.load.peers, has_failed);
    });
  }

  Decision plan_repair(const PlacementShard& shard, const Voters& voters) {
    Voters sources = voters;
    std::ranges::sort(sources, std::greater(), [&](NodeId voter) {
      return std::tuple(get_node(voter).health, voter != input_.self, voter);
    });
    if (voters.size() > input_.replication_factor) {
      return PlacementAction{.kind = ActionKind::RepairReplica, .source = sources.front()};
    }
    std::erase_if(sources, [&](NodeId voter) {
      return get_node(voter).health < NodeHealth::Leaving && !shares_domain(voters, voter, voter);
    });
    if (voters.size() < input_.replication_factor) sources.emplace_back();
    for (const NodeId source : sources) {
      const NodeId target = choose_target(shard, voters, source, &DiskHeadroom::repair_bytes);
      if (target != NodeId{}) {
        return PlacementAction{
            .kind = ActionKind::RepairReplica, .source = source, .target = target};
      }
    }
    plan_.needs_more_candidates |= !sources.empty();
    return std::nullopt;
  }

  Decision plan_move_from_low_disk(const PlacementShard& shard, const Voters& voters) {
    if (!shard.is_published) return std::nullopt;
    for (const NodeId source : voters) {
      const PlacementNode& node = get_node(source);
      if (node.health != NodeHealth::Healthy || !node.load.disk_headroom.is_low) continue;
      const NodeId target = choose_target(shard, voters, source, &DiskHeadroom::move_bytes);
      if (target != NodeId{}) {
        return PlacementAction{
            .kind = ActionKind::RepairReplica, .source = source, .target = target};
      }
      plan_.needs_more_candidates = true;
    }
    return std::nullopt;
  }

  NodeId choose_target(const PlacementShard& shard, const Voters& voters, NodeId source,
                       uint64_t DiskHeadroom::* limit_bytes) {
    std::optional<std::tuple<bool, bool, double, size_t, uint64_t, NodeId>> best;
    for (auto& [target, node] : input_.nodes) {
      const DiskHeadroom& headroom = node.load.disk_headroom;
      if (!can_replace(voters, source, target) ||
          shard.status.size_bytes >= headroom.*limit_bytes) {
        continue;
      }
      const size_t new_peer_count = count_new_peers(voters, source, node);
      const std::tuple cost(
          shard.status.size_bytes >= headroom.move_bytes, exceeds_peer_limit(node, new_peer_count),
          get_lane_weight(node.load.get_group(shard.weight).replicas, shard.weight.lane),
          new_peer_count, node.load.size_bytes, target);
      if (!best || cost < *best) best = cost;
    }
    return best ? std::get<NodeId>(*best) : NodeId{};
  }

  Decision plan_split(const PlacementShard& shard, const Voters& /*voters*/) {
    if (!shard.weight.is_hashed || !shard.status.lagging_nodes.empty() ||
        !is_too_wide(shard.weight.replica_weight, input_.cluster_reactor_count)) {
      return std::nullopt;
    }
    return PlacementAction{.kind = ActionKind::Split};
  }

  bool can_take_leader(NodeId id) {
    const PlacementNode& node = get_node(id);
    return node.health == NodeHealth::Healthy && !node.load.is_slow && !lagging_nodes_.contains(id);
  }

  Decision plan_evacuation(const PlacementShard& shard, Voters targets) {
    std::erase_if(targets, [this](NodeId target) { return !can_take_leader(target); });
    if (targets.empty() || leader_cost_ <= input_.max_leader_cost) return std::nullopt;
    // Many groups have few shards, so the requests that a target has just been given break ties.
    const NodeId target = std::ranges::min(targets, {}, [&](NodeId id) {
      return std::pair(get_lane_weight(get_group(id, shard).leaders, shard.weight.lane),
                       evacuated_costs_[id]);
    });
    leader_cost_ -= get_leader_cost(shard.status);
    evacuated_costs_[target] += get_leader_cost(shard.status);
    return PlacementAction{
        .kind = ActionKind::EvacuateLeader, .source = input_.self, .target = target};
  }

  Decision plan_leader_transfer(const PlacementShard& shard, const Voters& voters) {
    if (get_node(input_.self).load.is_slow) return plan_evacuation(shard, voters);
    if (prefers_first_voter(shard, voters)) {
      if (voters.front() == input_.self || lagging_nodes_.contains(voters.front()))
        return std::nullopt;
      return PlacementAction{
          .kind = ActionKind::RestoreLeader, .source = input_.self, .target = voters.front()};
    }
    Decision best;
    double best_gain = 0;
    for (const NodeId target : voters) {
      if (!can_take_leader(target)) continue;
      const double gain =
          compute_gain(get_group(input_.self, shard).leaders, get_group(target, shard).leaders,
                       shard.weight.lane, shard.weight.get_leader_weight());
      if (gain <= best_gain) continue;
      best_gain = gain;
      best = {.kind = ActionKind::BalanceLeader, .source = input_.self, .target = target};
    }
    return best;
  }

  // A node that leads one sub-partition of each of many hubs is balanced in every group, even
  // beside a node that leads none. No reservation checks the totals, so a plan has one such action.
  void plan_spread_leader_transfer() {
    if (input_.shards.empty() || get_node(input_.self).load.is_slow) return;
    for (const auto& [id, node] : input_.nodes) {
      for (const auto& [name, group] : node.load.groups) {
        if (is_spread_group(name)) spread_leader_counts_[id] += group.leaders[0];
      }
    }
    apply_rule(&Planner::choose_spread_leader_transfer);
  }

  Decision choose_spread_leader_transfer(const PlacementShard& shard, const Voters& voters) {
    if (spread_leader_counts_.empty() || !is_spread_group(shard.weight.group)) return std::nullopt;
    const double own_count = spread_leader_counts_[input_.self];
    const double max_target_count =
        own_count - std::max(min_spread_leader_difference, spread_total_tolerance * own_count);
    Voters targets = voters;
    std::erase_if(targets, [&](NodeId id) {
      return !can_take_leader(id) || spread_leader_counts_[id] > max_target_count ||
             get_group(id, shard).leaders[0] + shard.weight.get_leader_weight() >
                 get_group(input_.self, shard).leaders[0];
    });
    if (targets.empty()) return std::nullopt;
    const NodeId target =
        std::ranges::min(targets, {}, [&](NodeId id) { return spread_leader_counts_[id]; });
    spread_leader_counts_.clear();
    return PlacementAction{
        .kind = ActionKind::BalanceSpreadLeaders, .source = input_.self, .target = target};
  }

  // Transfers with a positive gain can stop short of the exact balance of the initial layout. The
  // result depends only on the voters' loads, so the next leader reaches the same one.
  bool prefers_first_voter(const PlacementShard& shard, const Voters& voters) {
    if (!shard.weight.is_hashed) return false;
    const auto get_weight = [&](NodeId voter) {
      return get_lane_weight(get_group(voter, shard).first_voters, shard.weight.lane);
    };
    const double expected_weight = get_weight(voters.front());
    return std::ranges::all_of(voters, [&](NodeId voter) {
      const PlacementNode& node = get_node(voter);
      return node.health == NodeHealth::Healthy && !node.load.is_disturbed && !node.load.is_slow &&
             std::abs(get_weight(voter) - expected_weight) <=
                 first_voter_tolerance * expected_weight;
    });
  }

  Decision plan_replica_move(const PlacementShard& shard, const Voters& voters) {
    const auto is_healthy = [&](NodeId voter) {
      return get_node(voter).health == NodeHealth::Healthy;
    };
    if (!shard.is_published || shard.is_recently_split || !shard.status.lagging_nodes.empty() ||
        !std::ranges::all_of(voters, is_healthy)) {
      return std::nullopt;
    }
    Decision best;
    std::tuple<double, size_t, bool, uint64_t> best_cost;
    for (const NodeId source : voters) {
      const ReactorWeights& source_load = get_group(source, shard).replicas;
      for (auto& [target, node] : input_.nodes) {
        const ReactorWeights& target_load = node.load.get_group(shard.weight).replicas;
        const double gain =
            compute_gain(source_load, target_load, shard.weight.lane, shard.weight.replica_weight);
        if (gain == 0 || node.load.is_slow || lagging_nodes_.contains(target) ||
            !can_replace(voters, source, target) ||
            shard.status.size_bytes >= node.load.disk_headroom.move_bytes) {
          continue;
        }
        if (is_spread_enough(shard.weight, source, target)) continue;
        const size_t new_peer_count = count_new_peers(voters, source, node);
        if (exceeds_peer_limit(node, new_peer_count) &&
            2 * get_mean_weight(target_load) > get_mean_weight(source_load)) {
          continue;
        }
        const std::tuple cost(-std::round(gain * gain_resolution), new_peer_count,
                              source == input_.self, node.load.size_bytes);
        if (best && cost >= best_cost) continue;
        best_cost = cost;
        best = {.kind = ActionKind::BalanceReplica, .source = source, .target = target};
      }
    }
    return best;
  }

  // Among many spread groups, the excesses of each cancel out. Such a group needs only to span more
  // than one set of voters, and to leave a node no more shards than it and their other voters can
  // lead one each. See journal/replica-moves.md.
  bool is_spread_enough(const ShardWeight& shard, NodeId source, NodeId target) {
    if (!is_spread_group(shard.group) ||
        get_node(source).load.get_group(shard).replicas[0] > input_.replication_factor) {
      return false;
    }
    const double source_total = count_spread_replicas(source);
    if (source_total - count_spread_replicas(target) > spread_total_tolerance * source_total)
      return false;
    return std::ranges::count_if(input_.nodes, [&](auto& entry) {
             return entry.second.load.get_group(shard).replicas[0] > 0;
           }) > input_.replication_factor;
  }

  // Includes the planned moves.
  double count_spread_replicas(NodeId id) {
    const auto [entry, is_new] = spread_totals_.try_emplace(id, 0);
    if (!is_new) return entry->second;
    for (const auto& [name, group] : get_node(id).load.groups) {
      if (is_spread_group(name)) entry->second += group.replicas[0];
    }
    return entry->second;
  }

  // Whether `target` is in the failure domain of a voter other than `source`.
  bool shares_domain(const Voters& voters, NodeId source, NodeId target) {
    return std::ranges::any_of(voters, [&](NodeId voter) {
      return voter != source && get_node(voter).failure_domain == get_node(target).failure_domain;
    });
  }

  bool can_replace(const Voters& voters, NodeId source, NodeId target) {
    return get_node(target).health == NodeHealth::Healthy && !contains(voters, target) &&
           !shares_domain(voters, source, target);
  }

  static size_t count_new_peers(const Voters& voters, NodeId source, const PlacementNode& target) {
    return std::ranges::count_if(voters, [&](NodeId voter) {
      return voter != source && !target.load.peers.contains(voter);
    });
  }

  static bool exceeds_peer_limit(const PlacementNode& node, size_t new_peer_count) {
    return new_peer_count > 0 && node.load.peers.size() + new_peer_count > max_peer_count;
  }

  PlacementNode& get_node(NodeId id) { return input_.nodes.at(id); }
  GroupLoad& get_group(NodeId id, const PlacementShard& shard) {
    return get_node(id).load.get_group(shard.weight);
  }

  PlacementInput& input_;
  std::vector<size_t> pending_indexes_;  // Of the shards without an action.
  absl::btree_set<NodeId> lagging_nodes_;
  double leader_cost_ = 0;  // Of the shards that no planned evacuation takes away.
  absl::btree_map<NodeId, double> evacuated_costs_;       // By target.
  absl::btree_map<NodeId, double> spread_totals_;         // Caches count_spread_replicas().
  absl::btree_map<NodeId, double> spread_leader_counts_;  // Empty once they have caused an action.
  PlacementPlan plan_;
};

}  // namespace

PlacementPlan plan_placement(PlacementInput& input) { return Planner(input).create_plan(); }

bool is_merge_candidate(const PlacementShard& left, const ShardWeight& right_weight,
                        size_t cluster_reactor_count) {
  const auto get_share = [](const ShardWeight& weight) {
    return weight.is_hashed ? weight.replica_weight : 0;
  };
  return left.weight.lane == right_weight.lane && left.is_published &&
         left.status.lagging_nodes.empty() &&
         left.status.size_bytes < left.status.merge_limit_bytes &&
         !is_too_wide(get_share(left.weight) + get_share(right_weight), cluster_reactor_count);
}

bool should_merge(const kv::ShardStatus& left, const kv::ShardStatus& right) {
  return !right.is_changing && right.lagging_nodes.empty() &&
         left.route.descriptor.range.end == right.route.descriptor.range.start &&
         left.size_bytes + right.size_bytes <
             std::min(left.merge_limit_bytes, right.merge_limit_bytes);
}

}  // namespace hivegraph::cluster
