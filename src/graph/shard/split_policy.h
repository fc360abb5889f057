#pragma once

#include <absl/container/btree_set.h>

#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "graph/shard/shard_state.h"
#include "kv/routing/route_table.h"

namespace hivegraph::graph {

// Returns the link count above which a sub-partition is cut. Every node holds the route of every
// shard, so sub-partitions are larger in a cluster with many shards. See journal/shard-count.md.
size_t compute_max_link_count(const GraphOptions& options, size_t shard_count);

// Decides where a shard may split and whether it may merge, and cuts sub-partitions that have grown
// too large. Its state is a hint and is not replicated.
class SplitPolicy {
 public:
  explicit SplitPolicy(ShardState& state) : state_(state) {}

  // Every replica calls this after an insertion, so that a new leader knows the oversized lists.
  void observe_list(const BlockList& list) {
    if (list.get_link_count() > max_link_count_) add_candidate(list.get_section());
  }
  // Adopts those oversized lists of `other` that overlap `range`.
  void add_candidates(const SplitPolicy& other, const KeyRange& range);

  // `routes` must stay valid until stop_serving().
  void start_serving(const kv::RouteTable& routes);
  void stop_serving() { timer_.reset(); }

  // See kv::StateMachine.
  std::string choose_split_key(std::string_view key) const;
  bool can_merge() const;

 private:
  void add_candidate(const Section& section);
  void request_split();
  // Returns nullopt while the header loads.
  std::optional<size_t> find_link_count(const Section& section) const;

  ShardState& state_;
  const kv::RouteTable* routes_ = nullptr;
  size_t max_link_count_ = state_.options.split_link_count;
  absl::btree_set<Section> candidates_;
  std::unique_ptr<Timer> timer_;  // Null unless the replica serves.
};

}  // namespace hivegraph::graph
