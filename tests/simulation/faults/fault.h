#pragma once

#include <span>
#include <string_view>

#include "simulation/simulated_cluster.h"
#include "simulation/workloads/workload.h"

namespace hivegraph::simulation {

struct FaultContext {
  SimulatedCluster& cluster;
  Workload& workload;
  // How many more disks can lose data before a repair, with every shard keeping a majority.
  uint32_t disk_loss_budget = 0;
  // A corruption can stay undetected, so its share of the budget is never restored.
  uint32_t corrupted_disk_count = 0;
  bool has_decommissioned_node = false;

  // Waits for the duration of a fault, which is below or above the timeouts that detect it.
  Task<> wait_for_fault_end() const {
    return cluster.sleep_for({0ms, draw_choice<Duration>(cluster, {20ms, 500ms, 2s, 2s, 7s})});
  }
};

// A task injects its fault at `node`, or wherever else it applies, and ends it before it finishes.
struct Fault {
  std::string_view name;
  Task<> (*inject)(FaultContext& context, SimulatedNode& node);
};

std::span<const Fault> get_network_faults();
std::span<const Fault> get_process_faults();
std::span<const Fault> get_disk_faults();
std::span<const Fault> get_membership_faults();
std::span<const Fault> get_shard_faults();

// These also serve as parts of other faults.
Task<> isolate_node(FaultContext& context, SimulatedNode& node);
Task<> crash_node(FaultContext& context, SimulatedNode& node);
Task<> restart_nodes(FaultContext& context, std::vector<SimulatedNode*> nodes);
// Crashes, pauses or isolates the node with the identity `id`, if there is one.
Task<> interrupt_node(FaultContext& context, NodeId id);

}  // namespace hivegraph::simulation
