#include "trace/trace.h"

#include <gtest/gtest.h>

#include <numeric>

#include "trace/attempt_tracer.h"
#include "trace/forwarded_trace.h"
#include "trace/pipeline.h"
#include "trace/profile.h"
#include "trace/quorum_tracer.h"
#include "trace/recent_sum.h"
#include "trace/sampler.h"
#include "trace/shared_read.h"

namespace hivegraph::trace {
namespace {

constexpr NodeId leader{1};
constexpr NodeId follower{2};
// Shortly before the microseconds wrap around.
constexpr MonotonicTime start_time{(1us * (int64_t{1} << 32)) - 1500us + 999ns};
// The clock of another machine.
constexpr MonotonicTime remote_time{5h};

class TraceTest : public testing::Test {
 protected:
  ~TraceTest() override { reactor_meter = {}; }

  static Duration get_duration(const Trace& trace, Stage stage) {
    return trace.get_durations_us()[static_cast<size_t>(stage)] * 1us;
  }

  static void expect_trace(const Trace& trace, Duration total, Stage stage, NodeId node) {
    const Trace::Durations& durations = trace.get_durations_us();
    EXPECT_EQ(std::reduce(durations.begin(), durations.end()) * 1us, total);
    EXPECT_EQ(trace.get_total_us() * 1us, total);
    EXPECT_EQ(get_stage_name(trace.get_longest_wait().stage), get_stage_name(stage));
    EXPECT_EQ(trace.get_longest_wait().node, node);
  }

  static Trace create_trace(MonotonicTime time, Stage stage, Duration duration, NodeId node = {}) {
    Trace trace(time);
    trace.end_stage(stage, time + duration, node);
    return trace;
  }

  Trace receive_reply(const Trace& remote, MonotonicTime now, NodeId receiver = leader) {
    ByteBuffer bytes;
    const char* end = remote.encode(bytes.extend(remote.get_encoded_size_bytes()));
    EXPECT_EQ(end, bytes.view().end());
    ByteReader reply(bytes.view());
    const Trace trace = tracer_.finish_with_reply({0, start_time, receiver}, reply, now);
    EXPECT_TRUE(reply.ok() && reply.empty());
    return trace;
  }

