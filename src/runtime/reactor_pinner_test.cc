#include "runtime/reactor_pinner.h"

#include <gtest/gtest.h>

namespace hivegraph {
namespace {

constexpr PinningPolicy::Usage waiting_beside_idle_cores{.idle_cores = 2, .max_waiting_cores = 0.3};

TEST(PinningPolicyTest, KeepsReactorsPinnedUnlessOneWaitsBesideIdleCores) {
  PinningPolicy policy;
  policy.record_interval({.idle_cores = 2, .max_waiting_cores = 0.02});
  policy.record_interval({.idle_cores = 0.3, .max_waiting_cores = 0.3});
  EXPECT_TRUE(policy.is_pinned());
  policy.record_interval(waiting_beside_idle_cores);
  EXPECT_FALSE(policy.is_pinned());
}

TEST(PinningPolicyTest, SuccessfulReleaseLastsUntilNoCoreIsIdle) {
  PinningPolicy policy;
  policy.record_interval(waiting_beside_idle_cores);
  policy.record_interval({.idle_cores = 2, .max_waiting_cores = 0.05});
  policy.record_interval({.idle_cores = 0.3, .max_waiting_cores = 0.3});
  EXPECT_FALSE(policy.is_pinned());
  policy.record_interval({.idle_cores = 0.1, .max_waiting_cores = 0.3});
  EXPECT_TRUE(policy.is_pinned());
}

TEST(PinningPolicyTest, UselessReleaseIsUndoneAndRetriedLater) {
  PinningPolicy policy;
  policy.record_interval(waiting_beside_idle_cores);
  for (int index = 0; index <= PinningPolicy::retry_interval_count; ++index) {
    policy.record_interval(waiting_beside_idle_cores);
    ASSERT_TRUE(policy.is_pinned());
  }
  policy.record_interval(waiting_beside_idle_cores);
  EXPECT_FALSE(policy.is_pinned());
}

}  // namespace
}  // namespace hivegraph
