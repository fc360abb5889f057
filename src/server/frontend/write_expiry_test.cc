#include <gtest/gtest-spi.h>

#include "server/frontend/arrival_tracker.h"
#include "server/frontend/frontend_fixture.h"

namespace hivegraph::server {
namespace {

using testing::ElementsAre;
using testing::StartsWith;

class WriteExpiryTest : public FrontendTest {
 protected:
  MonotonicTime get_time() { return server_.get_reactor(0).get_time(); }

  // Like a proxy, sends each chunk only some time after the socket has taken the previous one.
  void send_through_proxy(TestClient& client, std::string bytes, Duration delay) {
    unsent_ = client.sent.emplace_back(std::move(bytes));
    proxy_timer_ = client_runtime_.get_reactor(0).create_timer([this, &client, delay] {
      const std::string_view chunk = unsent_.substr(0, 64 * kibibyte);
      unsent_.remove_prefix(chunk.size());
      client.stream->write_all(chunk, [this, delay](const absl::Status& status) {
        if (status.ok() && !unsent_.empty()) proxy_timer_->schedule_after(delay);
      });
    });
    proxy_timer_->schedule_after(0ms);
    simulation_.run_for(10ms);
  }

  // Completes requests for `duration`, and returns the latest of their deadlines.
  MonotonicTime serve_requests(Duration duration) {
    MonotonicTime deadline;
    for (const MonotonicTime end_time = get_time() + duration; get_time() < end_time;) {
      for (const StartedRequest& started : started_requests) {
        deadline = std::max(deadline, started.request->get_deadline());
      }
      complete_requests("a");
    }
    return deadline;
  }

  // Serves a client that sends a write for each reply.
  TestClient& serve_outstanding_writes(size_t outstanding_count, std::string_view format) {
    TestClient& client = connect_client();
    for (size_t sent_count = 0; simulation_.get_elapsed_time() < 12s;) {
      const size_t count = client.count_replies('\n') + outstanding_count - sent_count;
      if (count != 0 && !client.is_sending) {
        client.send_bytes(repeat_command(format, count));
        sent_count += count;
      }
      complete_requests("a");
    }
    return client;
  }

  // Serves a client that keeps 48 batches outstanding, each of 256 writes and a read of
  // `value_size_kib`. Returns the number of refused commands.
  size_t serve_mixed_pipeline(size_t value_size_kib) {
    constexpr size_t outstanding_batch_count = 48;
    constexpr size_t write_count = 256;
    TestClient& client = connect_client();
    size_t line_count = 0;
    size_t refused_count = 0;
    for (size_t batch_count = 0; simulation_.get_elapsed_time() < 7s;) {
      line_count += client.count_replies('\n');
      refused_count += client.count_replies('-');
      client.received.clear();
      const size_t batch_limit = line_count / (write_count + 2) + outstanding_batch_count;
      std::string commands;
      for (; !client.is_sending && batch_count < batch_limit; ++batch_count) {
        for (size_t index = 0; index < write_count; ++index) {
          commands += fmt::format("WRITE {:300} a\n", batch_count * write_count + index);
        }
        commands += fmt::format("GET {}\n", value_size_kib);
      }
      if (!commands.empty()) client.send_bytes(std::move(commands));
      complete_requests("a");
    }
    EXPECT_GT(line_count, 4 * outstanding_batch_count * write_count);
    return refused_count;
  }

  struct StreamResult {
    size_t refused_count = 0;
    Duration max_reply_interval{};
  };

