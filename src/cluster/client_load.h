#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <vector>

#include "base/types.h"

namespace hivegraph::cluster {

// What the nodes tell each other about their clients. It affects only speed. Thread-safe.
class ClientLoad {
 public:
  explicit ClientLoad(size_t reactor_count) : reactor_costs_(reactor_count) {}

  // A connection's unanswered commands keep growing, which makes a slow node urgent.
  void record_backlog(MonotonicTime now) { backlog_end_time_ = now + backlog_duration; }
  bool has_backlog(MonotonicTime now) const { return now < backlog_end_time_.load(); }

  // A cost is what a typical connection has in progress, or zero without light clients. A reactor
  // that has none recognizes a heavy connection by the cluster's.
  void set_reactor_cost(size_t reactor_index, uint32_t cost) {
    reactor_costs_[reactor_index] = cost;
  }
  uint32_t compute_node_cost() const {
    return select_typical_cost({reactor_costs_.begin(), reactor_costs_.end()});
  }

  // `peer_costs` are the node costs of the gossip peers.
  void update_cluster_cost(std::vector<uint32_t> peer_costs) {
    peer_costs.push_back(compute_node_cost());
    cluster_cost_ = select_typical_cost(std::move(peer_costs));
  }
  uint32_t get_cluster_cost() const { return cluster_cost_; }

 private:
  static constexpr Duration backlog_duration = 2s;

  // The lower quartile, as among the connections of one reactor.
  static uint32_t select_typical_cost(std::vector<uint32_t> costs) {
    std::erase(costs, 0);
    std::ranges::sort(costs);
    return costs.empty() ? 0 : costs[costs.size() / 4];
  }

  std::atomic<MonotonicTime> backlog_end_time_ = MonotonicTime::min();
  std::vector<std::atomic<uint32_t>> reactor_costs_;
  std::atomic<uint32_t> cluster_cost_ = 0;
};

}  // namespace hivegraph::cluster
