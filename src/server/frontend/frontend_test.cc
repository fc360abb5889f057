#include <gtest/gtest-spi.h>

#include "server/frontend/frontend_fixture.h"

namespace hivegraph::server {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::StartsWith;

TEST_F(FrontendTest, StartsIndependentCommandsBehindABlockedOneAndRepliesInOrder) {
  TestClient& client = connect_client();
  send_commands(client, "WRITE 1 a\nREAD 1 b\nread 2 c\nREAD 1 d\nWRITE 1 e\n");
  EXPECT_THAT(get_started_labels(), ElementsAre("a", "c"));
  complete_requests("c");
  EXPECT_EQ(client.received, "");
  complete_requests("a");
  EXPECT_THAT(get_started_labels(), ElementsAre("b", "d"));
  complete_requests("d");
  complete_requests("b");
  complete_requests("e");
  EXPECT_EQ(client.received, "+a\r\n+b\r\n+c\r\n+d\r\n+e\r\n");
}

TEST_F(FrontendTest, DoesNotOrderCommandsOfDifferentConnections) {
  send_commands(connect_client(), "WRITE 1 a\n");
  send_commands(connect_client(), "WRITE 1 b\n");
  EXPECT_THAT(get_started_labels(), ElementsAre("a", "b"));
}

TEST_F(FrontendTest, OrdersBulkCommandsWithKeyedOnes) {
  send_commands(connect_client(), "READ 1 a\nBULK 2 b\nBULK 3 b\nREAD 4 c\n");
  EXPECT_THAT(get_started_labels(), ElementsAre("a"));
  complete_requests("a");
  EXPECT_THAT(get_started_labels(), ElementsAre("b", "b"));
  complete_requests("b");
  EXPECT_THAT(get_started_labels(), ElementsAre("c"));
}

TEST_F(FrontendTest, KeepsTheConnectionAfterInvalidCommands) {
  TestClient& client = connect_client();
  send_commands(client, "NOPE\nREAD 1\nADMIN\n");
  EXPECT_THAT(client.received,
              testing::MatchesRegex("-ERR unknown command.*-ERR wrong number.*-NOPERM.*"));
  EXPECT_FALSE(client.is_closed);
}

TEST_F(FrontendTest, AnswersEarlierCommandsBeforeClosingOnMalformedInput) {
  TestClient& client = connect_client();
  send_commands(client, "WRITE 1 a\n*x\r\nWRITE 2 b\n");
  complete_requests("a");
  simulation_.run_for(1s);
  EXPECT_THAT(client.received, StartsWith("+a\r\n-ERR Protocol error"));
  EXPECT_TRUE(client.is_closed);
  EXPECT_TRUE(started_requests.empty());
}

TEST_F(FrontendTest, FreesAVanishedClientAfterItsRequestsComplete) {
  TestClient& client = connect_client();
  send_commands(client, "WRITE 1 a\nWRITE 1 b\n");
  client.stream.reset();
  complete_requests("a");
  complete_requests("b");
  EXPECT_EQ(frontend_.get_assigned_connection_count(), 0);
  EXPECT_EQ(frontend_.get_statistics().request_memory_bytes, 0);
}

TEST_F(FrontendTest, RefusesConnectionsBeyondTheLimit) {
  for (int index = 0; index < 9; ++index) connect_client();
  simulation_.run_for(1s);
  EXPECT_EQ(std::ranges::count_if(clients_, &TestClient::is_closed), 1);
  EXPECT_THAT(clients_.back().received, StartsWith("-OVERLOADED too many connections"));
}

TEST_F(FrontendTest, ClosesOnlyTheConnectionsWithPendingInputAfterALongPause) {
  TestClient& idle = connect_client();
  TestClient& active = connect_client();
  simulation_.run_for(1s);
  server_.pause();
  TestClient& unaccepted = connect_client();
  send_commands(active, "WRITE 1 stale\n");
  send_commands(unaccepted, "WRITE 2 stale\n");
  simulation_.run_for(3s);
  server_.resume();
  simulation_.run_for(20ms);
  send_commands(idle, "WRITE 3 fresh\n");
  simulation_.run_for(1s);
  EXPECT_THAT(get_started_labels(), ElementsAre("fresh"));
  EXPECT_TRUE(active.is_closed);
  EXPECT_TRUE(unaccepted.is_closed);
}

TEST_F(FrontendTest, CountsAShortPauseTowardTheDeadlineOfTheWholeBacklog) {
  TestClient& client = connect_client();
  simulation_.run_for(1s);
  server_.pause();
  const MonotonicTime send_time = server_.get_reactor(0).get_time();
  send_commands(client, repeat_command("WRITE {} a\n", 1000));
  simulation_.run_for(2s);
  server_.resume();
  simulation_.run_for(100ms);
  ASSERT_EQ(started_requests.size(), 1000);
  EXPECT_LE(started_requests.back().request->get_deadline(), send_time + 5s);
}

TEST_F(FrontendTest, DoesNotStartABlockedWriteAfterItsDeadline) {
  TestClient& client = connect_client();
  send_commands(client, "WRITE 1 a\nWRITE 1 b\n");
  simulation_.run_for(5s);
  complete_requests("a");
  EXPECT_THAT(client.received, HasSubstr("-UNAVAILABLE"));
  EXPECT_TRUE(started_requests.empty());
}

TEST_F(FrontendTest, DoesNotExtendTheDeadlineOfReadsBehindABlockedWindow) {
  TestClient& client = connect_client();
  send_commands(client, repeat_command("READ {} a\n", 10 * window_request_count));
  simulation_.run_for(5s);
  complete_requests("a");
  EXPECT_EQ(client.count_replies('-'), 9 * window_request_count);
  send_commands(client, "WRITE 1 fresh\n");
  EXPECT_THAT(get_started_labels(), ElementsAre("fresh"));
}

// Expected failure: see journal/late-replies-under-overload.md.
TEST_F(FrontendTest, KeepsTheDeadlineOfAShortPipelineThatWaitsForItsWindow) {
  TestClient& client = connect_client();
  const MonotonicTime send_time = server_.get_reactor(0).get_time();
  send_commands(client, repeat_command("SCAN {} a\n", 12) + "READ 12 last\n");
  for (int round = 0; round < 3; ++round) {
    simulation_.run_for(400ms);
    complete_requests("a");
  }
  ASSERT_THAT(get_started_labels(), ElementsAre("last"));
  const Duration timeout = started_requests.front().request->get_deadline() - send_time;
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(timeout, 5s), "timeout");
}

