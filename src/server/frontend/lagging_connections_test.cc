#include <gtest/gtest.h>

#include <deque>
#include <functional>

#include "server/frontend/load_shedder.h"

namespace hivegraph::server {
namespace {

constexpr Duration time_step = 10ms;

// Equal connections, each of which is answered in order at `reply_count_per_step_`.
class LaggingConnectionsTest : public testing::Test {
 protected:
  // Returns how many commands a client with that many unanswered ones sends in one step.
  using Client = std::function<size_t(size_t pending_count)>;

  static Client send_steadily(size_t count_per_step) {
    return [=](size_t /*pending_count*/) { return count_per_step; };
  }

  void open_connections(size_t count, bool is_write = false) {
    for (size_t index = 0; index < count; ++index) {
      shedders_.emplace_back(counts_, reactor_shedder_).record_command(is_write);
    }
  }

  bool is_shedding() const { return shedders_.front().get_state() != SheddingState::Off; }

  // Returns the time until the connections shed by destination, or `duration`.
  Duration run_until_shedding(const Client& client, Duration duration) {
    const MonotonicTime start_time = now_;
    while (now_ < start_time + duration && !is_shedding()) {
      run_step(client);
    }
    return now_ - start_time;
  }

  void run_step(const Client& client) {
    if (arrival_times_.empty()) {
      for (LoadShedder& shedder : shedders_) shedder.record_first_request(now_);
    }
    arrival_times_.insert(arrival_times_.end(), client(arrival_times_.size()), now_);
    now_ += time_step;
    const size_t count = std::min(reply_count_per_step_, arrival_times_.size());
    if (count == 0) return;
    const LoadShedder::Replies replies{count, now_ - arrival_times_.front(),
                                       arrival_times_.size() - count};
    for (LoadShedder& shedder : shedders_) shedder.record_replies(now_, replies);
    for (size_t index = 0; index < count; ++index) arrival_times_.pop_front();
  }

  // Each connection gets one reply for each `latency`.
  void run_unpipelined_clients(Duration latency, Duration duration) {
    for (const MonotonicTime end_time = now_ + duration; now_ < end_time;) {
      for (LoadShedder& shedder : shedders_) {
        now_ += latency / std::ssize(shedders_);
        shedder.record_replies(now_, {.count = 1, .latency = latency});
      }
    }
  }

