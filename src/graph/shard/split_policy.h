#pragma once

#include <absl/container/btree_set.h>

#include <algorithm>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "graph/shard/shard_state.h"
#include "kv/routing/router.h"

namespace hivegraph::graph {

// A list of this many sub-partitions has one that placement moves away from the last.
inline constexpr size_t min_spread_sub_partition_count = 3;

// Returns the link count above which a sub-partition is cut, for a result of
// kv::compute_split_multiple(). A list of 5M links is spread at every `split_multiple`.
size_t compute_max_link_count(const GraphOptions& options, size_t split_multiple,
                              size_t sub_partition_count);

// Decides where a shard may split and whether it may merge, and cuts sub-partitions that have grown
// too large. Its state is a hint and is not replicated.
class SplitPolicy {
 public:
  explicit SplitPolicy(ShardState& state) : state_(state) {}

  // A serving leader passes it the mutations of each command. It checks the size of a list after a
  // sample of its insertions.
  void sample_insertions(std::string_view mutation_bytes);
  // Checks the size of `section` soon.
  void add_candidate(const Section& section);
  bool has_candidates(EdgeType type) const {
    return std::ranges::count(candidates_, type, &Section::get_type) > 0;
  }
  // Adopts those oversized lists of `other` that overlap `range`.
  void add_candidates(const SplitPolicy& other, const KeyRange& range);

  // `router` must stay valid until stop_serving().
  void start_serving(const kv::Router& router);
  void stop_serving() { timer_.reset(); }

  // See kv::StateMachine.
  std::string choose_split_key(std::string_view key) const;
  bool can_merge() const;

 private:
  void request_split();
  // Counts up to `min_spread_sub_partition_count`.
  size_t count_sub_partitions(const Section& section) const;
  // Returns nullopt while the estimate loads.
  std::optional<size_t> find_link_count(const Section& section) const;

  ShardState& state_;
  const kv::Router* router_ = nullptr;
  absl::btree_set<Section> candidates_;
  std::unique_ptr<Timer> timer_;  // Null unless the replica serves.
};

}  // namespace hivegraph::graph
