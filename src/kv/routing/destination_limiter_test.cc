#include "kv/routing/destination_limiter.h"

#include <gmock/gmock.h>

#include <deque>
#include <random>
#include <span>
#include <vector>

namespace hivegraph::kv {
namespace {

constexpr Duration time_step = 1ms;

// A FIFO queue behind a link, with Poisson arrivals. Rates are per second.
struct Destination {
  NodeId node{};
  ShardId shard{};
  double arrival_rate = 5000;
  double service_rate = 20'000;
  double queued_fraction = 1;  // The other requests, such as cache hits, take no time.
  Duration round_trip = 1ms;

  std::deque<Duration> queued_start_times;
  std::deque<std::pair<Duration, Duration>> replies;  // Start and arrival times.
  double service_credit = 0;
  size_t refused_count = 0;
  std::vector<Duration> latencies;

  Duration get_p99_latency() {
    std::ranges::sort(latencies);
    return latencies.at(latencies.size() * 99 / 100);
  }
};

class DestinationLimiterTest : public testing::Test {
 protected:
  DestinationLimiterTest() {
    for (uint32_t index = 1; index <= 6; ++index) {
      destinations_.push_back({.node = NodeId{index}, .shard = ShardId{index}});
    }
  }

  // Clears the results first.
  void run_for(Duration duration, bool can_refuse = true) {
    for (Destination& destination : destinations_) {
      destination.refused_count = 0;
      destination.latencies.clear();
    }
    for (const Duration end_time = now_ + duration; now_ < end_time; now_ += time_step) {
      for (Destination& destination : destinations_) advance_destination(destination);
      if (can_refuse && now_ % DestinationLimiter::control_interval == 0ns) {
        limiter_.update_shares(sample_requests(), is_lagging_);
      } else if (!can_refuse && now_ % DestinationLimiter::baseline_interval == 0ns) {
        limiter_.update_baseline(sample_requests());
      }
    }
  }

  void advance_destination(Destination& destination) {
    const double step_seconds = time_step / 1.0s;
    const double share = limiter_.get_limit(destination.node, destination.shard).share;
    std::poisson_distribution<int> arrivals(destination.arrival_rate * step_seconds);
    for (int count = arrivals(random_); count > 0; --count) {
      if (!std::bernoulli_distribution(share)(random_)) {
        ++destination.refused_count;
      } else if (std::bernoulli_distribution(destination.queued_fraction)(random_)) {
        destination.queued_start_times.push_back(now_);
      }
    }
    destination.service_credit += destination.service_rate * step_seconds;
    for (; destination.service_credit >= 1; --destination.service_credit) {
      if (destination.queued_start_times.empty()) continue;
      destination.replies.emplace_back(destination.queued_start_times.front(),
                                       now_ + destination.round_trip);
      destination.queued_start_times.pop_front();
    }
    auto& replies = destination.replies;
    for (; !replies.empty() && replies.front().second <= now_; replies.pop_front()) {
      destination.latencies.push_back(now_ - replies.front().first);
    }
  }

  RouterSample sample_requests() const {
    RouterSample sample;
    for (const Destination& destination : destinations_) {
      const auto add_request = [&](Duration start_time) {
        sample[destination.node][destination.shard].push_back(now_ - start_time);
      };
      std::ranges::for_each(destination.queued_start_times, add_request);
      for (const auto& reply : destination.replies) add_request(reply.first);
    }
    return sample;
  }

  size_t count_refusals(size_t first_index = 0) const {
    size_t count = 0;
    for (const Destination& destination : std::span(destinations_).subspan(first_index)) {
      count += destination.refused_count;
    }
    return count;
  }

