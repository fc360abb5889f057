#include "runtime/system_runtime.h"

#include <gtest/gtest.h>

#include <csignal>
#include <functional>
#include <thread>

#include "runtime/task.h"

namespace hivegraph {
namespace {

class SystemRuntimeTest : public testing::Test {
 protected:
  void stop_runtime() { runtime->request_stop(absl::OkStatus()); }

  absl::Status run_with_timeout() {
    run_after(reactor, 30s, [this] { runtime->request_stop(absl::DeadlineExceededError("")); });
    return runtime->run();
  }

  std::unique_ptr<SystemRuntime> runtime = *create_system_runtime({.reactor_count = 2});
  Reactor& reactor = runtime->get_reactor(0);
};

TEST_F(SystemRuntimeTest, RunsTasksThenTimersThenPhases) {
  std::string order;
  reactor.defer(Phase::Flush, [&] {
    order += 'F';
    reactor.defer(Phase::Process, [&] { stop_runtime(); });
  });
  reactor.defer(Phase::Process, [&] {
    order += 'P';
    reactor.defer(Phase::Process, [&] { order += 'Q'; });
  });
  run_after(reactor, 0s, [&] { order += 'T'; });
  reactor.post([&] { order += 'A'; });
  reactor.post([&] { order += 'B'; });
  EXPECT_EQ(run_with_timeout(), absl::OkStatus());
  EXPECT_EQ(order, "ABTPQF");
}

TEST_F(SystemRuntimeTest, WallTimeDenotesTheInstantOfTheCachedMonotonicTime) {
  reactor.post([&] {
    const MonotonicTime cached_time = reactor.get_time();
    const WallTime start_time = std::chrono::system_clock::now();
    std::this_thread::sleep_for(100ms);
    EXPECT_LT(reactor.get_wall_time(), start_time + 50ms);
    EXPECT_EQ(reactor.get_time(), cached_time);
    stop_runtime();
  });
  EXPECT_EQ(run_with_timeout(), absl::OkStatus());
}

Task<int> count_thread_changes(Runtime& runtime, int switch_count) {
  int change_count = 0;
  for (int index = 0; index < switch_count; ++index) {
    const pid_t previous_thread = gettid();
    co_await switch_to(runtime.get_reactor(index % 2));
    change_count += gettid() != previous_thread ? 1 : 0;
  }
  co_return change_count;
}

TEST_F(SystemRuntimeTest, SwitchingReactorsAlwaysChangesTheThread) {
  static constexpr int switch_count = 2000;
  spawn_task(count_thread_changes(*runtime, switch_count), [this](int change_count) {
    EXPECT_EQ(change_count, switch_count);
    stop_runtime();
  });
  EXPECT_EQ(run_with_timeout(), absl::OkStatus());
}

TEST_F(SystemRuntimeTest, TimersFollowTheirLatestSchedule) {
  std::string order;
  const MonotonicTime start = reactor.get_time();
  const auto cancelled = reactor.create_timer([&] { order += 'C'; });
  const auto advanced = reactor.create_timer([&] { order += 'A'; });
  const auto postponed = reactor.create_timer([&] {
    EXPECT_GE(reactor.get_time() - start, 20ms);
    stop_runtime();
  });
  cancelled->schedule_at(start);
  cancelled->cancel();
  postponed->schedule_at(start);
  postponed->schedule_at(start + 20ms);
  advanced->schedule_at(start + 1h);
  advanced->schedule_at(start + 10ms);
  EXPECT_EQ(run_with_timeout(), absl::OkStatus());
  EXPECT_EQ(order, "A");
}

TEST_F(SystemRuntimeTest, RepeatingTasksAndTimersDoNotStarveOthers) {
  std::function<void()> repost = [&] { reactor.post(repost); };
  repost();
  std::unique_ptr<Timer> timer;
  timer = reactor.create_timer([&] { timer->schedule_at({}); });
  timer->schedule_at({});
  run_after(reactor, 5ms, [&] { reactor.defer(Phase::Flush, [&] { stop_runtime(); }); });
  EXPECT_EQ(run_with_timeout(), absl::OkStatus());
}

Task<int> count_round_trips(Runtime& runtime, int round_trip_count) {
  Executor& executor = runtime.create_executor("test", 2, Runtime::JobPriority::Background);
  int count = 0;
  while (count < round_trip_count) {
    count =
        co_await run_job(executor, runtime.get_reactor(count % 2), [count] { return count + 1; });
  }
  co_return count;
}

TEST_F(SystemRuntimeTest, PostWakesSleepingReactor) {
  spawn_task(count_round_trips(*runtime, 1000), [&](int count) {
    EXPECT_EQ(count, 1000);
    stop_runtime();
  });
  EXPECT_EQ(run_with_timeout(), absl::OkStatus());
}

TEST_F(SystemRuntimeTest, StopReturnsFirstReasonAndDestroysPendingCallbacks) {
  const auto resource = std::make_shared<int>();
  spawn_task(sleep_for(reactor, 1h), [resource] { FAIL(); });
  reactor.post([&] {
    runtime->request_stop(absl::AbortedError("restart"));
    stop_runtime();
  });
  reactor.post([resource] { FAIL(); });
  EXPECT_EQ(run_with_timeout(), absl::AbortedError("restart"));
  EXPECT_EQ(resource.use_count(), 1);
}

TEST_F(SystemRuntimeTest, RunsTerminationHandlerOnSigterm) {
  runtime->set_termination_handler([&] { stop_runtime(); });
  reactor.post([] { std::raise(SIGTERM); });
  EXPECT_EQ(run_with_timeout(), absl::OkStatus());
}

}  // namespace
}  // namespace hivegraph
