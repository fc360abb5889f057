#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <cstdint>
#include <string>
#include <vector>

#include "cluster/disk_headroom.h"
#include "cluster/placement/shard_weight.h"

namespace hivegraph::cluster {

// A sum of weights for each reactor. Only hashed shards have enough lanes to be balanced by
// reactor; the others have one sum for the node.
using ReactorWeights = std::vector<double>;

struct GroupLoad {
  ReactorWeights replicas;
  ReactorWeights leaders;
  ReactorWeights first_voters;       // The leaders, if each shard were led by its first voter.
  uint64_t requests_per_second = 0;  // Of the leaders.
};

// A node's part in one shard.
struct ReplicaRole {
  bool is_voter = false;
  bool is_leader = false;
  bool is_first_voter = false;
};

struct NodeLoad {
  uint32_t reactor_count = 1;
  // A peer is down or a shard is hot, so the first voters are not the best leaders.
  bool is_disturbed = false;
  uint64_t size_bytes = 0;
  absl::btree_set<NodeId> peers;  // The nodes with which it shares a shard.
  absl::btree_map<std::string, GroupLoad> groups;
  DiskHeadroom disk_headroom;
  bool is_slow = false;

  // Returns the load of the shard's group, which it creates if necessary.
  GroupLoad& get_group(const ShardWeight& shard);
  // A `sign` of -1 removes the role.
  void add_role(const ShardWeight& shard, const ReplicaRole& role, int sign = 1);
};

double get_lane_weight(const ReactorWeights& weights, Lane lane);
double get_mean_weight(const ReactorWeights& weights);

// Returns how much moving `weight` reduces the sum of the squared loads of reactors and of nodes,
// in units of the squared weight, or zero if the move is not worthwhile. That sum cannot fall
// forever, so moves with a positive gain never form a cycle.
double compute_gain(const ReactorWeights& source, const ReactorWeights& target, Lane lane,
                    double weight);

}  // namespace hivegraph::cluster