  DestinationLimiter limiter_;
  std::vector<Destination> destinations_;
  std::mt19937_64 random_{1};
  Duration now_{};
  bool is_lagging_ = true;
};

TEST_F(DestinationLimiterTest, KeepsASlowNodeBusyWithAShortQueueAtAnyLoad) {
  Destination& slow = destinations_[0];
  slow.service_rate = 4000;
  for (const double arrival_rate : {5000, 12'000, 40'000, 120'000}) {
    SCOPED_TRACE(arrival_rate);
    slow.arrival_rate = arrival_rate;
    run_for(3s);
    run_for(5s);
    EXPECT_GT(slow.latencies.size(), 0.85 * 5 * slow.service_rate);
    EXPECT_LT(slow.get_p99_latency(), 25ms);
    EXPECT_EQ(count_refusals(/*first_index=*/1), 0);
  }
}

TEST_F(DestinationLimiterTest, BoundsTheQueueOfADiskThatFewRequestsNeed) {
  Destination& slow = destinations_[0];
  slow.queued_fraction = 0.1;
  slow.service_rate = 250;
  run_for(2s);
  run_for(10s);
  EXPECT_GT(slow.latencies.size(), 0.4 * 10 * slow.service_rate);
  EXPECT_LT(slow.get_p99_latency(), 50ms);
  EXPECT_EQ(count_refusals(/*first_index=*/1), 0);
}

TEST_F(DestinationLimiterTest, DrainsAnEarlierQueueAndAdmitsEverythingAfterTheCause) {
  Destination& slow = destinations_[0];
  slow.service_rate = 2000;
  run_for(1s, /*can_refuse=*/false);
  run_for(3s);
  run_for(1s);
  EXPECT_LT(slow.get_p99_latency(), 25ms);
  slow.service_rate = 20'000;
  run_for(1s);
  EXPECT_FALSE(limiter_.has_reduced_share());
}

TEST_F(DestinationLimiterTest, LimitsNoFurtherNodeUnlessAClientLags) {
  destinations_[0].service_rate = 2000;
  run_for(2s);
  is_lagging_ = false;
  destinations_[1].round_trip = 300ms;
  run_for(5s);
  EXPECT_GT(destinations_[0].refused_count, 5 * 2500);
  EXPECT_EQ(count_refusals(/*first_index=*/1), 0);

  destinations_[1].round_trip = 1ms;
  destinations_[0].service_rate = 20'000;
  run_for(2s);
  destinations_[0].round_trip = 300ms;
  run_for(2s);
  EXPECT_EQ(count_refusals(), 0);
}

TEST_F(DestinationLimiterTest, RefusesNothingForNodesThatAreUsuallySlowInTurn) {
  for (size_t turn = 0; turn < 100; ++turn) {
    for (Destination& destination : destinations_) destination.round_trip = 10ms;
    destinations_[turn % destinations_.size()].round_trip = 80ms;
    run_for(300ms, /*can_refuse=*/turn >= 70);
    ASSERT_EQ(count_refusals(), 0);
  }
}

TEST_F(DestinationLimiterTest, RefusesOnlyTheCongestedShardOfANode) {
  destinations_[1].node = destinations_[0].node;
  destinations_[0].service_rate = 3000;
  run_for(2s);
  run_for(5s);
  EXPECT_LT(destinations_[0].get_p99_latency(), 25ms);
  EXPECT_LT(destinations_[1].refused_count, destinations_[0].refused_count / 20);
}

TEST_F(DestinationLimiterTest, DoesNotBlameANodeForAFewRequestsThatAwaitTheSlowOne) {
  RouterSample sample;
  for (uint32_t id = 1; id <= 6; ++id) sample[NodeId{id}][ShardId{id}].emplace_back(1ms);
  for (Duration age{}; age < 800ms; age += 4ms) sample[NodeId{1}][ShardId{1}].push_back(age);
  sample[NodeId{2}][ShardId{2}] = {10ms, 400ms};
  for (int count = 0; count < 20; ++count) limiter_.update_shares(sample, is_lagging_);
  EXPECT_LT(limiter_.get_limit(NodeId{1}, ShardId{1}).share, 0.01);
  EXPECT_EQ(limiter_.get_limit(NodeId{2}, ShardId{2}).share, 1);
}

TEST_F(DestinationLimiterTest, RefusesLittleForOneBlockedRequest) {
  RouterSample sample;
  for (uint32_t id = 1; id <= 6; ++id) sample[NodeId{id}][ShardId{id}].emplace_back(1ms);
  for (Duration age = 10ms; age < 1s; age += DestinationLimiter::control_interval) {
    sample[NodeId{1}][ShardId{7}] = {age};
    limiter_.update_shares(sample, is_lagging_);
    ASSERT_GT(limiter_.get_limit(NodeId{1}, ShardId{1}).share, 0.7);
  }
  EXPECT_FALSE(limiter_.has_reduced_share());
}

TEST_F(DestinationLimiterTest, RefusesNothingForALongLink) {
  destinations_[0].round_trip = 100ms;
  run_for(15s, /*can_refuse=*/false);
  run_for(5s);
  EXPECT_EQ(count_refusals(), 0);
}

TEST_F(DestinationLimiterTest, RefusesNothingForANodeThatIsOnlySlowerThanTheOthers) {
  destinations_[0].round_trip = 150ms;
  run_for(5s);
  EXPECT_EQ(count_refusals(), 0);
}

TEST_F(DestinationLimiterTest, RefusesNothingForADelayThatAllNodesShare) {
  run_for(5s, /*can_refuse=*/false);
  for (Destination& destination : destinations_) destination.round_trip = 60ms;
  run_for(5s);
  EXPECT_EQ(count_refusals(), 0);
}

TEST_F(DestinationLimiterTest, KeepsRefusingANodeThatHasBecomeVerySlow) {
  destinations_[0].round_trip = 300ms;
  run_for(2s);
  run_for(10s);
  EXPECT_LT(destinations_[0].latencies.size(), destinations_[0].refused_count / 50);
  EXPECT_LT(limiter_.get_limit(NodeId{1}, ShardId{1}).max_read_age, 150ms);
}

TEST_F(DestinationLimiterTest, EndsRefusalsThatDoNotLowerAShortDelay) {
  destinations_[0].round_trip = 15ms;
  destinations_[0].service_rate = 2000;
  run_for(1s);
  destinations_[0].service_rate = 20'000;
  bool has_refused = false;
  for (; now_ < 10s && (!has_refused || limiter_.has_reduced_share()); run_for(100ms)) {
    has_refused |= limiter_.has_reduced_share();
  }
  EXPECT_TRUE(has_refused);
  EXPECT_LT(now_, 10s);
}

TEST_F(DestinationLimiterTest, BoundsTheQueuesWhenAllNodesAreOverloaded) {
  for (Destination& destination : destinations_) destination.service_rate = 2000;
  run_for(3s);
  run_for(5s);
  for (Destination& destination : destinations_) {
    EXPECT_GT(destination.latencies.size(), 0.9 * 5 * destination.service_rate);
    EXPECT_LT(destination.get_p99_latency(), 8 * DestinationLimiter::max_queue_age);
  }
}

}  // namespace
}  // namespace hivegraph::kv
