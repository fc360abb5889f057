#include "server/frontend/load_shedder.h"

#include <gtest/gtest.h>

namespace hivegraph::server {
namespace {

class LoadShedderTest : public testing::Test {
 protected:
  LoadShedderTest() { shedder.record_first_request(now); }

  void wait_for_window(Duration duration) {
    ASSERT_FALSE(shedder.record_full_window(now));
    shedder.record_replies(now += duration, one_reply);
  }

  Duration measure_time_until_refusal(Duration round_duration = 10ms) {
    const MonotonicTime start_time = now;
    while (!shedder.record_full_window(now)) {
      shedder.record_replies(now += round_duration, one_reply);
    }
    return now - start_time;
  }

  static constexpr LoadShedder::Replies one_reply{.count = 1, .pending_count = 1};
  SheddingCounts counts{.backlogged_count = LoadShedder::min_connection_count};
  ReactorShedder reactor_shedder;
  LoadShedder shedder{counts, reactor_shedder};
  MonotonicTime now{100s};
};

TEST_F(LoadShedderTest, RefusesAPersistentBacklog) {
  EXPECT_EQ(measure_time_until_refusal(), LoadShedder::min_backlog_duration);
}

TEST_F(LoadShedderTest, RefusesNothingOfANewConnectionUntilItReads) {
  shedder.record_command(/*is_write=*/true);
  for (int count = 0; count < 400; ++count) ASSERT_NO_FATAL_FAILURE(wait_for_window(10ms));
  shedder.record_command(/*is_write=*/false);
  EXPECT_LE(measure_time_until_refusal(), LoadShedder::min_backlog_duration);
}

TEST_F(LoadShedderTest, LetsTheBacklogOfAnOutageDrain) {
  wait_for_window(700ms);
  wait_for_window(300ms);
  EXPECT_GT(measure_time_until_refusal(), 3s);
}

TEST_F(LoadShedderTest, RefusesTheBacklogIfRepliesStaySlowAfterAnOutage) {
  wait_for_window(1500ms);
  EXPECT_LE(measure_time_until_refusal(/*round_duration=*/300ms), 2s);
}

TEST_F(LoadShedderTest, RefusesNothingWhileTheOldestRequestIsBlocked) {
  for (int count = 0; count < 400; ++count) ASSERT_FALSE(shedder.record_full_window(now += 10ms));
}

TEST_F(LoadShedderTest, RefusesTheBacklogOfRecurringStallsBeforeItsWritesExpire) {
  const MonotonicTime start_time = now;
  for (int round = 0; !shedder.record_full_window(now, now - start_time); ++round) {
    shedder.record_replies(now += round % 10 == 0 ? 300ms : 10ms, one_reply);
    ASSERT_LT(now - start_time, 2500ms);
  }
  EXPECT_GE(now - start_time, 2s);
}

TEST_F(LoadShedderTest, BoundsTheCatchUpAfterALongOutage) {
  wait_for_window(60s);
  EXPECT_LE(measure_time_until_refusal(), 6s);
}

}  // namespace
}  // namespace hivegraph::server
