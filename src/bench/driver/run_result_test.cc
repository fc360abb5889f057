#include "bench/driver/run_result.h"

#include <gtest/gtest.h>

namespace hivegraph::bench {
namespace {

TEST(RunResultTest, MergeCountsTheCpuTimeOfEachServerOnce) {
  RunResult merged{.cpu_seconds_by_server = {{{"first", 1}, {"shared", 2}}}};
  merged.merge_from({.cpu_seconds_by_server = {{{"shared", 2}, {"last", 4}}}});
  merged.merge_from(RunResult());
  EXPECT_EQ(merged.get_server_cpu_seconds(), 7);
}

TEST(RunResultTest, MergedCpuTimeIsUnknownIfOneClientLacksIt) {
  RunResult merged{.cpu_seconds_by_server = {{{"first", 1}, {"second", 2}}}};
  merged.merge_from({.cpu_seconds_by_server = std::nullopt});
  EXPECT_EQ(merged.get_server_cpu_seconds(), std::nullopt);
}

TEST(RunResultTest, OneSlowMinuteMissesTheLatencyTarget) {
  RunResult result{.duration_seconds = 120};
  result.get_second(0).completed_count = 1;
  for (const size_t minute : {0, 1}) result.get_minute(minute)[0].record_latency(1000, 1000);
  result.classes[0].record_latency(1000, 2000);
  result.classes[0].record_latency(50'000, 15);
  EXPECT_TRUE(result.meets_latency_target());
  result.get_minute(1)[0].record_latency(50'000, 15);
  EXPECT_FALSE(result.meets_latency_target());
}

}  // namespace
}  // namespace hivegraph::bench
