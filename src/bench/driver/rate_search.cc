#include "bench/driver/rate_search.h"

#include <algorithm>
#include <cmath>

namespace hivegraph::bench {
namespace {

constexpr double resolution = 1.05;
constexpr double min_rate = 500;

}  // namespace

double find_max_rate(double initial_rate, const RateTrial& run_trial) {
  double passing_rate = 0;
  double failing_rate = 0;
  // The first increase is small, because a step far above capacity disturbs the following ones.
  double growth_factor = 1.3;
  bool has_repeated = false;
  for (double rate = initial_rate; failing_rate == 0 || failing_rate > resolution * passing_rate;) {
    const RunResult step = run_trial(rate, false);
    if (step.wrong_count > 0) return 0;
    // One stall fails a short step even far below capacity, so a step that kept up gets a second
    // trial. The confirmation alone decides the result, and is never repeated at the same rate.
    const bool has_kept_up = step.merge_classes().get_percentile_ms(50) < latency_target_ms / 2;
    has_repeated = !has_repeated && has_kept_up && !step.meets_latency_target();
    if (has_repeated) continue;
    (step.meets_latency_target() ? passing_rate : failing_rate) = rate;
    if (failing_rate == 0) {
      rate = std::round(rate * growth_factor);
      growth_factor = 2;
    } else {
      rate = std::round(passing_rate == 0 ? rate / 2 : std::sqrt(passing_rate * failing_rate));
    }
    if (passing_rate == 0 && rate < min_rate) return 0;
  }
  for (double reduction = 0.07; passing_rate >= min_rate; reduction *= 1.5) {
    const RunResult confirmation = run_trial(passing_rate, true);
    if (confirmation.wrong_count > 0) return 0;
    if (confirmation.meets_latency_target()) return passing_rate;
    passing_rate = std::round(passing_rate * std::max(1 - reduction, 0.5));
  }
  return 0;
}

}  // namespace hivegraph::bench
