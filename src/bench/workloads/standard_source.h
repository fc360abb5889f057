// The operations of the standard workload. docs/benchmarking.md lists the mix.
#pragma once

#include <deque>
#include <string>
#include <vector>

#include "bench/workloads/graph_source.h"

namespace hivegraph::bench {

class StandardSource final : public GraphSource {
 public:
  StandardSource(ExpectedGraph& graph, const SourceOptions& options);

  bool create_operation(Operation& operation) override;
  Verdict complete_operation(const Operation& operation, const Outcome& outcome) override;

 private:
  // The hubs, or the other accounts.
  struct Population {
    Population(uint64_t first_index, uint64_t count)
        : first_index(first_index), ranks(count), order(count) {}

    uint64_t first_index;
    ZipfDistribution ranks;
    ModularPermutation order;
  };

  struct OpenScan {
    ListId list;
    uint64_t last_neighbor;
    std::string cursor;
  };

  enum class Access : uint8_t { Read, Write };

  ListId draw_list(const Population& population, Direction direction, Access access,
                   const Operation& operation);
  void create_page(Operation& operation, OperationClass operation_class, ListId list);
  void create_hub_page(Operation& operation);
  void create_add(Operation& operation);
  void create_removal(Operation& operation);

  Population hubs_;
  Population accounts_;
  uint64_t hot_key_seed_;
  std::deque<OpenScan> open_scans_;
  std::vector<Edge> added_edges_;  // A sample of the acknowledged adds, mostly recent ones.
};

}  // namespace hivegraph::bench