  SheddingCounts counts_;
  ReactorShedder reactor_shedder_;
  std::deque<LoadShedder> shedders_;
  std::deque<MonotonicTime> arrival_times_;
  size_t reply_count_per_step_ = 20;
  MonotonicTime now_{100s};
};

TEST_F(LaggingConnectionsTest, ShedsOnceAGrowingBacklogDelaysRepliesByAThirdOfTheTimeout) {
  open_connections(4);
  EXPECT_EQ(run_until_shedding(send_steadily(20), 10s), 10s);
  EXPECT_EQ(run_until_shedding(send_steadily(40), 2900ms), 2900ms);
  EXPECT_LT(run_until_shedding(send_steadily(40), 10s), 500ms);
}

TEST_F(LaggingConnectionsTest, ShedsSoonerWhereRequestsAreUsuallyFast) {
  reactor_shedder_.set_usual_request_age(1ms);
  open_connections(4);
  EXPECT_LT(run_until_shedding(send_steadily(40), 10s), 700ms);
}

TEST_F(LaggingConnectionsTest, ShedsASlightOverloadToo) {
  open_connections(4);
  EXPECT_EQ(run_until_shedding(send_steadily(21), 31s), 31s);
  EXPECT_LT(run_until_shedding(send_steadily(21), 10s), 4s);
}

TEST_F(LaggingConnectionsTest, ShedsASlightOverloadSoonerWhereRequestsAreUsuallyFast) {
  reactor_shedder_.set_usual_request_age(1ms);
  open_connections(4);
  // An excess of 5% delays the replies by 0.3 s after 6 s.
  EXPECT_EQ(run_until_shedding(send_steadily(21), 6s), 6s);
  EXPECT_LT(run_until_shedding(send_steadily(21), 10s), 1s);
}

TEST_F(LaggingConnectionsTest, ShedsWhileRefusalsContinueAndNoLonger) {
  open_connections(4);
  run_until_shedding(send_steadily(40), 10s);
  for (int step = 0; step < 1000; ++step) {
    reactor_shedder_.record_refusal(now_);
    run_step(send_steadily(10));
    ASSERT_TRUE(is_shedding());
  }
  EXPECT_EQ(shedders_.front().get_state(), SheddingState::Continuing);
  for (int step = 0; step < ReactorShedder::quiet_duration / time_step; ++step) {
    run_step(send_steadily(10));
  }
  EXPECT_EQ(counts_.lagging_count, 0);
}

TEST_F(LaggingConnectionsTest, DelaysFewerThanFourConnections) {
  open_connections(3);
  EXPECT_EQ(run_until_shedding(send_steadily(40), 10s), 10s);
}

TEST_F(LaggingConnectionsTest, DelaysBulkLoads) {
  open_connections(4, /*is_write=*/true);
  EXPECT_EQ(run_until_shedding(send_steadily(40), 10s), 10s);
}

TEST_F(LaggingConnectionsTest, DelaysFinitePipelines) {
  open_connections(4);
  const Client client = [](size_t pending_count) { return pending_count == 0 ? 5000 : 0; };
  EXPECT_EQ(run_until_shedding(client, 20s), 20s);
}

TEST_F(LaggingConnectionsTest, DelaysClientsThatLimitTheirOutstandingCommands) {
  open_connections(4);
  const Client client = [](size_t pending_count) { return 1000 - pending_count; };
  for (const size_t reply_count : {1000, 100, 20, 5, 50, 1}) {
    reply_count_per_step_ = reply_count;
    EXPECT_EQ(run_until_shedding(client, 10s), 10s);
  }
}

TEST_F(LaggingConnectionsTest, DelaysTheBacklogOfAFailover) {
  open_connections(4);
  reply_count_per_step_ = 0;
  EXPECT_EQ(run_until_shedding(send_steadily(15), 2s), 2s);
  reply_count_per_step_ = 20;
  EXPECT_EQ(run_until_shedding(send_steadily(15), 10s), 10s);
}

TEST_F(LaggingConnectionsTest, DelaysTheBacklogOfAFailoverThatFollowsSomeGrowth) {
  open_connections(4);
  EXPECT_EQ(run_until_shedding(send_steadily(30), 1s), 1s);
  reply_count_per_step_ = 0;
  EXPECT_EQ(run_until_shedding(send_steadily(15), 2s), 2s);
  reply_count_per_step_ = 20;
  EXPECT_EQ(run_until_shedding(send_steadily(15), 10s), 10s);
}

TEST_F(LaggingConnectionsTest, DelaysTheBacklogsOfEverLongerStalls) {
  open_connections(4);
  for (Duration stall = 50ms; stall < 2s; stall += stall / 4) {
    reply_count_per_step_ = 0;
    ASSERT_GE(run_until_shedding(send_steadily(10), stall), stall);
    reply_count_per_step_ = 30;
    for (; arrival_times_.size() > 100; run_step(send_steadily(10))) ASSERT_FALSE(is_shedding());
  }
}

TEST_F(LaggingConnectionsTest, ShedsForAnExhaustedPoolOfUnpipelinedConnections) {
  open_connections(500);
  run_unpipelined_clients(/*latency=*/100ms, 5s);
  EXPECT_FALSE(is_shedding());
  run_unpipelined_clients(/*latency=*/400ms, 2s);
  EXPECT_TRUE(is_shedding());
  run_unpipelined_clients(/*latency=*/10ms, 2s);
  EXPECT_FALSE(is_shedding());
}

TEST_F(LaggingConnectionsTest, DelaysASmallPoolAndOneThatAwaitsAFailover) {
  open_connections(100);
  run_unpipelined_clients(/*latency=*/1s, 10s);
  EXPECT_FALSE(is_shedding());
  open_connections(2000);
  now_ += 2s;
  for (LoadShedder& shedder : shedders_) shedder.record_replies(now_, {.count = 1, .latency = 2s});
  for (int round = 0; round < 200; ++round) {
    run_unpipelined_clients(/*latency=*/10ms, 10ms);
    ASSERT_FALSE(is_shedding());
  }
}

}  // namespace
}  // namespace hivegraph::server
