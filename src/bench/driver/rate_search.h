// Finds the highest rate that meets the latency target.
#pragma once

#include <functional>

#include "bench/driver/run_result.h"

namespace hivegraph::bench {

// Runs the workload at `rate`: briefly, or for its full duration if `is_confirmation`.
using RateTrial = std::function<RunResult(double rate, bool is_confirmation)>;

// Doubles and then bisects the rate to within 5%, and lowers it until a confirmation passes. A step
// that failed only because of a temporary disturbance does not limit the result.
// Returns the rate of that last trial, or zero if no rate passed or an answer was wrong.
double find_max_rate(double initial_rate, const RateTrial& run_trial);

}  // namespace hivegraph::bench
