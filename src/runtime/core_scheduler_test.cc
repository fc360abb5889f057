#include "runtime/core_scheduler.h"

#include <gtest/gtest.h>

#include "runtime/system_reactor.h"

namespace hivegraph {
namespace {

using enum WorkClass;

constexpr SchedulerOptions options;
constexpr Duration short_iteration = options.target_iteration_duration / 2;
constexpr Duration long_iteration = options.target_iteration_duration * 2;

class CoreSchedulerTest : public testing::Test {
 protected:
  void serve_requests(Duration duration, Duration iteration_duration) {
    for (const MonotonicTime end_time = now_ + duration; now_ < end_time;) {
      ++routed_interactive_request_count;
      now_ += iteration_duration;
      scheduler_.record_iteration(now_ - iteration_duration, now_);
    }
  }

  void serve_writes(int sync_count, Duration sync_latency, Duration iteration_duration) {
    for (int sync = 0; sync < sync_count; ++sync) {
      scheduler_.record_sync_latency(sync_latency);
      serve_requests(1ms, iteration_duration);
    }
  }

  // Returns the share of the time that each class obtains if it always has work.
  std::vector<double> measure_shares(const std::vector<WorkClass>& classes,
                                     Duration iteration_duration) {
    constexpr int iteration_count = 20'000;
    std::vector<double> shares(classes.size());
    for (int iteration = 0; iteration < iteration_count; ++iteration) {
      serve_requests(iteration_duration, iteration_duration);
      for (size_t index = 0; index < classes.size(); ++index) {
        if (scheduler_.get_resume_time(classes[index], now_) >= now_ + iteration_duration) continue;
        scheduler_.add_usage(classes[index], iteration_duration);
        shares[index] += 1.0 / iteration_count;
      }
    }
    return shares;
  }

