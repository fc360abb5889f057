#pragma once

#include "simulation/workloads/change_workload.h"
#include "simulation/workloads/graph_model.h"
#include "simulation/workloads/key_value_workload.h"
#include "simulation/workloads/resp_workload.h"

namespace hivegraph::simulation {

// An open-loop mix of all client operations, so that an unresponsive node does not lower the load.
class Workload {
 public:
  explicit Workload(SimulatedCluster& cluster)
      : cluster_(cluster),
        graph_(cluster),
        key_value_(cluster),
        resp_(cluster),
        scans_vertices_(cluster.draw_boolean(0.5)),
        has_conditional_writes_(cluster.draw_boolean(0.5)) {}

  GraphModel& get_graph() { return graph_; }
  KeyValueWorkload& get_key_value() { return key_value_; }
  RespWorkload& get_resp() { return resp_; }
  ChangeWorkload& get_changes() { return changes_; }

  Task<> load_graph();
  // Removes all edges in the background. Most sub-partitions then stay empty for long enough to be
  // sealed.
  void start_purge();
  // Operations can still be in progress afterwards.
  Task<> generate_load(Duration duration);
  // Starts `operation_count` operations within a few milliseconds each.
  Task<> generate_burst(uint64_t operation_count);
  Task<> wait_until_idle();
  Task<> write_edge(TrackedEdge& edge);
  // Adds `edge`, then removes and repairs it concurrently, and waits until the workload is idle.
  Task<> repair_during_removal(TrackedEdge& edge);

 private:
  void start_operation(Task<> operation);
  Task<> run_operation();
  Task<> read_edge(TrackedEdge& edge);
  Task<> run_query(TrackedEdge& edge);

  SimulatedCluster& cluster_;
  GraphModel graph_;
  KeyValueWorkload key_value_;
  RespWorkload resp_;
  ChangeWorkload changes_{cluster_, graph_, key_value_};
  bool scans_vertices_;
  bool has_conditional_writes_;
  size_t pending_operation_count_ = 0;
};

}  // namespace hivegraph::simulation
