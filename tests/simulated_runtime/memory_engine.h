#pragma once

#include "simulated_runtime/simulated_disk.h"
#include "storage/engine.h"

namespace hivegraph::simulation {

// Opens or creates an engine whose rows are one file in `directory`, so they are copied, renamed,
// corrupted and removed with it.
absl::StatusOr<std::unique_ptr<storage::Engine>> open_memory_engine(SimulatedDisk& disk,
                                                                    const std::string& directory);

}  // namespace hivegraph::simulation
