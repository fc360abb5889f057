#include "cluster/placement/node_load.h"

#include <numeric>

namespace hivegraph::cluster {
namespace {

// Fractions of the source reactor's load: the imbalance that is tolerated, and the weight below
// which a move has no noticeable effect.
constexpr double imbalance_tolerance = 0.03;
constexpr double min_relative_weight = 0.0001;

}  // namespace

GroupLoad& NodeLoad::get_group(const ShardWeight& shard) {
  GroupLoad& group = groups[shard.group];
  if (group.replicas.empty()) {
    const ReactorWeights zeros(shard.is_hashed ? reactor_count : 1);
    group = {.replicas = zeros, .leaders = zeros, .first_voters = zeros};
  }
  return group;
}

void NodeLoad::add_role(const ShardWeight& shard, const ReplicaRole& role, int sign) {
  if (!shard.adjacent_group.empty()) add_role({.group = shard.adjacent_group}, role, sign);
  GroupLoad& group = get_group(shard);
  const size_t index = get_reactor_index(shard.lane, group.replicas.size());
  if (role.is_voter) group.replicas[index] += sign * shard.replica_weight;
  if (role.is_leader) group.leaders[index] += sign * shard.get_leader_weight();
  if (role.is_first_voter) group.first_voters[index] += sign * shard.replica_weight;
}

double get_lane_weight(const ReactorWeights& weights, Lane lane) {
  return weights[get_reactor_index(lane, weights.size())];
}

double get_mean_weight(const ReactorWeights& weights) {
  return std::accumulate(weights.begin(), weights.end(), 0.0) / weights.size();
}

double compute_gain(const ReactorWeights& source, const ReactorWeights& target, Lane lane,
                    double weight) {
  const double source_load = get_lane_weight(source, lane);
  const double reactor_gain = source_load - get_lane_weight(target, lane) - weight;
  const double node_gain = get_mean_weight(source) - get_mean_weight(target) -
                           (weight / source.size() + weight / target.size()) / 2;
  const double gain = reactor_gain + node_gain;
  const bool is_worthwhile =
      gain > imbalance_tolerance * source_load && weight > min_relative_weight * source_load;
  return is_worthwhile ? gain / weight : 0;
}

}  // namespace hivegraph::cluster
