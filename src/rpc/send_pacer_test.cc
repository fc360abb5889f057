#include "rpc/send_pacer.h"

#include <gtest/gtest.h>

namespace hivegraph::rpc {
namespace {

constexpr Duration min_round_trip_time = 800us;

class SendPacerTest : public testing::Test {
 protected:
  // Returns the interval, after its burst, of a sender that always has a batch.
  Duration measure_interval(Urgency urgency) {
    Duration interval{};
    for (int index = 0; index <= SendPacer::burst_count; ++index) {
      interval = std::max<Duration>(pacer_.get_next_send_time(urgency) - now_, 0ns);
      now_ += interval;
      pacer_.record_batch(now_, min_round_trip_time);
    }
    return interval;
  }

  // The peer's clock has another origin, and the peer answers after 3 ms.
  void exchange_frames(Duration round_trip_time, int frame_count) {
    for (int index = 0; index < frame_count; ++index) {
      const MonotonicTime arrival_time = now_ + 1h + round_trip_time / 2;
      peer_.record_received_timestamps(arrival_time, pacer_.create_timestamps(now_));
      now_ += round_trip_time + 3ms;
      pacer_.record_received_timestamps(now_, peer_.create_timestamps(arrival_time + 3ms));
    }
  }

  // The timestamps wrap around during a test.
  MonotonicTime now_{(int64_t{1} << 32) * 1us - 50ms};
  SendPacer pacer_;
  SendPacer peer_;
};

TEST_F(SendPacerTest, DoesNotDelayBurstsAtLightLoad) {
  for (int round = 0; round < 10; ++round, now_ += SendPacer::burst_count * min_round_trip_time) {
    for (int index = 0; index < SendPacer::burst_count; ++index) {
      ASSERT_LE(pacer_.get_next_send_time(Urgency::Normal), now_);
      pacer_.record_batch(now_, min_round_trip_time);
    }
  }
}

TEST_F(SendPacerTest, BusyLinkSendsOncePerRoundTripAndUrgentBatchesSooner) {
  exchange_frames(min_round_trip_time, 100);
  EXPECT_EQ(measure_interval(Urgency::Normal), min_round_trip_time);
  EXPECT_EQ(measure_interval(Urgency::Urgent), min_round_trip_time / 4);
  EXPECT_LE(pacer_.get_next_send_time(Urgency::Normal), now_ + min_round_trip_time);
}

TEST_F(SendPacerTest, IntervalFollowsQueueingDelayUpToLimit) {
  exchange_frames(min_round_trip_time + 5ms, 200);
  EXPECT_NEAR(measure_interval(Urgency::Normal) / 1us, 5000, 10);
  exchange_frames(50ms, 200);
  EXPECT_EQ(measure_interval(Urgency::Normal), SendPacer::max_interval);
  EXPECT_EQ(pacer_.get_poll_interval(), 500us);
  exchange_frames(min_round_trip_time, 32);
  EXPECT_EQ(measure_interval(Urgency::Normal), min_round_trip_time);
  EXPECT_EQ(pacer_.get_poll_interval(), 200us);
}

TEST_F(SendPacerTest, IgnoresSingleStallAndOldSamples) {
  exchange_frames(min_round_trip_time, 100);
  exchange_frames(80ms, 1);
  EXPECT_EQ(measure_interval(Urgency::Normal), min_round_trip_time);
  exchange_frames(10ms, 200);
  now_ += 1s;
  EXPECT_EQ(measure_interval(Urgency::Normal), min_round_trip_time);
}

TEST_F(SendPacerTest, HardlyDelaysVeryShortLink) {
  exchange_frames(5ms, 200);
  for (int index = 0; index < 10; ++index) pacer_.record_batch(now_, /*min_round_trip_time=*/10us);
  EXPECT_EQ(pacer_.get_next_send_time(Urgency::Normal), now_ + 200us);
}

TEST(LongestRoundTripTest, ForgetsLinkThatIsNoLongerUsed) {
  LongestRoundTrip longest;
  const MonotonicTime start_time{1s};
  EXPECT_EQ(longest.add_sample(start_time, 2ms), 2ms);
  EXPECT_EQ(longest.add_sample(start_time + 1ms, 100us), 2ms);
  EXPECT_EQ(longest.add_sample(start_time + 1s, 100us), 100us);
}

}  // namespace
}  // namespace hivegraph::rpc
