// A seeded, single-threaded simulation of machines, their processes and the network between them.
//
//   Simulation simulation(seed);
//   SimulatedRuntime runtime(simulation.add_machine("node1"), /*reactor_count=*/2);
//   Component component(runtime);
//   ASSERT_TRUE(simulation.run_until([&] { return component.is_ready(); }));
//
// Destroy a node's objects before its runtime, and all runtimes before the simulation.
#pragma once

#include <deque>
#include <string>

#include "simulated_runtime/machine.h"
#include "simulated_runtime/scheduler.h"
#include "simulated_runtime/simulated_network.h"
#include "simulated_runtime/simulated_runtime.h"

namespace hivegraph::simulation {

class Simulation : public Scheduler {
 public:
  explicit Simulation(uint64_t seed) : Scheduler(seed) {}

  // Processes on the machine listen on addresses of the form `host`:PORT.
  Machine& add_machine(const std::string& host) {
    return machines_.emplace_back(*this, network_, host);
  }

  SimulatedNetwork& get_network() { return network_; }

 private:
  SimulatedNetwork network_{*this};
  std::deque<Machine> machines_;
};

}  // namespace hivegraph::simulation
