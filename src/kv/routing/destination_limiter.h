// Admission by destination. See journal/admission-by-destination.md.
#pragma once

#include <absl/container/btree_map.h>

#include <cstddef>
#include <span>
#include <vector>

#include "base/types.h"

namespace hivegraph::kv {

// The ages of the requests that one router awaits at one moment, by leader and then by shard. Their
// mean is about half of their latency. Unlike a mean of latencies it is current, and it weighs each
// request by the time for which it delays the later replies of its client's connection.
using RouterSample = absl::btree_map<NodeId, absl::btree_map<ShardId, std::vector<Duration>>>;

// Computes the share of new commands that each leader node and shard can take without a standing
// queue. It refuses nothing itself, and has no clock and no I/O. Not thread-safe.
//
// A destination is congested while its requests are older than the baseline and the queueing at the
// other nodes explain. Replies are ordered, so clients always wait for the slowest destination, and
// the baseline is the usual age at whichever that is. So neither a long link, nor machines that
// stall in turn, nor a slow local reactor lowers a share.
class DestinationLimiter {
 public:
  static constexpr Duration baseline_interval = 1s;
  static constexpr Duration control_interval = 20ms;
  // The mean age that a destination may add to the baseline while the other nodes have no queue.
  static constexpr Duration target_queue_age = 3ms;
  // The same while they have long queues too.
  static constexpr Duration max_queue_age = 50ms;

  // The same before its first refusal. A shorter queue is not what makes clients lag.
  static constexpr Duration initial_queue_age = 100ms;

  struct Limit {
    double share = 1;  // In [0, 1].
    // An older read only delays the later replies of its connection, so it should fail.
    Duration max_read_age = Duration::max();
  };

  // Call it every `baseline_interval` while no command can be refused. It resets the shares.
  void update_baseline(const RouterSample& sample);
  // Call it every `control_interval` while commands can be refused. Unless a client `is_lagging`,
  // only the nodes that had a reduced share in the last second can have one. So the refusals of one
  // node cannot pass to others, and keep each other going.
  void update_shares(const RouterSample& sample, bool is_lagging);

  // The usual mean age of the requests at the slowest destination.
  Duration get_baseline() const { return thresholds_.baseline; }
  bool has_reduced_share() const { return has_reduced_share_; }
  Limit get_limit(NodeId leader, ShardId shard) const;

 private:
  // What the baseline and the other nodes' queues permit each destination.
  struct Thresholds {
    Duration baseline{};
    Duration queue_age = target_queue_age;
    Duration min_age_sum{};
  };

  // The feedback loop of one node or shard.
  struct Controller {
    void update_share(std::span<const Duration> ages, const Thresholds& thresholds);
    Duration get_age_limit(const Thresholds& thresholds) const;

    Limit limit;
    size_t previous_count = 0;
    // Congested samples with few requests, since the share was last substantial.
    int futile_sample_count = 0;
    // An age that refusals did not lower, and which is therefore no queueing. It decays, and it is
    // bounded, because a destination with a long delay would pass that on to all connections.
    Duration irreducible_age{};
  };

  struct Node {
    int idle_sample_count = 0;
    int remaining_sample_count = 0;  // Until its control ends, unless its share is reduced.
    Controller controller;
    absl::btree_map<ShardId, Controller> shard_controllers;
  };

  void update_thresholds(const RouterSample& sample);
  void update_node(Node& node, const RouterSample::mapped_type& shards) const;

  absl::btree_map<NodeId, Node> nodes_;
  Thresholds thresholds_;
  bool has_reduced_share_ = false;
};

}  // namespace hivegraph::kv
