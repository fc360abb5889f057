// The base of the workloads that read and write the generated graph.
#pragma once

#include <vector>

#include "bench/check/page_checker.h"
#include "bench/workloads/zipf_distribution.h"

namespace hivegraph::bench {

struct SourceOptions {
  uint64_t seed = 0;          // Differs between threads and clients.
  uint64_t hot_key_seed = 0;  // The same in all of them.
  // About two pages in this many are checked. With 1, all are, whatever that costs.
  uint64_t check_interval = 16;
  // The same instant on both clocks, and in every client. Hot keys change relative to it.
  Clock::time_point origin_time;
  uint64_t origin_unix_ms = 0;
};

// Records writes in the expected graph, checks every write and a sample of the pages, and follows
// a sample of the acknowledged writes with a read of each list that they changed.
class GraphSource : public OperationSource {
 public:
  Verdict complete_operation(const Operation& operation, const Outcome& outcome) override;
  bool create_probe(Operation& operation) final;

 protected:
  GraphSource(ExpectedGraph& graph, const SourceOptions& options)
      : graph_(graph), options_(options), random_(options.seed), checker_(graph) {}

  ExpectedGraph& get_graph() const { return graph_; }
  RandomGenerator& get_random() { return random_; }
  // Increases every 10 s.
  uint64_t get_epoch(const Operation& operation) const;
  bool draw_sample() { return random_() % options_.check_interval == 0; }

  // To continue a scan, also set `cursor`, and `tag` to the previous page's last neighbor.
  static void prepare_page(Operation& operation, OperationClass operation_class, ListId list,
                           bool is_checked);
  void prepare_add(Operation& operation, OperationClass operation_class, Edge edge);
  void prepare_removal(Operation& operation, const WritePlanner::Removal& removal);

 private:
  Verdict complete_page(const Operation& operation, const Outcome& outcome);
  Verdict complete_write(const Operation& operation, const Outcome& outcome);

  ExpectedGraph& graph_;
  SourceOptions options_;
  RandomGenerator random_;
  PageChecker checker_;
  std::vector<ListId> probes_;
  Clock::time_point next_check_time_;
};

}  // namespace hivegraph::bench
