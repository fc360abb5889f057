#include "hivegraph/client.h"

#include <gtest/gtest.h>
#include <netinet/in.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <functional>
#include <optional>
#include <thread>

#include "base/bytes.h"
#include "client/resp.h"
#include "hivegraph/bulk_writer.h"
#include "hivegraph/routing.h"

namespace hivegraph::client {
namespace {

using namespace std::chrono_literals;

// `cluster_id` is one digit.
std::string format_info(const std::string& cluster_id) {
  return "$15\r\n\ncluster_id:" + cluster_id + "\r\n\r\n";
}

constexpr uint64_t fake_time_ms = 1'000'500;

// Answers TIME, and INFO unless `cluster_id` is empty. It passes other commands to a handler, whose
// null result closes the connection.
class FakeNode {
 public:
  using Handler = std::function<std::optional<std::string>(const Reply& command)>;

  explicit FakeNode(Handler handler, std::string cluster_id = "7")
      : handler_(std::move(handler)), cluster_id_(std::move(cluster_id)) {
    sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    socklen_t address_size = sizeof(address);
    EXPECT_EQ(bind(listener_, reinterpret_cast<sockaddr*>(&address), address_size), 0);
    EXPECT_EQ(listen(listener_, SOMAXCONN), 0);
    getsockname(listener_, reinterpret_cast<sockaddr*>(&address), &address_size);
    address_ = "127.0.0.1:" + std::to_string(ntohs(address.sin_port));
    thread_ = std::thread([this] {
      for (int socket = 0; (socket = accept(listener_, nullptr, nullptr)) >= 0; close(socket)) {
        serve_connection(socket);
      }
    });
  }

  ~FakeNode() {
    stop_listening();
    thread_.join();
    close(listener_);
  }

  const std::string& get_address() const { return address_; }
  void stop_listening() const { shutdown(listener_, SHUT_RDWR); }

 private:
  std::optional<std::string> create_reply(const Reply& command) {
    const std::string& name = command.get_element(0).text;
    if (name == "TIME") return "*2\r\n$4\r\n1000\r\n$6\r\n500000\r\n";
    return name == "INFO" && !cluster_id_.empty() ? format_info(cluster_id_) : handler_(command);
  }

  void serve_connection(int socket) {
    std::string input;
    std::string chunk(65536, '\0');
    ReplyFramer framer;
    for (ssize_t size = 0; (size = read(socket, chunk.data(), chunk.size())) > 0;) {
      input.append(chunk, 0, size);
      for (size_t command_size = 0;
           framer.find_reply(input, command_size) == ParseResult::Complete;) {
        const Reply command = decode_reply(input);
        input.erase(0, command_size);
        const auto reply = create_reply(command);
        if (!reply) return;
        send(socket, reply->data(), reply->size(), MSG_NOSIGNAL);
      }
    }
  }