TEST_F(FrontendTest, StartsCommandsBehindLargeReadsThatStayBlocked) {
  send_commands(connect_client(), repeat_command("SCAN {} a\n", 4) + "WRITE 9 b\n");
  EXPECT_EQ(started_requests.size(), 4);
  simulation_.run_for(1600ms);
  EXPECT_EQ(started_requests.size(), 5);
}

TEST_F(FrontendTest, BoundsTheMemoryOfASlowReaderAndLaterDeliversEveryReply) {
  TestClient& client = connect_client(/*is_reading=*/false);
  send_commands(client, repeat_command("LARGE\n", 1000));
  simulation_.run_for(10s);
  EXPECT_LT(frontend_.get_statistics().request_memory_bytes, memory_bytes / 4 * 3);
  client.start_reading();
  simulation_.run_for(2s);
  EXPECT_EQ(client.count_replies('$'), 1000);
}

TEST_F(FrontendTest, ServesOtherClientsBesideSlowReadersAndDropsThoseOnlyForTheirMemory) {
  for (int index = 0; index < 6; ++index) {
    send_commands(connect_client(/*is_reading=*/false), repeat_command("GET 7000\n", 100));
  }
  EXPECT_LT(frontend_.get_statistics().request_memory_bytes, memory_bytes);
  TestClient& client = connect_client();
  send_commands(client, "GET 1\nLARGE\nGET 7000\n");
  EXPECT_EQ(client.count_replies('$'), 2);
  EXPECT_EQ(frontend_.get_statistics().dropped_connection_count, 0);
  simulation_.run_for(4500ms);
  EXPECT_EQ(client.count_replies('$'), 3);
  EXPECT_GT(frontend_.get_statistics().dropped_connection_count, 0);
}

