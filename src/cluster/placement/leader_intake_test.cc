#include "cluster/placement/leader_intake.h"

#include <gtest/gtest.h>

namespace hivegraph::cluster {
namespace {

constexpr LeaderOffer busy_offer{.requests_per_second = 2000,
                                 .source_requests_per_second = 100'000};

// Offers a leader every 10 ms for `duration`, and returns the number of accepted offers.
int count_transfers(const LeaderOffer& offer, double pressure, Duration duration,
                    double pending_fraction = 0) {
  LeaderIntake intake;
  int count = 0;
  for (Duration elapsed{}; elapsed < duration; elapsed += 10ms) {
    count +=
        intake.schedule_transfer(offer, pressure, pending_fraction, MonotonicTime(1h + elapsed))
            .ok();
  }
  return count;
}

TEST(LeaderIntakeTest, TakesLoadOfOnePeerInTenSeconds) {
  EXPECT_NEAR(count_transfers(busy_offer, /*pressure=*/0.5, 10s), 50, 2);
}

TEST(LeaderIntakeTest, WaitsForUnfinishedTransfers) {
  EXPECT_EQ(count_transfers(busy_offer, /*pressure=*/0.5, 10s, /*pending_fraction=*/0.3), 0);
}

TEST(LeaderIntakeTest, TakesIdleLeadersAtOnce) {
  EXPECT_EQ(count_transfers({}, /*pressure=*/10, 1s, /*pending_fraction=*/1), 100);
}

TEST(LeaderIntakeTest, TakesOneLeaderInThreeSecondsWhileSlowerThanSource) {
  EXPECT_EQ(count_transfers(busy_offer, /*pressure=*/2, 10s), 4);
}

TEST(LeaderIntakeTest, AcceptsEvacuationOnlyWhileFasterThanSource) {
  LeaderOffer offer = busy_offer;
  offer.is_evacuation = true;
  offer.source_pressure = 5;
  EXPECT_NEAR(count_transfers(offer, /*pressure=*/4, 10s), 100, 3);
  EXPECT_EQ(count_transfers(offer, /*pressure=*/6, 10s), 0);
}

}  // namespace
}  // namespace hivegraph::cluster
