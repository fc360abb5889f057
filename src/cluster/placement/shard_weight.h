// How much a shard counts in placement. See journal/placement.md.
#pragma once

#include <string>

#include "cluster/node_options.h"
#include "kv/descriptor.h"

namespace hivegraph::cluster {

struct ShardWeight {
  std::string group;  // Each group of shards is balanced separately.
  Lane lane{};
  // The shard covers a range of hashes, and weighs its share of the key space, which predicts its
  // size and traffic without noise and is unchanged in total by a split. Other shards weigh one,
  // because splits keep their sizes and request rates similar.
  bool is_hashed = false;
  double replica_weight = 1;
  int load_factor = 1;  // See LoadFactorFilter.
  // The spread group that ends in this hashed shard, if any. The shard counts as a load of that
  // group, so that even the group's only other shard moves to other nodes.
  std::string adjacent_group;

  double get_leader_weight() const { return replica_weight * load_factor; }
};

// The name of any other group is the prefix of its key space.
inline bool is_spread_group(std::string_view group) { return group.size() > 1; }

ShardWeight compute_shard_weight(const kv::ShardDescriptor& shard,
                                 const std::map<char, KeySpacePolicy>& policies);

// Returns the key that halves the share of a range of hashes.
std::string compute_middle_key(const KeyRange& range);

// Smooths the ratio of a shard's request rate to the rate that its weight predicts. The factor is a
// small integer, and changes only after the ratio has stayed on one side of it for a whole period.
class LoadFactorFilter {
 public:
  explicit LoadFactorFilter(int factor = 1) : factor_(factor), candidate_(factor) {}

  void add_sample(double ratio, MonotonicTime now, Duration period);
  int get_factor() const { return factor_; }

 private:
  int factor_;
  int candidate_;  // The sample nearest to `factor_` since `deviation_start_time_`.
  MonotonicTime deviation_start_time_;
};

}  // namespace hivegraph::cluster
