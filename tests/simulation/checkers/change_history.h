// Compares the change stream of one register with the writes of its history.
#pragma once

#include <optional>
#include <vector>

#include "simulation/checkers/linearizability.h"

namespace hivegraph::simulation {

// The effect of one record, in the terms of Operation.
struct StreamedChange {
  std::optional<uint64_t> new_value;
  std::optional<uint64_t> new_properties;
};

struct StreamCoverage {
  Duration start_time{};     // Writes that started earlier can be missing.
  bool is_complete = false;  // Otherwise the last writes can be missing too.
};

// Succeeds if each change is the effect of another write of `history`, if their order agrees with
// the intervals of those writes, and if no write that is known to have taken effect is left out.
absl::Status check_streamed_changes(const History& history,
                                    const std::vector<StreamedChange>& changes,
                                    StreamCoverage coverage);

}  // namespace hivegraph::simulation