  AttemptTracer tracer_;
};

TEST_F(TraceTest, HopIsTheRoundTripLessTheStagesOfAnotherClock) {
  const Trace trace = receive_reply(create_trace(remote_time, Stage::Load, 3ms), start_time + 4ms);
  expect_trace(trace, 4ms, Stage::Load, leader);
  EXPECT_EQ(get_duration(trace, Stage::Hop), 1ms);
  expect_trace(receive_reply(Trace(remote_time), start_time + 4ms), 4ms, Stage::Hop, leader);
}

TEST_F(TraceTest, StagesOfAFasterClockAreScaledToTheRoundTrip) {
  Trace remote = create_trace(remote_time, Stage::Queue, 1001us);
  remote.end_stage(Stage::Replication, remote_time + 7ms, follower);
  expect_trace(receive_reply(remote, start_time + 2ms), 2ms, Stage::Replication, follower);
}

TEST_F(TraceTest, ElectionIsChargedToTheLeaderThatDidNotAnswer) {
  tracer_.end_attempt({0, start_time, leader}, start_time + 100ms);
  tracer_.end_attempt({0, start_time, NodeId{}}, start_time + 300ms);
  const Trace trace = receive_reply(Trace(remote_time), start_time + 301ms, follower);
  expect_trace(trace, 301ms, Stage::Routing, leader);
  EXPECT_EQ(get_duration(trace, Stage::Hop), 101ms);
  // The next request with that index starts anew.
  expect_trace(receive_reply(Trace(remote_time), start_time + 1ms), 1ms, Stage::Hop, leader);
}

TEST_F(TraceTest, RequestOfACallbackContinuesItsResponse) {
  {
    const Trace first = create_trace(start_time - 30ms, Stage::Load, 30ms, follower);
    const ResponseScope scope(first);
    tracer_.start_request(0);
  }
  EXPECT_EQ(ResponseScope::find_response(), nullptr);
  expect_trace(receive_reply(Trace(remote_time), start_time + 1ms), 31ms, Stage::Load, follower);
}

TEST_F(TraceTest, RelayedReadThatWaitedForTheFetchInFlightNamesItsCause) {
  SharedReadTracer shared;
  const auto finish_fetch = [&](const Trace& response, MonotonicTime now) {
    const ResponseScope scope(response);
    return shared.finish_fetch(now);
  };
  finish_fetch(create_trace(remote_time, Stage::Hop, 200ms, leader), remote_time + 200ms);
  const Trace second = finish_fetch(
      create_trace(remote_time + 200ms, Stage::Confirmation, 1ms, follower), remote_time + 201ms);
  const ResponseScope scope(second);
  const std::string reply = encode_relayed_reply("page", remote_time + 101ms, remote_time + 201ms);
  ByteReader input(reply);
  Trace trace(start_time);
  trace.append_reply(input, start_time + 102ms, /*sender=*/NodeId{3});
  expect_trace(trace, 102ms, Stage::Hop, leader);
  EXPECT_EQ(input.get_remaining(), "page");

  const Trace third = finish_fetch(create_trace(remote_time + 201ms, Stage::Hop, 2ms, follower),
                                   remote_time + 203ms);
  expect_trace(third, 3ms, Stage::Hop, follower);
}

TEST_F(TraceTest, OwnStallIsNotChargedToTheAwaitedNode) {
  reactor_meter.start_iteration(start_time, MonotonicTime::max());
  reactor_meter.switch_state(ReactorState::Idle, start_time + 1ms);
  reactor_meter.switch_state(ReactorState::Computing, start_time + 100ms);
  reactor_meter.start_iteration(start_time + 100ms, /*timer_deadline=*/start_time + 5ms);
  const Trace trace = receive_reply(Trace(remote_time), start_time + 100ms);
  expect_trace(trace, 100ms, Stage::Stall, NodeId{});
  EXPECT_EQ(get_duration(trace, Stage::Hop), 5ms);
}

TEST_F(TraceTest, SleepWithoutALateTimerIsNoStall) {
  reactor_meter.start_iteration(start_time, MonotonicTime::max());
  reactor_meter.switch_state(ReactorState::Idle, start_time + 1ms);
  reactor_meter.switch_state(ReactorState::Computing, start_time + 100ms);
  reactor_meter.start_iteration(start_time + 100ms, /*timer_deadline=*/start_time + 1s);
  expect_trace(receive_reply(Trace(remote_time), start_time + 100ms), 100ms, Stage::Hop, leader);
  EXPECT_EQ(reactor_meter.estimate_input_wait(start_time + 100ms), 0ms);
  EXPECT_EQ(reactor_meter.get_durations(), (ReactorMeter::StateDurations{1ms, {}, {}, {}, 99ms}));
}

TEST_F(TraceTest, CommitIsChargedToTheResponseThatAdvancedIt) {
  QuorumTracer quorum;
  quorum.record_response(/*commit_index=*/0, NodeId{}, /*sync_us=*/100);
  quorum.record_response(/*commit_index=*/0, follower, /*sync_us=*/3000);
  quorum.record_response(/*commit_index=*/1, NodeId{3}, /*sync_us=*/200);
  Trace trace(start_time);
  quorum.end_commit(trace, start_time + 4ms);
  expect_trace(trace, 4ms, Stage::Log, follower);
  EXPECT_EQ(get_duration(trace, Stage::Replication), 1ms);
}

TEST_F(TraceTest, ForwardedTraceMeasuresItsHopInClusterTime) {
  ByteBuffer bytes;
  append_forwarded_trace(bytes, create_trace(start_time, Stage::Log, 2ms), leader, start_time + 2ms,
                         ClusterTime(1h));
  const auto read_trace = [&](Duration hop) {
    ByteReader input(bytes.view());
    return read_forwarded_trace(input, remote_time, ClusterTime(1h + hop));
  };
  expect_trace(read_trace(1ms), 3ms, Stage::Log, leader);
  expect_trace(read_trace(50ms), 52ms, Stage::SecondHop, NodeId{});
}

TEST_F(TraceTest, ReplyBehindASlowOneInheritsItsCause) {
  ReplyBatch batch;
  batch.add_request(create_trace(start_time, Stage::Log, 50ms, follower));
  batch.add_request(create_trace(start_time, Stage::Hop, 2ms, leader));
  Trace trace = create_trace(start_time + 10ms, Stage::Hop, 1ms, leader);
  batch.add_request(trace);
  batch.finish_trace(trace, start_time + 51ms);
  expect_trace(trace, 41ms, Stage::Log, follower);
  EXPECT_EQ(get_duration(trace, Stage::EarlierReplies), 39ms);
  EXPECT_EQ(get_duration(trace, Stage::Send), 1ms);
}

TEST_F(TraceTest, WaitBehindManyFastRequestsIsLocal) {
  Blocker blocker;
  blocker.record_request(create_trace(start_time + 97ms, Stage::Hop, 2ms, leader));
  Trace behind_fast(start_time);
  blocker.end_stage(behind_fast, Stage::Admission, start_time + 100ms);
  expect_trace(behind_fast, 100ms, Stage::Admission, NodeId{});

  blocker.record_request(create_trace(start_time + 20ms, Stage::Load, 80ms, leader));
  blocker.record_request(create_trace(start_time + 99ms, Stage::Hop, 2ms, follower));
  Trace behind_slow(start_time);
  blocker.end_stage(behind_slow, Stage::Admission, start_time + 102ms);
  expect_trace(behind_slow, 102ms, Stage::Load, leader);
}

TEST_F(TraceTest, HistogramPutsEachLatencyBelowTheBoundOfItsBucket) {
  for (size_t index = 0; index + 1 < LatencyHistogram::bucket_count; ++index) {
    LatencyHistogram histogram;
    histogram.record_latency(LatencyHistogram::get_bound(index) - 1ns);
    histogram.record_latency(LatencyHistogram::get_bound(index));
    EXPECT_EQ(histogram.counts[index], 1) << index;
    EXPECT_EQ(histogram.counts[index + 1], 1) << index;
  }
}

TEST_F(TraceTest, SamplerEstimatesEachKindOfPeriodicEventsWhileTheLoadVaries) {
  Sampler sampler;
  std::array<double, 2> sizes{};
  std::array<double, 2> estimates{};
  size_t sample_count = 0;
  for (uint32_t tick = 0; tick < 10'000; ++tick, sampler.adjust_period()) {
    for (uint32_t index = 0; index < 100 + (tick % 7 * 100); ++index) {
      const uint32_t size = index % 2 == 0 ? 1 : 4;
      const uint32_t weight = sampler.add_event(size);
      sizes[index % 2] += size;
      estimates[index % 2] += weight;
      sample_count += weight != 0 ? 1 : 0;
    }
  }
  EXPECT_NEAR(estimates[0] / sizes[0], 1, 0.03);
  EXPECT_NEAR(estimates[1] / sizes[1], 1, 0.03);
  EXPECT_LT(sample_count, 10'000 * 8);
}

TEST_F(TraceTest, FullTableKeepsItsHeavyEntriesUntilTheyExpire) {
  struct Entry {
    RecentSum weight;
  };
  RecentTable<int, Entry> table;
  table.get_entry(-1, start_time).weight.add_value(2, start_time);
  for (int key = 0; key < 10'000; ++key) {
    table.get_entry(key, start_time).weight.add_value(1, start_time);
  }
  const auto list_keys = [&](MonotonicTime now) {
    std::vector<int> keys;
    table.visit_entries(now, [&](int key, const Entry& /*entry*/) { keys.push_back(key); });
    return keys;
  };
  const std::vector<int> keys = list_keys(start_time + RecentSum::window_duration);
  EXPECT_LE(keys.size(), table.max_entry_count);
  EXPECT_EQ(std::ranges::min(keys), -1);
  EXPECT_TRUE(list_keys(start_time + 2 * RecentSum::window_duration).empty());
}

}  // namespace
}  // namespace hivegraph::trace
