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

}  // namespace
}  // namespace hivegraph::bench
