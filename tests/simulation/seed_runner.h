#pragma once

#include <cstdint>
#include <string>

namespace hivegraph::simulation {

// Simulates one cluster from its creation through faults to the final checks. Aborts on a
// violation. Returns a one-line summary with a fingerprint that depends on every random draw.
std::string run_seed(uint64_t seed, bool records_changes);

}  // namespace hivegraph::simulation
