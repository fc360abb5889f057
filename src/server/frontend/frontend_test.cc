#include "server/frontend/frontend.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <deque>

#include "base/logging.h"
#include "kv/reply_credit.h"
#include "simulated_runtime/simulation.h"

namespace hivegraph::server {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::StartsWith;

struct StartedRequest {
  std::string label;
  Request* request;
};

// Handlers are plain functions, so they cannot reach the fixture.
std::deque<StartedRequest> started_requests;

// Takes a resource and a label, and leaves the request for the test to complete.
template <ClaimMode mode>
void start_request(Request& request, ArgumentReader& arguments) {
  if (!request.acquire_claims({{arguments.read_integer("resource"), mode}})) return;
  started_requests.push_back({std::string(arguments.read_string("label")), &request});
}

void start_large_read(Request& request, ArgumentReader& arguments) {
  request.reserve_window(mebibyte);
  start_request<ClaimMode::Read>(request, arguments);
}

void start_wide_read(Request& request, ArgumentReader& arguments) {
  if (!request.reserve_memory(arguments.read_integer("size_mib") * mebibyte)) return;
  started_requests.push_back({std::string(arguments.read_string("label")), &request});
}

void send_large_reply(Request& request, ArgumentReader& /*arguments*/) {
  constexpr size_t size_bytes = 100'000;
  if (request.reserve_memory(size_bytes))
    request.complete_with_string(std::string(size_bytes, 'x'));
}

// Behaves like a read of a stored value of `size_kib`.
void read_value(Request& request, ArgumentReader& arguments) {
  const size_t size_bytes = arguments.read_integer("size_kib") * kibibyte;
  const size_t credit_bytes = request.acquire_credit(0, 20 * mebibyte);
  if (credit_bytes == 0) return;
  if (size_bytes > credit_bytes) return request.complete_with_status(kv::create_credit_error());
  if (request.consume_credit(size_bytes))
    request.complete_with_string(std::string(size_bytes, 'x'));
}

constexpr CommandSpec test_commands[] = {
    {"READ", 2, 2, Role::Read, CommandKind::Keyed, start_request<ClaimMode::Read>},
    {"WRITE", 2, 2, Role::Write, CommandKind::Keyed, start_request<ClaimMode::Exclusive>},
    {"BULK", 2, 2, Role::Write, CommandKind::Bulk, start_request<ClaimMode::Write>},
    {"SCAN", 2, 2, Role::Read, CommandKind::Keyed, start_large_read},
    {"WIDE", 2, 2, Role::Read, CommandKind::Keyed, start_wide_read, /*is_wide_read=*/true},
    {"LARGE", 0, 0, Role::Read, CommandKind::Keyed, send_large_reply},
    {"GET", 1, 1, Role::Read, CommandKind::Keyed, read_value},
    {"ADMIN", 0, 0, Role::Admin, CommandKind::Exclusive, send_large_reply},
};
constexpr size_t memory_bytes = 32 * mebibyte;
constexpr size_t window_request_count = 1024;

// Replaces "{}" in `format` with the index of each repetition.
std::string repeat_command(std::string_view format, size_t count) {
  std::string commands;
  for (size_t index = 0; index < count; ++index)
    commands += fmt::format(fmt::runtime(format), index);
  return commands;
}

struct TestClient {
  void send_bytes(std::string bytes) {
    stream->write_all(sent.emplace_back(std::move(bytes)), [](absl::Status) {});
  }

  void start_reading() {
    stream->read_some(buffer, [this](absl::StatusOr<size_t> size_bytes) {
      is_closed = !size_bytes.ok();
      if (is_closed) return;
      received.append(buffer.data(), *size_bytes);
      start_reading();
    });
  }

  size_t count_replies(char marker) const { return std::ranges::count(received, marker); }

