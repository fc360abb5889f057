#include "bench/driver/histogram.h"

#include <gtest/gtest.h>

#include <cmath>

namespace hivegraph::bench {
namespace {

TEST(HistogramTest, PercentileIsCloseUpperBound) {
  for (uint64_t latency_us = 0; latency_us < 100'000'000; latency_us += 1 + latency_us / 100) {
    Histogram histogram;
    histogram.record_latency(latency_us);
    ASSERT_GE(histogram.get_percentile_ms(50), latency_us / 1000.0);
    ASSERT_LE(histogram.get_percentile_ms(50), 1.016 * latency_us / 1000);
  }
}

TEST(HistogramTest, FailuresHaveInfiniteLatency) {
  Histogram histogram;
  histogram.record_latency(100, 99);
  histogram.record_failures(1);
  EXPECT_EQ(histogram.get_percentile_ms(99), 0.1);
  histogram.record_failures(1);
  EXPECT_EQ(histogram.get_percentile_ms(99), INFINITY);
}

}  // namespace
}  // namespace hivegraph::bench
