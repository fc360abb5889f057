#pragma once

#include "simulation/simulated_cluster.h"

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

 private:
  Task<> run_connection(bool must_succeed);

  SimulatedCluster& cluster_;
  SimulatedRuntime runtime_;
  uint64_t connection_count_ = 0;
};

}  // namespace hivegraph::simulation