  std::vector<char> buffer = std::vector<char>(mebibyte);
  std::deque<std::string> sent;
  std::string received;
  bool is_closed = false;
  std::unique_ptr<Stream> stream;
};

class FrontendTest : public testing::Test {
 protected:
  FrontendTest() {
    set_log_level(LogLevel::Error);
    started_requests.clear();
    listener_ = *server_.get_reactor(0).get_network().listen("server:1", [this](auto stream) {
      frontend_.assign_connection(std::move(stream), frontend_);
    });
  }

  ~FrontendTest() override { server_.crash(); }

  TestClient& connect_client(bool is_reading = true) {
    TestClient& client = clients_.emplace_back();
    client_runtime_.get_reactor(0).get_network().connect(
        "server:1", 1s, [&](auto stream) { client.stream = *std::move(stream); });
    EXPECT_TRUE(simulation_.run_until([&] { return client.stream != nullptr; }));
    if (is_reading) client.start_reading();
    return client;
  }

  void send_commands(TestClient& client, std::string commands) {
    client.send_bytes(std::move(commands));
    simulation_.run_for(10ms);
  }

  static std::vector<std::string> get_started_labels() {
    std::vector<std::string> labels(started_requests.size());
    std::ranges::transform(started_requests, labels.begin(), &StartedRequest::label);
    return labels;
  }

  // Replies to each started request that has `label` with that label.
  void complete_requests(std::string_view label) {
    std::erase_if(started_requests, [&](const StartedRequest& started) {
      if (started.label != label) return false;
      started.request->complete([&](ReplyWriter& writer) { writer.write_simple_string(label); });
      return true;
    });
    simulation_.run_for(50ms);
  }

  // Serves pipelines that take 2 s each, and returns the number of refused commands.
  size_t serve_long_pipelines(size_t client_count, std::string_view command_format) {
    constexpr size_t command_count = 40 * window_request_count;
    for (size_t index = 0; index < client_count; ++index) {
      send_commands(connect_client(), repeat_command(command_format, command_count));
    }
    while (!started_requests.empty()) complete_requests("a");
    size_t refused_count = 0;
    for (const TestClient& client : clients_) {
      EXPECT_EQ(client.count_replies('\n'), command_count);
      refused_count += client.count_replies('-');
    }
    EXPECT_EQ(frontend_.get_statistics().request_memory_bytes, 0);
    return refused_count;
  }

  simulation::Simulation simulation_{1};
  simulation::SimulatedRuntime server_{simulation_.add_machine("server")};
  simulation::SimulatedRuntime client_runtime_{simulation_.add_machine("client")};
  CommandTable commands_{test_commands};
  NodeClientState client_state_;
  Frontend frontend_{
      server_.get_reactor(0),
      commands_,
      client_state_,
      {.initial_role = Role::Write, .memory_bytes = memory_bytes, .max_connection_count = 8}};
  std::unique_ptr<Listener> listener_;
  std::deque<TestClient> clients_;
};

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

TEST_F(FrontendTest, CompletesDependentPipelinesThatOutlastTheTimeout) {
  constexpr size_t command_count = 2 * window_request_count;
  for (int index = 0; index < 5; ++index) {
    send_commands(connect_client(), repeat_command("WRITE 1 a\n", command_count));
  }
  while (!started_requests.empty()) complete_requests("a");
  for (const TestClient& client : clients_) EXPECT_EQ(client.count_replies('+'), command_count);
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

TEST_F(FrontendTest, RefusesNothingOfOneLongPipeline) {
  EXPECT_EQ(serve_long_pipelines(1, "READ {} a\n"), 0);
}

TEST_F(FrontendTest, RefusesNothingOfBulkLoads) {
  EXPECT_EQ(serve_long_pipelines(5, "WRITE {} a\n"), 0);
}

TEST_F(FrontendTest, RefusesTheBacklogOfSustainedOverloadAndRecovers) {
  EXPECT_GT(serve_long_pipelines(5, "READ {} a\n"), 5 * 10 * window_request_count);
  simulation_.run_for(2s);
  EXPECT_EQ(client_state_.backlogged_count, 0);
}

}  // namespace
}  // namespace hivegraph::server