  // Serves a client that sends `block_size_bytes` of 100-byte writes every 10 ms regardless of
  // replies. The server is paused once, for `pause_duration`.
  StreamResult serve_constant_rate(size_t block_size_bytes, Duration pause_duration) {
    const std::string commands = repeat_command("WRITE {:91} a\n", 40'000);
    TestClient& client = connect_client();
    StreamResult result;
    Duration reply_interval{};
    size_t sent_bytes = 0;
    size_t produced_bytes = 0;
    for (Duration elapsed{}; elapsed < 8s; elapsed += 10ms) {
      if (elapsed == 1s) server_.pause();
      if (elapsed == 1s + pause_duration) server_.resume();
      produced_bytes += block_size_bytes;
      if (!client.is_sending) {
        client.send_bytes(commands.substr(sent_bytes, produced_bytes - sent_bytes));
        sent_bytes = produced_bytes;
      }
      if (elapsed < 1s || elapsed >= 1s + pause_duration) {
        // The newest request stays in progress, so the connection is never idle.
        for (; started_requests.size() > 1; started_requests.pop_front()) {
          started_requests.front().request->complete(
              [](ReplyWriter& writer) { writer.write_simple_string("a"); });
        }
      }
      const size_t received_bytes = client.received.size();
      simulation_.run_for(10ms);
      reply_interval = client.received.size() == received_bytes ? reply_interval + 10ms : 0ns;
      result.max_reply_interval = std::max(result.max_reply_interval, reply_interval);
    }
    serve_requests(2s);  // Refusals queue behind the request in progress.
    EXPECT_EQ(client.count_replies('\n'), sent_bytes / 100);
    result.refused_count = client.count_replies('-');
    return result;
  }

  // Lets a backlog expire. Its delivery then stalls between two commands for 600 ms, before the
  // last `remaining_count` writes. Returns how many of those start.
  size_t deliver_interrupted_backlog(size_t remaining_count) {
    TestClient& client = connect_client();
    send_commands(client, repeat_command("WRITE {:60} a\n", 40'000));
    simulation_.run_for(15s);
    serve_requests(600ms);
    EXPECT_EQ(client.count_replies('\n'), 40'000);
    send_commands(client, repeat_command("WRITE {:60} stale\n", remaining_count));
    return started_requests.size();
  }

  // Returns a client that has just received the last reply to a backlog of reads of 15 s.
  TestClient& serve_expired_read_backlog() {
    constexpr size_t command_count = 40'000;
    TestClient& client = connect_client();
    send_commands(client, repeat_command("READ {:60} a\n", command_count));
    simulation_.run_for(15s);
    while (client.count_replies('\n') < command_count) complete_requests("a");
    client.received.clear();
    return client;
  }

  // Finishes the TLS handshake of a connection whose TCP accept was at `accept`.
  TestClient& finish_handshake(AcceptTimes accept) {
    listener_.reset();
    listener_ =
        *server_.get_reactor(0).get_network().listen("server:1", [this, accept](auto stream) {
          frontend_.assign_connection(std::move(stream), accept, frontend_);
        });
    return connect_client();
  }

  TestClient& reconnect_if_closed() {
    return clients_.back().is_closed ? connect_client() : clients_.back();
  }

  // Takes the input memory of the frontend and the overdraft of the node.
  std::unique_ptr<MemoryPool::Account> exhaust_input_memory() {
    auto account = std::make_unique<MemoryPool::Account>(frontend_.get_budget().input_memory);
    account->adjust_usage(0, memory_bytes);
    account->wait_for_memory(memory_bytes, MonotonicTime::max(), [](bool) {});
    simulation_.run_for(10ms);
    return account;
  }

  static std::string format_large_write() {
    const std::string label(2 * mebibyte, 'x');
    return fmt::format("*3\r\n$5\r\nWRITE\r\n$1\r\n1\r\n${}\r\n{}\r\n", label.size(), label);
  }

  std::string_view unsent_;
  std::unique_ptr<Timer> proxy_timer_;
};

TEST_F(WriteExpiryTest, RefusesWritesThatQueuedInAProxyAndThenClosesTheConnection) {
  constexpr size_t command_count = 300'000;
  TestClient& client = connect_client();
  const MonotonicTime send_time = get_time();
  // Every chunk ends with a command, so the node often has neither input nor requests.
  send_through_proxy(client, repeat_command("WRITE 1000000 a\n", command_count), 2ms);
  EXPECT_LE(serve_requests(20s), send_time + 5s);
  EXPECT_EQ(client.count_replies('\n'), command_count);
  EXPECT_GT(client.count_replies('+'), 90);
  EXPECT_THAT(client.received, testing::EndsWith("before the command could start\r\n"));
  EXPECT_TRUE(client.is_closed);
  send_commands(connect_client(), "WRITE 1 fresh\n");
  EXPECT_THAT(get_started_labels(), ElementsAre("fresh"));
}

TEST_F(WriteExpiryTest, DoesNotExtendTheDeadlinesOfAShortOrderedPipeline) {
  TestClient& client = connect_client();
  const MonotonicTime send_time = get_time();
  send_commands(client, repeat_command("WRITE {} a\nWIDE 0 a\n", 6));
  while (!started_requests.empty()) {
    simulation_.run_for(1s);
    EXPECT_LE(serve_requests(1ms), send_time + 5s);
  }
  EXPECT_EQ(client.count_replies('-'), 7);
}

TEST_F(WriteExpiryTest, RefusesAWriteThatWaitsForInputMemoryAtItsDeadline) {
  TestClient& client = connect_client();
  auto memory = exhaust_input_memory();
  send_through_proxy(client, format_large_write() + "NOPE\n", 2ms);
  simulation_.run_for(4990ms);
  EXPECT_THAT(client.received, StartsWith("-OVERLOADED"));
  memory.reset();
  simulation_.run_for(1s);
  send_commands(client, "WRITE 1 fresh\n");
  EXPECT_THAT(client.received,
              testing::MatchesRegex("-OVERLOADED[^-]*-ERR unknown command .NOPE[^-]*"));
  ASSERT_EQ(started_requests.size(), 1);
  EXPECT_THAT(get_started_labels(), ElementsAre("fresh"));
}

TEST_F(WriteExpiryTest, AcceptsImmediateRetriesOfAWriteThatFoundNoInputMemory) {
  TestClient& client = connect_client();
  send_commands(client, std::string(100 * kibibyte, '\n'));  // Grows the input buffer.
  auto memory = exhaust_input_memory();
  client.send_bytes(format_large_write());
  ASSERT_TRUE(
      simulation_.run_until([&] { return !client.received.empty() && !client.is_sending; }));
  // The client retries at once, until one of its writes has a new timeout and waits for the memory.
  for (int retry_count = 0;; ++retry_count) {
    ASSERT_LT(simulation_.get_elapsed_time(), 7s) << "after " << retry_count << " retries";
    TestClient& current = reconnect_if_closed();
    current.sent.clear();
    current.received.clear();
    current.send_bytes(format_large_write());
    const auto is_refused = [&] {
      return current.is_closed || (!current.received.empty() && !current.is_sending);
    };
    if (!simulation_.run_until(is_refused, 1500ms)) break;
  }
  memory.reset();
  simulation_.run_for(500ms);
  EXPECT_EQ(started_requests.size(), 1);
}

// Expected failure: stalled connections get the memory in turn, and each keeps it for over 1 s.
TEST_F(WriteExpiryTest, AcceptsALargeWriteBehindConnectionsThatStallInsideLargeCommands) {
  for (int index = 0; index < 7; ++index) {
    send_commands(connect_client(), format_large_write().substr(0, 100));
  }
  MemoryPool::Account other_connections(frontend_.get_budget().input_memory);
  other_connections.adjust_usage(0, memory_bytes / 2);
  for (TestClient& stalled : clients_) send_commands(stalled, std::string(30'000, 'x'));
  send_commands(connect_client(), format_large_write());
  simulation_.run_for(5s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(started_requests.size(), 1), "started_requests");
}

TEST(ArrivalTrackerTest, CountsAPauseBetweenAReadAndItsTimestamp) {
  const rpc::Uptime start_time(10s);
  ArrivalTracker tracker(start_time, start_time);
  const ArrivalTracker::Read read{.end_time = start_time + 2s,
                                  .polled_time = start_time,
                                  .size_bytes = 100,
                                  .has_drained_socket = true};
  EXPECT_EQ(tracker.record_read(read), start_time);
  tracker.record_read_start(read.end_time);
  EXPECT_EQ(tracker.record_read(read), start_time);
}

TEST_F(WriteExpiryTest, CountsTheWaitForInputMemoryButNotASlowUpload) {
  auto memory = exhaust_input_memory();
  send_through_proxy(connect_client(), format_large_write(), 250ms);
  simulation_.run_for(2s);
  memory.reset();
  ASSERT_TRUE(simulation_.run_until([] { return !started_requests.empty(); }));
  EXPECT_GT(simulation_.get_elapsed_time(), 7s);
  EXPECT_LE(started_requests.front().request->get_deadline(), get_time() + 3s);
}

TEST_F(WriteExpiryTest, ClosesAStalledConnectionAfterALongPause) {
  TestClient& client = connect_client();
  send_through_proxy(client, repeat_command("WRITE 1 a\n", 400'000), 2ms);
  simulation_.run_for(200ms);
  server_.pause();
  simulation_.run_for(3s);
  server_.resume();
  serve_requests(2s);
  EXPECT_EQ(client.count_replies('+'), 1);
  EXPECT_TRUE(client.is_closed);
}

TEST_F(WriteExpiryTest, CountsASuspensionThatTheMonotonicClockMisses) {
  TestClient& waiting = connect_client();
  TestClient& unread = connect_client();
  send_commands(waiting, "WRITE 1 a\nWRITE 1 stale\n");
  unread.send_bytes("WRITE 2 stale\n");
  uptime_clock_.suspended_duration = 15s;
  complete_requests("a");
  EXPECT_THAT(waiting.received, StartsWith("+a\r\n-UNAVAILABLE"));
  EXPECT_THAT(unread.received, StartsWith("-UNAVAILABLE"));
  simulation_.run_for(200ms);
  send_commands(unread, "WRITE 2 fresh\n");
  EXPECT_THAT(get_started_labels(), ElementsAre("fresh"));
}

TEST_F(WriteExpiryTest, RefusesNothingOfAClientThatKeepsManyWritesOutstanding) {
  TestClient& client = connect_client();
  send_commands(client, repeat_command("WRITE 1{:015} a\n", 16 * window_request_count));
  while (simulation_.get_elapsed_time() < 12s) {
    client.send_bytes(repeat_command("WRITE 1{:015} a\n", started_requests.size()));
    complete_requests("a");
  }
  EXPECT_GT(client.count_replies('+'), 200 * window_request_count);
  EXPECT_EQ(client.count_replies('-'), 0);
}

TEST_F(WriteExpiryTest, RefusesNothingOfAClientWhoseOutstandingWritesExceedTheInputBuffer) {
  const TestClient& client =
      serve_outstanding_writes(12 * window_request_count, "WRITE {:300} a\n");
  EXPECT_GT(client.count_replies('+'), 150 * window_request_count);
  EXPECT_EQ(client.count_replies('-'), 0);
}

// Expected failure: the writes take 4.5 s, which leaves no time for a backlog probe.
TEST_F(WriteExpiryTest, RefusesNothingOfAClientWhoseOutstandingWritesTakeAlmostTheTimeout) {
  const TestClient& client = serve_outstanding_writes(90 * window_request_count, "WRITE {:20} a\n");
  ASSERT_GE(client.count_replies('+'), 90 * window_request_count);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(client.count_replies('-'), 0), "count_replies");
}

TEST_F(WriteExpiryTest, RefusesNothingOfABoundedPipelineWithLargeReplies) {
  EXPECT_EQ(serve_mixed_pipeline(64), 0);
}

// Expected failure: the backlog probe ends when the replies exhaust their memory pool.
TEST_F(WriteExpiryTest, RefusesNothingOfABoundedPipelineWhoseRepliesExceedTheReplyMemory) {
  const size_t refused_count = serve_mixed_pipeline(512);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(refused_count, 0), "refused_count");
}

TEST_F(WriteExpiryTest, RefusesNothingOfABoundedPipelineWhoseReadsExceedTheirCredit) {
  // The small replies lower the credit again, so each larger one is retried.
  const std::string batch =
      repeat_command("GET 0" + std::string(1000, ' ') + "\n", 60) + "GET 3\nBULK 1 a\n";
  constexpr size_t batch_line_count = (2 * 61) + 1;
  auto memory = std::make_unique<MemoryPool::Account>(frontend_.get_budget().large_memory);
  memory->adjust_usage(0, memory_bytes / 4);  // Leaves none for generous credits.
  TestClient& client = connect_client();
  for (size_t sent_count = 0; simulation_.get_elapsed_time() < 8s;) {
    const size_t count = (client.count_replies('\n') / batch_line_count) + 36 - sent_count;
    if (count != 0 && !client.is_sending) {
      client.send_bytes(repeat_command(batch, count));
      sent_count += count;
    }
    complete_requests("a");
  }
  ASSERT_GT(frontend_.get_statistics().credit_retry_count, 100);
  EXPECT_EQ(client.count_replies('-'), 0);
}

TEST_F(WriteExpiryTest, GivesLaterPipelinesAnEqualShareOfTheWindows) {
  constexpr size_t client_count = 8;
  for (size_t index = 0; index < client_count; ++index) {
    const std::string format = fmt::format("WRITE {{}} client{}\n", index);
    send_commands(connect_client(), repeat_command(format, 16 * window_request_count));
  }
  EXPECT_LE(started_requests.size(), (5 * window_request_count) + (32 * client_count));
  for (size_t round = 0; round <= 8; ++round) {
    // The first pipelines need two rounds to release what exceeds their shares.
    const size_t min_request_count = round < 2 ? 32 : 4 * window_request_count / client_count;
    for (size_t index = 0; index < client_count; ++index) {
      const std::string label = fmt::format("client{}", index);
      EXPECT_GE(std::ranges::count(get_started_labels(), label), min_request_count)
          << label << " in round " << round;
      complete_requests(label);
    }
  }
}

TEST_F(WriteExpiryTest, StopsWithholdingRepliesWhenTheBackpressureEnds) {
  const StreamResult result = serve_constant_rate(2000, 600ms);
  EXPECT_EQ(result.refused_count, 0);
  EXPECT_LE(result.max_reply_interval, 1300ms);
}

TEST_F(WriteExpiryTest, RefusesNothingOfABlockBufferedStreamAfterAShortPause) {
  const StreamResult result = serve_constant_rate(4096, 1300ms);
  EXPECT_EQ(result.refused_count, 0);
  EXPECT_LE(result.max_reply_interval, 2700ms);
}

TEST_F(WriteExpiryTest, RefusesNothingOfABlockBufferedStreamAfterALongPause) {
  const StreamResult result = serve_constant_rate(4096, 2500ms);
  EXPECT_EQ(result.refused_count, 0);
}

TEST_F(WriteExpiryTest, RefusesAnExpiredBacklogThatDrainsOverASlowLink) {
  constexpr size_t command_count = 100'000;
  TestClient& client = connect_client();
  const MonotonicTime send_time = get_time();
  send_through_proxy(client, repeat_command("WRITE {:60} a\n", command_count), 30ms);
  simulation_.run_for(15s);
  EXPECT_LE(serve_requests(10s), send_time + 5s);
  EXPECT_EQ(client.count_replies('-'), command_count - window_request_count);
}

TEST_F(WriteExpiryTest, RefusesAnExpiredBacklogWhoseDeliveryTakesAMinute) {
  constexpr size_t command_count = 200'000;
  TestClient& client = connect_client();
  send_commands(client, repeat_command("WRITE {:60} a\n", command_count));
  simulation_.run_for(15s);
  while (client.is_sending) complete_requests("a");
  send_through_proxy(client, repeat_command("WRITE {:60} a\n", command_count), 300ms);
  serve_requests(70s);
  EXPECT_EQ(client.count_replies('-'), (2 * command_count) - window_request_count);
}

TEST_F(WriteExpiryTest, RefusesAnExpiredBacklogThatIsInterruptedBetweenCommands) {
  EXPECT_EQ(deliver_interrupted_backlog(100), 0);
}

TEST_F(WriteExpiryTest, RefusesAnExpiredBacklogThatIsInterruptedBeforeItsLastCommand) {
  EXPECT_EQ(deliver_interrupted_backlog(1), 0);
}

TEST_F(WriteExpiryTest, RefusesAnExpiredBacklogThatIsInterruptedRepeatedly) {
  EXPECT_EQ(deliver_interrupted_backlog(100), 0);
  for (int index = 0; index < 5 && !clients_.back().is_closed; ++index) {
    simulation_.run_for(600ms);
    send_commands(clients_.back(), repeat_command("WRITE {:60} stale\n", 100));
    EXPECT_EQ(started_requests.size(), 0);
  }
  EXPECT_TRUE(clients_.back().is_closed);
}

TEST_F(WriteExpiryTest, ServesReadsButNoWriteAfterAnExpiredBacklogOfReads) {
  TestClient& client = connect_client();
  send_commands(client, repeat_command("READ {:60} a\n", 40'000));
  simulation_.run_for(15s);
  serve_requests(8s);
  client.received.clear();
  send_commands(client, "READ 1 a\n");
  serve_requests(6s);
  EXPECT_FALSE(client.is_closed);
  send_commands(client, "WRITE 1 stale\n");
  EXPECT_THAT(client.received, StartsWith("+a\r\n-UNAVAILABLE the backlog"));
  simulation_.run_for(500ms);
  EXPECT_TRUE(client.is_closed);
}

TEST_F(WriteExpiryTest, AcceptsAWriteLongAfterAnExpiredBacklogOfReads) {
  send_commands(connect_client(), repeat_command("READ {:60} a\n", 40'000));
  simulation_.run_for(15s);
  serve_requests(14s);
  send_commands(reconnect_if_closed(), "WRITE 1 fresh\n");
  EXPECT_THAT(get_started_labels(), ElementsAre("fresh"));
}

TEST_F(WriteExpiryTest, AcceptsWritesAfterAnExpiredBacklogAndFiveSecondsOfSingleReads) {
  TestClient& client = serve_expired_read_backlog();
  for (int index = 0; index < 51; ++index) {
    send_commands(client, "READ 1 a\n");
    serve_requests(100ms);
  }
  send_commands(client, repeat_command("WRITE {:60} fresh\n", 100));
  EXPECT_EQ(started_requests.size(), 100);
}

// A partition that keepalive probes tolerate delays a retransmission by less than 10 s.
TEST_F(WriteExpiryTest, RefusesAWriteOfAnExpiredBacklogOfReadsAfterOneLongStall) {
  TestClient& client = serve_expired_read_backlog();
  simulation_.run_for(9s);
  send_commands(client, "READ 1 a\n");
  complete_requests("a");
  send_commands(client, "WRITE 1 stale\n");
  EXPECT_THAT(client.received, StartsWith("+a\r\n-UNAVAILABLE the backlog"));
}

TEST_F(WriteExpiryTest, RefusesAWriteOfAnExpiredBacklogOfReadsAfterASuspension) {
  TestClient& client = serve_expired_read_backlog();
  uptime_clock_.suspended_duration = 15s;
  simulation_.run_for(1s);
  send_commands(client, "WRITE 1 stale\n");
  EXPECT_THAT(client.received, StartsWith("-UNAVAILABLE the backlog"));
}

TEST_F(WriteExpiryTest, RefusesAWriteOfAnExpiredBacklogOfReadsThatDrainsInSegments) {
  TestClient& client = serve_expired_read_backlog();
  for (int index = 0; index < 40; ++index) {
    send_commands(client, repeat_command("READ {:60} a\n", 20));
    serve_requests(600ms);
  }
  client.received.clear();
  send_commands(client, "WRITE 1 stale\n");
  EXPECT_THAT(client.received, StartsWith("-UNAVAILABLE the backlog"));
}

// Expected failure: see journal/write-after-read-pipeline.md.
TEST_F(WriteExpiryTest, AcceptsAWriteSixSecondsAfterAnExpiredBacklogOfReads) {
  TestClient& client = connect_client();
  send_commands(client, repeat_command("READ {:60} a\n", 40'000));
  simulation_.run_for(15s);
  while (!started_requests.empty()) complete_requests("a");
  ASSERT_EQ(client.count_replies('\n'), 40'000);
  simulation_.run_for(6s);
  client.received.clear();
  send_commands(client, "WRITE 1 fresh\n");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(client.received, ""), "-UNAVAILABLE the backlog");
}

TEST_F(WriteExpiryTest, AcceptsWritesAgainFromABoundedPipelineWhoseBacklogExpired) {
  TestClient& client = connect_client();
  const std::string batch = repeat_command("WRITE {:300} a\n", 8 * window_request_count);
  send_commands(client, batch);
  simulation_.run_for(6s);
  const MonotonicTime recovery_deadline = get_time() + 3s;
  do {
    TestClient& current = clients_.back();
    while (!current.is_closed && current.count_replies('\n') < 8 * window_request_count) {
      complete_requests("a");
    }
    current.received.clear();
    send_commands(reconnect_if_closed(), batch);
    ASSERT_LT(get_time(), recovery_deadline);
  } while (started_requests.empty());
}

TEST_F(WriteExpiryTest, AcceptsTheFirstWriteOfABoundedPipelineOfReads) {
  TestClient& client = serve_outstanding_writes(12 * window_request_count, "READ {:300} a\n");
  while (client.is_sending) complete_requests("a");
  send_commands(client, "WRITE 1000000 a\n");
  serve_requests(3s);
  EXPECT_EQ(client.count_replies('-'), 0);
}

TEST_F(WriteExpiryTest, CountsTheTimeOfASlowHandshake) {
  const AcceptTimes accept = frontend_.record_accept();
  simulation_.run_for(6s);
  TestClient& client = finish_handshake(accept);
  send_commands(client, "READ 1 a\n");
  send_commands(client, "WRITE 2 stale\n");
  serve_requests(1s);
  EXPECT_THAT(client.received, StartsWith("+a\r\n-UNAVAILABLE"));
  EXPECT_TRUE(simulation_.run_until([&] { return client.is_closed; }, 1500ms));
  send_commands(finish_handshake(frontend_.record_accept()), "WRITE 2 fresh\n");
  EXPECT_THAT(get_started_labels(), ElementsAre("fresh"));
}

TEST_F(WriteExpiryTest, ClosesAConnectionWhoseHandshakeSpansALongPause) {
  const AcceptTimes accept = frontend_.record_accept();
  server_.pause();
  simulation_.run_for(3s);
  server_.resume();
  simulation_.run_for(300ms);
  TestClient& client = finish_handshake(accept);
  send_commands(client, "WRITE 1 stale\n");
  EXPECT_TRUE(started_requests.empty());
  EXPECT_TRUE(client.is_closed);
}

TEST_F(WriteExpiryTest, DoesNotStartAnAdministrativeChangeAfterItsDeadline) {
  TestClient& client = connect_client();
  send_commands(client, "READ 1 a\nADMIN\n");
  frontend_.visit_sessions([](Session& session) { session.role = Role::Admin; });
  simulation_.run_for(5s);
  complete_requests("a");
  EXPECT_THAT(client.received.substr(0, 100), StartsWith("+a\r\n-UNAVAILABLE"));
}

TEST_F(WriteExpiryTest, RefusesNothingOfConsecutiveBatchesThatExceedTheInputBuffer) {
  constexpr size_t command_count = 40 * window_request_count;
  constexpr size_t batch_count = 5;
  TestClient& client = connect_client();
  for (size_t index = 0; index < batch_count; ++index) {
    send_commands(client, repeat_command("WRITE {:60} a\n", command_count));
    while (!started_requests.empty()) complete_requests("a");
  }
  EXPECT_GT(simulation_.get_elapsed_time(), 10s);
  EXPECT_EQ(client.count_replies('+'), batch_count * command_count);
}

TEST_F(WriteExpiryTest, AcceptsWritesAgainFromAClientThatIsNeverIdleAfterItsBacklog) {
  TestClient& client = connect_client();
  send_commands(client, repeat_command("WRITE {:60} a\n", 40 * window_request_count));
  simulation_.run_for(6s);
  complete_requests("a");
  for (Duration elapsed{}; elapsed < 1100ms; elapsed += 10ms) {
    send_commands(client, "WRITE 1 stale\n");
  }
  EXPECT_THAT(client.received, testing::EndsWith("retry on a new connection\r\n"));
  EXPECT_TRUE(simulation_.run_until([&] { return client.is_closed; }, 250ms));
  send_commands(connect_client(), "WRITE 1 fresh\n");
  EXPECT_THAT(get_started_labels(), ElementsAre("fresh"));
}

}  // namespace
}  // namespace hivegraph::server
