#pragma once

#include <string>

#include "simulated_runtime/simulated_clock.h"
#include "simulated_runtime/simulated_disk.h"

namespace hivegraph::simulation {

class SimulatedNetwork;

// What outlives a process. Runs one SimulatedRuntime at a time.
struct Machine {
  Scheduler& scheduler;
  SimulatedNetwork& network;
  std::string host;
  SimulatedClock clock{scheduler};
  SimulatedDisk disk{scheduler};
};

}  // namespace hivegraph::simulation
