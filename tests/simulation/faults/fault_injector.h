#pragma once

#include <vector>

#include "simulation/faults/fault.h"

namespace hivegraph::simulation {

// Declares an event for each kind of fault. A fault that can end without an effect also counts an
// event of its own where it takes effect.
void declare_fault_events();

// Injects overlapping faults. Each seed uses its own subset of the kinds, because a mix of all of
// them rarely repeats one kind often enough to reach its deep states.
class FaultInjector {
 public:
  FaultInjector(SimulatedCluster& cluster, Workload& workload);

  // Requires a fully replicated cluster. Starts faults during `duration`, under load, and finishes
  // when all of them have ended.
  Task<> inject_faults(Duration duration);
  bool has_corrupted_disk() const { return context_.corrupted_disk_count > 0; }
  uint64_t get_fault_count() const { return fault_count_; }

 private:
  void start_task(Task<> task);
  Task<> repeat_faults(std::span<const Fault> faults, Duration max_interval, Duration end_time);
  Task<> run_fault(Fault fault);

  FaultContext context_;
  std::vector<Fault> enabled_faults_;
  size_t running_task_count_ = 0;
  uint64_t fault_count_ = 0;
};

}  // namespace hivegraph::simulation
