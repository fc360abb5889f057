#include "bench/driver/rate_search.h"

#include <gtest/gtest.h>

namespace hivegraph::bench {
namespace {

RunResult create_result(bool passes) {
  RunResult result{.duration_seconds = 1};
  result.get_class(OperationClass::Add).record_latency(passes ? 1000 : 50'000);
  result.get_second(0).completed_count = 1;
  return result;
}

TEST(RateSearchTest, ConvergesFromBelowAndAbove) {
  for (const double initial_rate : {200'000, 5'000'000}) {
    int trial_count = 0;
    const double rate = find_max_rate(initial_rate, [&](double trial_rate, bool) {
      ++trial_count;
      return create_result(trial_rate <= 1e6);
    });
    EXPECT_NEAR(rate, 975'000, 25'000);
    EXPECT_LE(trial_count, 11);
  }
}

TEST(RateSearchTest, ExceedsRatesThatFailedDuringInitialDisturbance) {
  for (const int disturbed_trial_count : {1, 2, 5}) {
    int trial_count = 0;
    const double rate = find_max_rate(500'000, [&](double trial_rate, bool) {
      return create_result(++trial_count > disturbed_trial_count && trial_rate <= 1e6);
    });
    EXPECT_NEAR(rate, 975'000, 25'000) << "disturbed_trial_count " << disturbed_trial_count;
  }
}

TEST(RateSearchTest, ExceedsRateThatFailedOnceAfterPass) {
  int trial_count = 0;
  const double rate = find_max_rate(500'000, [&](double trial_rate, bool) {
    return create_result(++trial_count != 2 && trial_rate <= 1e6);
  });
  EXPECT_NEAR(rate, 975'000, 25'000);
}

TEST(RateSearchTest, ReturnsOnlyConfirmedRate) {
  const double rate = find_max_rate(1e6, [](double trial_rate, bool is_confirmation) {
    return create_result(trial_rate <= (is_confirmation ? 850'000 : 1e6));
  });
  EXPECT_NEAR(rate, 800'000, 50'000);
}

TEST(RateSearchTest, ReturnsZeroIfNoRatePassesOrAnAnswerIsWrong) {
  EXPECT_EQ(find_max_rate(1e6, [](double, bool) { return create_result(false); }), 0);
  RunResult wrong = create_result(true);
  wrong.record_verdict({true, "violation"});
  EXPECT_EQ(find_max_rate(1e6, [&](double, bool) { return wrong; }), 0);
}

}  // namespace
}  // namespace hivegraph::bench