  SystemReactor reactor_{/*index=*/0, /*random_seed=*/1};
  CoreScheduler scheduler_{reactor_, options};
  MonotonicTime now_{1000s};
};

TEST_F(CoreSchedulerTest, DelaysNothingBesideOccasionalRequests) {
  for (int request = 0; request < 100; ++request) {
    serve_requests(100ms, 100ms);
    scheduler_.add_usage(Rewrite, 100ms);
    EXPECT_EQ(scheduler_.get_resume_time(Rewrite, now_), now_);
  }
}

TEST_F(CoreSchedulerTest, DelaysNothingAfterInteractiveLoadEnds) {
  serve_requests(1s, long_iteration);
  EXPECT_LT(scheduler_.get_cpu_share(Rewrite, now_), 0.1);
  EXPECT_EQ(scheduler_.get_cpu_share(Rewrite, now_ + 1s), 1);
}

TEST_F(CoreSchedulerTest, ShareFollowsBacklogWhenReactorIsCongested) {
  EXPECT_NEAR(measure_shares({Rewrite}, long_iteration)[0], options.min_cpu_share, 0.01);
  scheduler_.set_backlog(Rewrite, 1);
  EXPECT_NEAR(measure_shares({Rewrite}, long_iteration)[0], options.max_guaranteed_cpu_share, 0.01);
}

TEST_F(CoreSchedulerTest, CheckpointTakesNoSpareTimeAndDoesNotWaitAtFullBacklog) {
  EXPECT_NEAR(measure_shares({Checkpoint}, short_iteration)[0], options.min_cpu_share, 0.01);
  scheduler_.add_usage(Checkpoint, 1s);
  EXPECT_LE(scheduler_.get_resume_time(Checkpoint, now_), now_ + 10ms);
  scheduler_.set_backlog(Checkpoint, 1);
  EXPECT_EQ(scheduler_.get_resume_time(Checkpoint, now_), now_);
}

TEST_F(CoreSchedulerTest, StepDurationFollowsShareAndIterationDuration) {
  EXPECT_GE(scheduler_.get_step_duration(Rewrite, now_), 10ms);
  serve_requests(10s, long_iteration);
  const auto get_step_ratio = [&] {
    return 1.0 * scheduler_.get_step_duration(Rewrite, now_) / long_iteration;
  };
  EXPECT_NEAR(get_step_ratio(), 2 * options.min_cpu_share, 0.01);
  scheduler_.set_backlog(Rewrite, 1);
  EXPECT_NEAR(get_step_ratio(), 2 * options.max_guaranteed_cpu_share, 0.01);
}

TEST_F(CoreSchedulerTest, BoundsSumOfGuaranteesWithoutStarvingAnyClass) {
  scheduler_.set_backlog(Transfer, 1);
  scheduler_.set_backlog(Rewrite, 1);
  const auto shares = measure_shares({Transfer, Rewrite, Maintenance}, long_iteration);
  EXPECT_NEAR(shares[0] + shares[1] + shares[2], options.max_guaranteed_cpu_share, 0.02);
  EXPECT_NEAR(shares[0], shares[1], 0.01);
  EXPECT_GT(shares[2], 0.01);
}

TEST_F(CoreSchedulerTest, WorkersOfOneClassShareItsBucket) {
  const auto shares = measure_shares({Transfer, Transfer}, long_iteration);
  EXPECT_NEAR(shares[0] + shares[1], options.min_cpu_share, 0.01);
}

TEST_F(CoreSchedulerTest, GrantsSpareTimeUntilIterationsLengthen) {
  const auto shares = measure_shares({Transfer, Bulk}, short_iteration);
  EXPECT_NEAR(shares[0] + shares[1], options.max_cpu_share, 0.05);
  serve_requests(150ms, long_iteration);
  EXPECT_LT(scheduler_.get_cpu_share(Transfer, now_), options.min_cpu_share + 0.01);
  serve_requests(10s, long_iteration);
  EXPECT_NEAR(scheduler_.get_cpu_share(Transfer, now_), options.min_cpu_share, 0.01);
}

TEST_F(CoreSchedulerTest, WithdrawsSpareTimeWhenSyncsSlowDown) {
  // A disk that is always slow is not congested.
  serve_writes(1000, 8ms, short_iteration);
  EXPECT_NEAR(scheduler_.get_cpu_share(Transfer, now_), options.max_cpu_share, 0.01);
  serve_writes(1000, 16ms, short_iteration);
  EXPECT_LT(scheduler_.get_cpu_share(Transfer, now_), options.min_cpu_share + 0.01);
  serve_writes(2000, 16ms, short_iteration);
  EXPECT_NEAR(scheduler_.get_cpu_share(Transfer, now_), options.min_cpu_share, 0.01);
}

TEST_F(CoreSchedulerTest, GuaranteeYieldsToTransientCongestionOnly) {
  scheduler_.set_backlog(Rewrite, 1);
  serve_requests(5s, long_iteration);
  serve_requests(20ms, 4 * long_iteration);
  EXPECT_LT(scheduler_.get_cpu_share(Rewrite, now_), 0.1);
  serve_requests(10s, 4 * long_iteration);
  EXPECT_NEAR(scheduler_.get_cpu_share(Rewrite, now_), options.max_guaranteed_cpu_share, 0.01);
}

TEST_F(CoreSchedulerTest, GuaranteeYieldsToTransientSyncDelayOnly) {
  scheduler_.set_backlog(Rewrite, 1);
  serve_writes(5000, 1ms, long_iteration);
  serve_writes(20, 12ms, long_iteration);
  EXPECT_LT(scheduler_.get_cpu_share(Rewrite, now_), 0.1);
  serve_writes(5000, 12ms, long_iteration);
  EXPECT_NEAR(scheduler_.get_cpu_share(Rewrite, now_), options.max_guaranteed_cpu_share, 0.01);
}

TEST_F(CoreSchedulerTest, RecurringWorkRunsNearItsMeanShare) {
  constexpr int period_iteration_count = 4000;
  constexpr double mean_share = 0.08;
  double peak_share = 0;
  for (int period = 0; period < 30; ++period) {
    peak_share = 0;
    double remaining_count = period_iteration_count * mean_share;
    for (int iteration = 0; iteration < period_iteration_count; ++iteration) {
      serve_requests(long_iteration, long_iteration);
      scheduler_.set_backlog(Rewrite, 1.0 * iteration / period_iteration_count);
      if (remaining_count <= 0 || scheduler_.get_resume_time(Rewrite, now_) > now_) continue;
      peak_share = std::max(peak_share, scheduler_.get_cpu_share(Rewrite, now_));
      scheduler_.add_usage(Rewrite, long_iteration);
      --remaining_count;
    }
    ASSERT_LE(remaining_count, 0) << "period " << period;
  }
  EXPECT_LT(peak_share, 2.5 * mean_share);
}

}  // namespace
}  // namespace hivegraph
