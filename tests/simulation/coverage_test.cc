#include "simulation/coverage.h"

#include <gtest/gtest.h>

namespace hivegraph::simulation {
namespace {

[[noreturn]] void run_child_seed(Coverage& coverage, bool has_rare_event) {
  count_event<"frequent event">(5);
  if (has_rare_event) count_event<"rare event">();
  coverage.add_seed();
  std::_Exit(0);
}

TEST(CoverageDeathTest, CountsSeedsOfChildProcessesAndListsEventsThatNeverOccurred) {
  Coverage coverage;
  for (int seed = 0; seed < 2; ++seed) {
    EXPECT_EXIT(run_child_seed(coverage, /*has_rare_event=*/false), testing::ExitedWithCode(0), "");
  }
  EXPECT_EQ(coverage.get_seed_counts().at("frequent event"), 2);
  EXPECT_EQ(coverage.get_seed_counts().at("rare event"), 0);
}

}  // namespace
}  // namespace hivegraph::simulation
