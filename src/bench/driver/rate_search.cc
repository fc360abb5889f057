#include "bench/driver/rate_search.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace hivegraph::bench {
namespace {

constexpr double resolution = 1.05;
constexpr double min_rate = 500;

enum class StepResult : uint8_t { Passed, Failed, WrongAnswer };

StepResult run_step(double rate, const RateTrial& run_trial) {
  RunResult step = run_trial(rate, false);
  // One stall fails a short step even far below capacity, so a step that kept up gets a second
  // trial. The confirmation alone decides the result, and is never repeated at the same rate.
  const bool has_kept_up = step.merge_classes().get_percentile_ms(50) < latency_target_ms / 2;
  if (step.wrong_count == 0 && has_kept_up && !step.meets_latency_target()) {
    step = run_trial(rate, false);
  }
  if (step.wrong_count > 0) return StepResult::WrongAnswer;
  return step.meets_latency_target() ? StepResult::Passed : StepResult::Failed;
}

// Returns the highest rate whose step passed, or zero.
//
// A store is slow for a while after a load, a start or an overload. So a failure bounds the search
// only provisionally: the search ends at a failure that followed the highest pass, and one that
// preceded the first pass is repeated at once.
double search_steps(double initial_rate, const RateTrial& run_trial) {
  double passing_rate = 0;
  double failing_rate = 0;
  // The first increase is small, because a step far above capacity disturbs the following ones.
  double growth_factor = 1.3;
  for (double rate = initial_rate; rate >= std::min(min_rate, initial_rate);) {
    const StepResult result = run_step(rate, run_trial);
    if (result == StepResult::WrongAnswer) return 0;
    const bool is_first_pass = result == StepResult::Passed && passing_rate == 0;
    (result == StepResult::Passed ? passing_rate : failing_rate) = rate;
    if (passing_rate == 0) {
      rate = std::round(rate / 2);
    } else if (failing_rate <= passing_rate) {
      rate = std::round(rate * std::exchange(growth_factor, 2));
    } else if (failing_rate <= resolution * passing_rate && result == StepResult::Failed) {
      break;
    } else if (failing_rate <= resolution * passing_rate || is_first_pass) {
      rate = failing_rate;
      growth_factor = 1.3;
    } else {
      rate = std::round(std::sqrt(passing_rate * failing_rate));
    }
  }
  return passing_rate;
}

}  // namespace

double find_max_rate(double initial_rate, const RateTrial& run_trial) {
  double passing_rate = search_steps(initial_rate, run_trial);
  for (double reduction = 0.07; passing_rate >= min_rate; reduction *= 1.5) {
    const RunResult confirmation = run_trial(passing_rate, true);
    if (confirmation.wrong_count > 0) return 0;
    if (confirmation.meets_latency_target()) return passing_rate;
    passing_rate = std::round(passing_rate * std::max(1 - reduction, 0.5));
  }
  return 0;
}

}  // namespace hivegraph::bench