  Handler handler_;
  std::string cluster_id_;
  int listener_ = socket(AF_INET, SOCK_STREAM, 0);
  std::string address_;
  std::thread thread_;
};

FakeNode::Handler reply_with(std::optional<std::string> reply) {
  return [=](const Reply& /*command*/) { return reply; };
}

std::optional<ErrorCode> get_failure_code(Client client, Retry retry) {
  try {
    client.execute({"WRITE"}, retry);
    return std::nullopt;
  } catch (const Error& error) {
    return error.get_code();
  }
}

TEST(ClientTest, ConfirmedWaitDoesNotCountTowardRetryTimeout) {
  int attempt_count = 0;
  const FakeNode node([&](const Reply& /*command*/) -> std::optional<std::string> {
    if (++attempt_count == 2) std::this_thread::sleep_for(1500ms);
    return attempt_count < 3 ? std::nullopt : std::optional(":1\r\n");
  });
  ClientOptions options{.addresses = {node.get_address()}};
  options.reply_timeout = 200ms;
  options.retry_timeout = 1s;
  options.should_keep_waiting = [](const std::string& /*address*/) { return true; };
  EXPECT_EQ(get_failure_code(Client(options), Retry::Always), std::nullopt);
}

TEST(ClientTest, DiscardsOutstandingReplyAfterCallbackThrows) {
  std::atomic<bool> may_reply = false;
  const FakeNode node([&](const Reply& command) {
    may_reply.wait(false);
    std::this_thread::sleep_for(100ms);
    return "+" + command.get_element(0).text + "\r\n";
  });
  ClientOptions options{.addresses = {node.get_address()}};
  options.reply_timeout = 200ms;
  options.should_keep_waiting = [&](const std::string& /*address*/) {
    if (may_reply.exchange(true)) return true;
    may_reply.notify_all();
    throw std::logic_error("cancelled");
  };
  Client client(options);
  EXPECT_THROW(client.execute({"FIRST"}, Retry::Never), std::logic_error);
  EXPECT_EQ(client.execute({"SECOND"}, Retry::Never).text, "SECOND");
}

TEST(ClientTest, SkipsUnreachableAddress) {
  const FakeNode stopped_node(reply_with(":0\r\n"));
  const FakeNode live_node(reply_with(":1\r\n"));
  stopped_node.stop_listening();
  Client client({.addresses = {stopped_node.get_address(), live_node.get_address()}});
  EXPECT_EQ(client.execute({"WRITE"}, Retry::Never).get_integer(), 1);
}

TEST(ClientTest, FailsWithoutRetryingIfNoAddressWasEverReachable) {
  const FakeNode node(reply_with(":1\r\n"));
  node.stop_listening();
  EXPECT_EQ(get_failure_code(Client({.addresses = {node.get_address()}}), Retry::Always),
            ErrorCode::Unreachable);
}

TEST(ClientTest, RetriesRefusalOnNextAddress) {
  const FakeNode isolated_node(reply_with("-UNAVAILABLE no majority\r\n"));
  const FakeNode live_node(reply_with(":1\r\n"));
  Client client({.addresses = {isolated_node.get_address(), live_node.get_address()}});
  EXPECT_EQ(client.execute({"WRITE"}).get_integer(), 1);
  EXPECT_EQ(client.get_retry_count(), 1);
}

TEST(ClientTest, RepeatsUnansweredCommandOnlyOnRequest) {
  const FakeNode closing_node(reply_with(std::nullopt));
  const FakeNode live_node(reply_with(":1\r\n"));
  const ClientOptions options{.addresses = {closing_node.get_address(), live_node.get_address()}};
  EXPECT_EQ(get_failure_code(Client(options), Retry::IfNotApplied), ErrorCode::Indeterminate);
  EXPECT_EQ(get_failure_code(Client(options), Retry::Always), std::nullopt);
}

TEST(ClientTest, ReportsTimeoutAsIndeterminate) {
  const FakeNode silent_node(reply_with(""));
  const ClientOptions options{.addresses = {silent_node.get_address()}, .reply_timeout = 50ms};
  EXPECT_EQ(get_failure_code(Client(options), Retry::IfNotApplied), ErrorCode::Indeterminate);
}

TEST(ClientTest, KeepsOutcomeIndeterminateWhenRetriesAreRefused) {
  std::atomic<int> attempt_count = 0;
  const FakeNode node([&](const Reply& /*command*/) {
    return attempt_count++ == 0 ? "-INDETERMINATE timeout\r\n" : "-OVERLOADED busy\r\n";
  });
  const ClientOptions options{.addresses = {node.get_address()}, .retry_timeout = 100ms};
  EXPECT_EQ(get_failure_code(Client(options), Retry::Always), ErrorCode::Indeterminate);
  EXPECT_GT(attempt_count, 1);
}

TEST(ClientTest, KeepsOutcomeIndeterminateWhenRetriesGetFull) {
  std::atomic<int> attempt_count = 0;
  const FakeNode node([&](const Reply& /*command*/) {
    return attempt_count++ == 0 ? "-INDETERMINATE timeout\r\n" : "-FULL no space\r\n";
  });
  const ClientOptions options{.addresses = {node.get_address()}, .retry_timeout = 100ms};
  EXPECT_EQ(get_failure_code(Client(options), Retry::Always), ErrorCode::Indeterminate);
}

TEST(ClientTest, KeepsOutcomeIndeterminateWhenRetriesAreDenied) {
  for (const std::string denied_command : {"AUTH", "WRITE"}) {
    bool has_received_write = false;
    const FakeNode node([&](const Reply& command) {
      const std::string& name = command.get_element(0).text;
      if (has_received_write && name == denied_command) return "-NOPERM denied\r\n";
      has_received_write |= name == "WRITE";
      return name == "AUTH" ? "+OK\r\n" : "-INDETERMINATE timeout\r\n";
    });
    const ClientOptions options{
        .addresses = {node.get_address()}, .user = "writer", .retry_timeout = 100ms};
    EXPECT_EQ(get_failure_code(Client(options), Retry::Always), ErrorCode::Indeterminate);
  }
}

TEST(ClientTest, LeavesUnavailableNodeWithoutRetrying) {
  const FakeNode isolated_node(reply_with("-UNAVAILABLE no majority\r\n"));
  const FakeNode live_node(reply_with(":1\r\n"));
  Client client({.addresses = {isolated_node.get_address(), live_node.get_address()}});
  EXPECT_THROW(client.execute({"WRITE"}, Retry::Never), Error);
  EXPECT_EQ(client.execute({"WRITE"}, Retry::Never).get_integer(), 1);
}

// A node of the cluster `cluster_id`, which routes every vertex to `leader`.
FakeNode::Handler reply_as_member(const std::string& cluster_id, const std::string& leader = "") {
  return [=](const Reply& command) -> std::optional<std::string> {
    const std::string& name = command.get_element(0).text;
    if (name == "EDGE.ROUTES") return "*1\r\n*2\r\n$1\r\n0\r\n+" + leader + "\r\n";
    return ":" + cluster_id + "\r\n";
  };
}

TEST(RoutingClientTest, SendsNothingToARouteThatLeadsToAnotherCluster) {
  const FakeNode foreign_node(reply_as_member("8"), "8");
  const FakeNode other_member(reply_as_member("7"));
  // A FakeNode serves one connection at a time, so the routed client times out on this one.
  const FakeNode node(reply_as_member("7", foreign_node.get_address()));
  RoutingClient router(
      {.addresses = {node.get_address(), other_member.get_address()}, .connect_timeout = 500ms});
  EXPECT_EQ(router.get_client(1).execute({"WRITE"}).get_integer(), 7);
}

TEST(ClientTest, DoesNotFailOverToAnotherClusterByDefault) {
  const FakeNode node([member = reply_as_member("7")](const Reply& command) {
    return command.get_element(0).text == "WRITE" ? std::nullopt : member(command);
  });
  const FakeNode foreign_node(reply_as_member("8"), "8");
  Client client(
      {.addresses = {node.get_address(), foreign_node.get_address()}, .retry_timeout = 1s});
  ASSERT_EQ(client.execute({"READ"}).get_integer(), 7);
  const Reply reply =
      client.execute_pipeline(std::vector<Command>{{"WRITE"}}, Retry::Always).front();
  EXPECT_TRUE(reply.text.starts_with("INDETERMINATE")) << reply.text;
  EXPECT_EQ(client.clone_with_options({}).get_options().cluster_id, "7");
}

TEST(ClientTest, PinsClusterIdOnceItsNodeHasJoined) {
  std::atomic<bool> has_joined = false;
  const FakeNode node(
      [&](const Reply& command) {
        return command.get_element(0).text == "INFO" ? format_info(has_joined ? "7" : "0")
                                                     : ":1\r\n";
      },
      "");
  Client client({.addresses = {node.get_address()}});
  client.execute({"READ"});
  EXPECT_EQ(client.get_options().cluster_id, "");
  has_joined = true;
  client.execute({"WRITE"});
  EXPECT_EQ(client.get_options().cluster_id, "7");
}

FakeNode::Handler reply_with_last_arguments() {
  return [](const Reply& command) {
    return "+" + (command.elements.end() - 2)->text + " " + command.elements.back().text + "\r\n";
  };
}

TEST(ClientTest, GivesEveryWriteADeadlineFromTheClockOfTheNode) {
  const FakeNode node(reply_with_last_arguments());
  const std::vector<Command> writes{
      {"EDGE.ADD", "follow", "1", "2"}, {"edge.remove", "follow", "1", "2"},
      {"EDGE.ADDMANY", "follow", ""},   {"EDGE.REPAIR", "follow", "1", "2", "3"},
      {"KV.PUT", "key", "value", "NX"}, {"KV.DELETE", "key"},
      {"KV.CAS", "key", "old", "new"}};
  for (const Reply& reply : Client({.addresses = {node.get_address()}}).execute_pipeline(writes)) {
    ASSERT_TRUE(reply.text.starts_with("DEADLINE ")) << reply.text;
    const uint64_t deadline_ms = std::stoull(reply.text.substr(reply.text.find(' ')));
    EXPECT_GE(deadline_ms, fake_time_ms + 10'000);
    EXPECT_LT(deadline_ms, fake_time_ms + 15'000);
  }
}

TEST(ClientTest, AppendsNoDeadlineToAReadOrAnIncompleteWrite) {
  const FakeNode node(reply_with_last_arguments());
  Client client({.addresses = {node.get_address()}});
  EXPECT_EQ(client.execute({"KV.GET", "key"}).text, "KV.GET key");
  EXPECT_EQ(client.execute({"KV.CAS", "key"}).text, "KV.CAS key");
}

TEST(RoutingClientTest, RetriesFirstConnectionToALeader) {
  const FakeNode leader(reply_as_member("7"));
  const FakeNode node(reply_as_member("7", leader.get_address()));
  RoutingClient router({.addresses = {node.get_address()}, .retry_timeout = 1s});
  Client& client = router.get_client(1);
  leader.stop_listening();
  node.stop_listening();
  EXPECT_THROW(client.execute({"READ"}), Error);
  EXPECT_GT(client.get_retry_count(), 0);
}

TEST(ClientTest, SkipsAnAddressThatNoLongerSpeaksResp) {
  const FakeNode node(reply_with("$15\r\n\ncluster_id:7\r\n\r\n"));
  const FakeNode http_server(reply_with("HTTP/1.1 400 Bad Request\r\n"), "");
  Client client({.addresses = {node.get_address()}, .cluster_id = "7"});
  client.execute({"INFO"});
  client = client.clone_with_options(
      {.addresses = {http_server.get_address(), node.get_address()}, .cluster_id = "7"});
  client.execute({"INFO"});
  EXPECT_EQ(client.get_address(), node.get_address());
}

TEST(ClientTest, SkipsAnAddressThatNowBelongsToAnotherRespServer) {
  const FakeNode node(reply_with("$15\r\n\ncluster_id:7\r\n\r\n"));
  const FakeNode other_server(reply_with("-LOADING the data set\r\n"), "");
  Client client({.addresses = {node.get_address()}, .cluster_id = "7"});
  client.execute({"INFO"});
  client = client.clone_with_options(
      {.addresses = {other_server.get_address(), node.get_address()}, .cluster_id = "7"});
  client.execute({"INFO"});
  EXPECT_EQ(client.get_address(), node.get_address());
}

TEST(ClientTest, KeyFileImpliesTls) {
  const FakeNode plaintext_node(reply_with(":1\r\n"));
  Client client({.addresses = {plaintext_node.get_address()},
                 .tls = {.key_file = "client.key"},
                 .connect_timeout = 500ms});
  EXPECT_THROW(client.execute({"READ"}), Error);
}

TEST(ClientTest, ReportsWrongPassword) {
  const FakeNode node(reply_with("-WRONGPASS invalid password\r\n"));
  const ClientOptions options{.addresses = {node.get_address()}, .user = "a", .password = "b"};
  EXPECT_EQ(get_failure_code(Client(options), Retry::Always), ErrorCode::AccessDenied);
}

TEST(ClientTest, RejectsMalformedAddress) {
  for (const char* address : {"localhost", ":1", "localhost:", "localhost:x", "localhost:65536"}) {
    EXPECT_EQ(get_failure_code(Client({.addresses = {address}}), Retry::Always),
              ErrorCode::InvalidRequest);
  }
}

TEST(ClientTest, CompletesPipelineLargerThanSocketBuffers) {
  const FakeNode node([](const Reply& command) { return "+" + command.elements[1].text + "\r\n"; });
  std::vector<Command> commands(400);
  for (size_t index = 0; index < commands.size(); ++index) {
    commands[index] = {"ECHO", std::to_string(index) + std::string(60'000, 'x')};
  }
  const auto replies = Client({.addresses = {node.get_address()}}).execute_pipeline(commands);
  for (size_t index = 0; index < commands.size(); ++index) {
    ASSERT_EQ(replies.at(index).get_string(), commands[index][1]);
  }
}

TEST(BulkWriterTest, StoresEachEdgeOnceInOrderWhenLargeBatchesExpire) {
  constexpr uint64_t edge_count = 1000;
  constexpr size_t edge_size_bytes = 24;
  std::string expected_edges;
  std::string stored_edges;
  {
    const FakeNode node([&](const Reply& command) -> std::string {
      const std::string& edges = command.get_element(2).text;
      if (edges.size() > 100 * edge_size_bytes) return "-INDETERMINATE the write expired\r\n";
      stored_edges += edges;
      return ":" + std::to_string(edges.size() / edge_size_bytes) + "\r\n";
    });
    Client client({.addresses = {node.get_address()}});
    BulkWriter writer(client, "follow");
    for (uint64_t source = 0; source < edge_count; ++source) {
      writer.add_edge(source, 1, 2);
      expected_edges += view_bytes(std::array<uint64_t, 3>{source, 1, 2});
    }
    writer.flush();
    EXPECT_EQ(writer.get_created_count(), edge_count);
    EXPECT_GT(client.get_retry_count(), 0);
  }
  EXPECT_EQ(stored_edges, expected_edges);
}

TEST(BulkWriterTest, DiscardsOnlyTheInvalidEdge) {
  const std::array<uint64_t, 6> valid_edges{1, 2, 3, 7, 8, 9};
  const FakeNode node([&](const Reply& command) {
    return command.get_element(2).text == view_bytes(valid_edges)
               ? ":2\r\n"
               : "-ERR time of edge 1 must be\r\n";
  });
  Client client({.addresses = {node.get_address()}});
  BulkWriter writer(client, "follow");
  for (const uint64_t source : {1, 4, 7}) writer.add_edge(source, source + 1, source + 2);
  EXPECT_THROW(writer.flush(), Error);
  writer.flush();
  EXPECT_EQ(writer.get_created_count(), 2);
}

TEST(BulkWriterTest, FailsAfterRetryTimeoutWithoutProgress) {
  const FakeNode node(reply_with("-INDETERMINATE the write expired\r\n"));
  Client client({.addresses = {node.get_address()}, .retry_timeout = 100ms});
  BulkWriter writer(client, "follow");
  writer.add_edge(1, 2);
  EXPECT_THROW(writer.flush(), Error);
}

}  // namespace
}  // namespace hivegraph::client
