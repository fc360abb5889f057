// The synthetic graph, as a function of a seed and a scale.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "bench/model/edge_set.h"

namespace hivegraph::bench {

// The edge type of the hubs, and of the workloads that use a single type.
inline constexpr std::string_view workload_edge_type = get_type_name(EdgeType::Follow);

struct GraphOptions {
  static constexpr double min_scale = 0.002;
  static constexpr double max_scale = 1000;
  static constexpr uint64_t max_extra_degree = 1'000'000'000;

  uint64_t seed = 1;
  // Scale 1 has 2M accounts, 40M edges, and hubs of 5,000 to 60,000 followers.
  double scale = 1;
  // If not zero, one extra account has this many followers.
  uint64_t hub_follower_count = 0;
  // If not zero, one extra account follows this many accounts.
  uint64_t following_count = 0;
  // Selects the graph and the operation mix of the deployment benchmark. Scale 1 then has 8M
  // accounts, 160M edges, and 125 hubs of 0.5M to 6M followers.
  bool is_deployment = false;
  IdScheme id_scheme = IdScheme::Random;
  bool has_properties = false;  // Those of create_properties().
};

// Immutable, and so thread-safe. Takes under 2 MB at any scale.
class GraphModel {
 public:
  // No generated edge has an endpoint at or above this index.
  static constexpr uint64_t first_unused_index = uint64_t{1} << 40;

  explicit GraphModel(const GraphOptions& options);

  const GraphOptions& get_options() const { return options_; }
  const IdPermutation& get_ids() const { return ids_; }
  uint64_t get_account_count() const { return account_count_; }
  // The hubs are the accounts with the lowest indexes.
  uint64_t get_hub_count() const { return options_.is_deployment ? 125 : 3000; }
  ListId get_extra_hub_list() const;
  ListId get_extra_following_list() const;
  // The extra hub if there is one, and otherwise the largest regular hub.
  ListId get_main_hub_list() const;

  std::span<const EdgeSet> get_edge_sets() const { return edge_sets_; }
  // The last elements of get_edge_sets(): those of the extra accounts.
  std::span<const EdgeSet> get_extra_edge_sets() const;
  std::span<const EdgeSet> get_regular_edge_sets() const;
  // Workloads remove only edges with lower numbers: those between regular accounts, of every type
  // in the deployment graph and otherwise of type `follow`.
  uint64_t get_removable_edge_count() const { return removable_edge_count_; }
  Edge get_edge(uint64_t edge_number) const;

  // Returns the time of a generated edge.
  std::optional<uint64_t> find_edge_time(const Edge& edge) const;

 private:
  void add_edge_set(EdgeType type, Endpoints sources, Endpoints targets);
  void add_hub_edge_sets(double min_degree, double max_degree, uint64_t separate_hub_count);
  void add_regular_edge_set(EdgeType type, double edges_per_account);
  Endpoints create_accounts(uint64_t first_index, uint64_t edge_count, uint64_t max_degree) const;
  Endpoints assign_accounts(uint64_t first_index, DegreeSequence degrees) const;
  Endpoints create_neighbors(uint64_t count) const;

  GraphOptions options_;
  uint64_t account_count_;
  IdPermutation ids_;
  uint64_t edge_count_ = 0;
  uint64_t removable_edge_count_ = 0;
  size_t regular_edge_set_count_ = 0;
  std::vector<EdgeSet> edge_sets_;
};

// Iterates over the generated links of one list, newest first. Opening a hub's list at
// any link takes logarithmic time.
class LinkIterator {
 public:
  // Starts at the first link that follows `after`.
  LinkIterator(const GraphModel& model, ListId list, Link after = list_start);

  std::optional<NumberedLink> read_link();

 private:
  Direction direction_;
  // A list has links in at most one edge set that is sorted in its direction.
  const EdgeSet* sorted_set_ = nullptr;
  StubRange sorted_stubs_;
  uint64_t sorted_remaining_count_ = 0;
  std::vector<NumberedLink> other_links_;  // Ascending.
};

}  // namespace hivegraph::bench