TEST_F(FrontendTest, ServesRepliesThatExceedThePoolOneAtATime) {
  for (int index = 0; index < 2; ++index) connect_client().send_bytes("GET 17000\nGET 1\n");
  EXPECT_TRUE(simulation_.run_until([&] {
    EXPECT_LT(frontend_.get_statistics().request_memory_bytes, memory_bytes);
    return std::ranges::all_of(clients_, [](const TestClient& client) {
      return client.received.size() > 17'001 * kibibyte;
    });
  }));
}

TEST_F(FrontendTest, DelaysLargeCommandsUntilTheirMemoryIsFree) {
  const std::string label(2 * mebibyte, 'a');
  const std::string command =
      fmt::format("*3\r\n$5\r\nWRITE\r\n$1\r\n1\r\n${}\r\n{}\r\n", label.size(), label);
  for (int index = 0; index < 8; ++index) send_commands(connect_client(), command + command);
  for (int remaining_count = 16; remaining_count > 0; --remaining_count) {
    simulation_.run_for(100ms);
    ASSERT_THAT(started_requests.size(), testing::AllOf(testing::Gt(0), testing::Le(3)));
    started_requests.front().request->complete_with_status(absl::OkStatus());
    started_requests.pop_front();
  }
  EXPECT_EQ(frontend_.get_statistics().dropped_connection_count, 0);
}

TEST_F(FrontendTest, CompletesPipelinesOfReadsThatOutlastTheTimeout) {
  constexpr size_t command_count = 2 * window_request_count;
  for (int index = 0; index < 3; ++index) {
    send_commands(connect_client(), repeat_command("SCAN 1 a\n", command_count));
  }
  while (!started_requests.empty()) complete_requests("a");
  EXPECT_GT(simulation_.get_elapsed_time(), 20s);
  for (const TestClient& client : clients_) EXPECT_EQ(client.count_replies('+'), command_count);
}

TEST_F(FrontendTest, RefusesOnlyTheExpiredWritesOfDependentPipelines) {
  constexpr size_t pair_count = 4 * window_request_count;
  for (int index = 0; index < 5; ++index) {
    send_commands(connect_client(),
                  repeat_command("WRITE 1000000 w\nREAD 1000000 r\n", pair_count));
  }
  while (!started_requests.empty()) {
    const std::string label = started_requests.front().label;
    if (simulation_.get_elapsed_time() > 5s) ASSERT_THAT(get_started_labels(), testing::Each("r"));
    complete_requests(label);
  }
  simulation_.run_for(1s);
  const std::string applied = "+w\r\n+r\r\n";
  const std::string refused =
      "-UNAVAILABLE the deadline passed before the command could start\r\n+r\r\n";
  for (const TestClient& client : clients_) {
    const size_t applied_count = client.received.find('-') / applied.size();
    ASSERT_THAT(applied_count, testing::AllOf(testing::Ge(45), testing::Le(50)));  // 100 ms each.
    EXPECT_TRUE(client.received == repeat_command(applied, applied_count) +
                                       repeat_command(refused, pair_count - applied_count));
    EXPECT_FALSE(client.is_closed);
  }
  EXPECT_EQ(frontend_.get_budget().running_request_count, 0);
}

TEST_F(FrontendTest, OrdersWideReadsWithEveryWriteAndWithNoRead) {
  send_commands(connect_client(), "WRITE 1 a\nREAD 2 b\nWIDE 3 c\nREAD 4 d\nWRITE 5 e\n");
  EXPECT_THAT(get_started_labels(), testing::ElementsAre("a", "b"));
  complete_requests("a");
  EXPECT_THAT(get_started_labels(), testing::ElementsAre("b", "c", "d"));
  complete_requests("c");
  EXPECT_THAT(get_started_labels(), testing::ElementsAre("b", "d", "e"));
}

