#pragma once

#include <list>

#include "simulation/simulated_cluster.h"
#include "simulation/workloads/resp_pipeline.h"

namespace hivegraph::simulation {

// RESP clients on a machine of their own. Each connection sends one pipeline on keys and edges that
// no other uses, so its replies must be those of a sequential execution.
class RespWorkload {
 public:
  explicit RespWorkload(SimulatedCluster& cluster)
      : cluster_(cluster), runtime_(cluster.add_machine("client")) {}

  // The client can be slow to read, or disconnect early.
  Task<> run_pipeline() { return run_connection(/*must_succeed=*/false); }
  // Checks that every command of a pipeline succeeds.
  Task<> check_pipeline_succeeds() { return run_connection(/*must_succeed=*/true); }
  // A forced recovery can lose writes only of the pipelines that were open when the majority was
  // lost. Their other writes expire before it begins.
  void record_lost_majority() { pipelines_at_loss_ = open_pipelines_; }
  void begin_forced_recovery();
  // The storage keys of those lost writes.
  const std::vector<std::string>& get_reverted_keys() const { return reverted_keys_; }

 private:
  Task<> run_connection(bool must_succeed);

  SimulatedCluster& cluster_;
  SimulatedRuntime runtime_;
  uint64_t connection_count_ = 0;
  std::list<RespPipeline*> open_pipelines_;
  std::list<RespPipeline*> pipelines_at_loss_;
  std::vector<std::string> reverted_keys_;
};

}  // namespace hivegraph::simulation
