// One reactor's share of the deployment benchmark, as rows: the lists in three eighths of the hash
// space, of which it leads one, and the operations that reach them.
#pragma once

#include <array>
#include <string>
#include <vector>

#include "bench/model/graph_model.h"
#include "bench/workloads/zipf_distribution.h"
#include "slices/base_file.h"

namespace hivegraph::slices::benchmark {

inline constexpr uint64_t reactor_count = 8;
inline constexpr uint64_t replica_count = 3;
inline constexpr uint64_t shards_per_reactor = 48;  // That it leads.

using Prefix = std::array<char, packed_prefix_size_bytes>;
using Suffix = std::array<char, packed_suffix_size_bytes>;

struct Row {
  std::string_view get_prefix() const { return {prefix.data(), prefix.size()}; }
  std::string_view get_key() const { return {prefix.data(), packed_key_size_bytes}; }

  Prefix prefix;
  Suffix suffix;
};

// Shards below `shards_per_reactor` are led. Those from three times that are on other reactors.
uint64_t get_shard_index(const Prefix& prefix);
KeyRange get_shard_range(uint64_t shard_index);
Row create_row(const bench::ListId& list, const bench::Link& link);

// Returns the lists of each local shard, in key order.
std::vector<std::vector<bench::ListId>> list_local_lists(const bench::GraphModel& model);
absl::StatusOr<ShardImage> build_shard(SliceDirectory& directory, const bench::GraphModel& model,
                                       uint64_t shard_index, std::span<const bench::ListId> lists,
                                       const SliceLimits& limits, uint64_t& link_count);

struct Step {
  enum class Kind : uint8_t {
    Page,
    ContinuedPage,
    Observation,  // What the leader of an edge's source reads before it proposes a write.
    Put,
    Deletion,
  };

  Kind kind;
  uint8_t shard_index;
  Row row;
};

// Draws the operations of the whole cluster, and keeps the steps that reach this reactor.
class StepGenerator {
 public:
  StepGenerator(const bench::GraphModel& model, bool rotates_hot_keys);

  // Appends the steps of `operation_count` operations for each reactor.
  void generate_steps(uint64_t operation_count, std::vector<Step>& steps);

 private:
  struct Population {
    explicit Population(uint64_t count, uint64_t first = 0)
        : first_index(first), ranks(count), order(count) {}

    uint64_t first_index;
    bench::ZipfDistribution ranks;
    bench::ModularPermutation order;
  };
  struct TypeLists {
    uint64_t edge_count = 0;
    std::vector<std::pair<const bench::EdgeSet*, Population>> directions;
  };

  uint64_t draw_index(const Population& population, uint64_t quarter);
  bench::EdgeType draw_type();
  bench::ListId draw_read_list(bench::Direction direction);
  void add_hub_page(std::vector<Step>& steps);
  bench::Edge draw_new_edge();
  bench::Edge draw_removed_edge();

  const bench::GraphModel& model_;
  const bool rotates_hot_keys_;
  bench::RandomGenerator random_{1};
  Population hubs_;
  Population accounts_;
  Population absent_accounts_;
  std::vector<TypeLists> types_;
  uint64_t operation_count_ = 0;
  std::vector<bench::Edge> added_edges_;
};

}  // namespace hivegraph::slices::benchmark