TEST_F(FrontendTest, DelaysLargeReservationsButNotSmallCommands) {
  for (int index = 0; index < 6; ++index) send_commands(connect_client(), "WIDE 9 large\n");
  send_commands(connect_client(), "READ 1 small\n");
  EXPECT_THAT(get_started_labels(), ElementsAre("large", "large", "small"));
  complete_requests("large");
  EXPECT_THAT(get_started_labels(), ElementsAre("small", "large", "large"));
  EXPECT_EQ(clients_[5].received, "");
  simulation_.run_for(4900ms);
  EXPECT_THAT(clients_[5].received, StartsWith("-OVERLOADED no memory for the command"));
}

TEST_F(FrontendTest, DrainsAConnectionWhoseWindowIsAlwaysFull) {
  TestClient& client = connect_client();
  send_commands(client, repeat_command("WRITE {} a\n", 200 * window_request_count));
  frontend_.drain_connections(DrainPhase::All);
  size_t started_count = 0;
  for (; !started_requests.empty(); complete_requests("a"))
    started_count += started_requests.size();
  simulation_.run_for(1s);
  EXPECT_LT(started_count, 20 * window_request_count);
  EXPECT_EQ(client.count_replies('+'), started_count);
  EXPECT_TRUE(client.is_closed);
}

TEST_F(FrontendTest, AnswersEveryStartedCommandWithinOneTimeoutOfADrain) {
  TestClient& client = connect_client();
  send_commands(client, repeat_command("WRITE 1 a\nREAD 1 a\n", 400) + "READ 1 slow\nWRITE 2 a\n");
  frontend_.drain_connections(DrainPhase::All);
  const MonotonicTime exit_time = server_.get_reactor(0).get_time() + 5s;
  while (server_.get_reactor(0).get_time() < exit_time) complete_requests("a");
  EXPECT_EQ(client.count_replies('\n'), 802);
}

TEST_F(FrontendTest, RefusesNothingOfOneLongPipeline) {
  EXPECT_EQ(serve_long_pipelines(1, "READ {} a\n"), 0);
}

TEST_F(FrontendTest, RefusesNothingOfBulkLoads) {
  EXPECT_EQ(serve_long_pipelines(5, "WRITE {} a\n"), 0);
}

TEST_F(FrontendTest, RefusesNothingOfPipelinesThatItHasReadWhole) {
  EXPECT_EQ(serve_long_pipelines(5, "READ {} a\n"), 0);
}

TEST_F(FrontendTest, RefusesTheBacklogOfSustainedOverloadAndRecovers) {
  // The padding keeps most of each pipeline in its socket.
  const std::string command = "READ {}" + std::string(100, ' ') + "a\n";
  EXPECT_GT(serve_long_pipelines(5, command), 5 * 10 * window_request_count);
  simulation_.run_for(2s);
  EXPECT_EQ(client_state_.shedding_counts.backlogged_count, 0);
}

TEST_F(FrontendTest, RefusesABacklogThatGrowsInTheInputBuffer) {
  constexpr size_t round_count = 30;
  constexpr size_t command_count = window_request_count * 3 / 2;
  const std::string command = "READ {}" + std::string(52, ' ') + "a\n";
  for (int index = 0; index < 4; ++index) connect_client();
  for (size_t round = 0; round < round_count; ++round) {
    for (TestClient& client : clients_) {
      client.send_bytes(repeat_command(command, command_count));
    }
    simulation_.run_for(250ms);
    complete_requests("a");
  }
  EXPECT_GT(clients_.front().count_replies('-'), window_request_count);
}

TEST_F(FrontendTest, CountsTheTimeInTheInputBufferAsLatency) {
  TestClient& client = connect_client();
  send_commands(client, "BULK 1 a\nREAD 1 a\n");
  simulation_.run_for(1s);
  send_commands(client, "READ 2 a\n");
  while (!started_requests.empty()) complete_requests("a");
  EXPECT_EQ(frontend_.get_statistics().slow_request_count, 1);
}

}  // namespace
}  // namespace hivegraph::server
