// The operations of the standard workload, and of its variant on the deployment graph.
// docs/benchmarking.md lists both mixes.
#pragma once

#include <deque>
#include <string>
#include <utility>
#include <vector>

#include "bench/workloads/graph_source.h"

namespace hivegraph::bench {

class StandardSource final : public GraphSource {
 public:
  StandardSource(ExpectedGraph& graph, const SourceOptions& options);

  bool create_operation(Operation& operation) override;
  Verdict complete_operation(const Operation& operation, const Outcome& outcome) override;

 private:
  // An interval of vertex indexes, or of the ranks of an edge set.
  struct Population {
    Population(uint64_t first_index, uint64_t count)
        : first_index(first_index), ranks(count), order(count) {}

    uint64_t first_index;
    ZipfDistribution ranks;
    ModularPermutation order;
  };

  struct TypeLists {
    uint64_t edge_count;
    // By direction: the edge set of this type that has the most lists, and the ranks of those.
    std::vector<std::pair<const EdgeSet*, Population>> directions;
  };

  struct OpenScan {
    ListId list;
    uint64_t last_neighbor;
    std::string cursor;
  };

  enum class Access : uint8_t { Read, Write };

  void advance_epoch(const Operation& operation);
  EdgeType draw_type();
  uint64_t draw_index(const Population& population, Direction direction, Access access);
  ListId draw_list(const Population& population, Direction direction, Access access,
                   EdgeType type = EdgeType::Follow);
  ListId draw_account_list_to_read(Direction direction);
  void create_page(Operation& operation, OperationClass operation_class, ListId list);
  void create_hub_page(Operation& operation);
  void create_add(Operation& operation);
  void create_removal(Operation& operation);

  bool is_deployment_;
  Population hubs_;
  Population accounts_;
  Population absent_accounts_;
  std::vector<TypeLists> types_;
  uint64_t hot_key_seed_;
  uint64_t epoch_ = 0;  // Selects the hot keys.
  uint64_t operation_count_ = 0;
  std::deque<OpenScan> open_scans_;
  std::vector<Edge> added_edges_;  // A sample of the acknowledged adds, mostly recent ones.
};

}  // namespace hivegraph::bench
