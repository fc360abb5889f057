// A frontend with test commands and clients, on the simulated network.
#pragma once

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <deque>

#include "base/logging.h"
#include "kv/reply_credit.h"
#include "server/frontend/frontend.h"
#include "simulated_runtime/simulation.h"

namespace hivegraph::server {

struct StartedRequest {
  std::string label;
  Request* request;
};

// Handlers are plain functions, so they cannot reach the fixture.
inline std::deque<StartedRequest> started_requests;

// Takes a resource and a label, and leaves the request for the test to complete.
template <ClaimMode mode>
void start_request(Request& request, ArgumentReader& arguments) {
  if (!request.acquire_claims({{arguments.read_integer("resource"), mode}})) return;
  started_requests.push_back({std::string(arguments.read_string("label")), &request});
}

inline void start_large_read(Request& request, ArgumentReader& arguments) {
  request.reserve_window(mebibyte);
  start_request<ClaimMode::Read>(request, arguments);
}

inline void start_wide_read(Request& request, ArgumentReader& arguments) {
  if (!request.reserve_memory(arguments.read_integer("size_mib") * mebibyte)) return;
  started_requests.push_back({std::string(arguments.read_string("label")), &request});
}

inline void send_large_reply(Request& request, ArgumentReader& /*arguments*/) {
  constexpr size_t size_bytes = 100'000;
  if (request.reserve_memory(size_bytes))
    request.complete_with_string(std::string(size_bytes, 'x'));
}

// Behaves like a read of a stored value of `size_kib`.
inline void read_value(Request& request, ArgumentReader& arguments) {
  const size_t size_bytes = arguments.read_integer("size_kib") * kibibyte;
  const size_t credit_bytes = request.acquire_credit(0, 20 * mebibyte);
  if (credit_bytes == 0) return;
  if (size_bytes > credit_bytes) return request.complete_with_status(kv::create_credit_error());
  if (request.consume_credit(size_bytes))
    request.complete_with_string(std::string(size_bytes, 'x'));
}

inline constexpr CommandSpec test_commands[] = {
    {"READ", 2, 2, Role::Read, CommandKind::Keyed, start_request<ClaimMode::Read>},
    {"WRITE", 2, 2, Role::Write, CommandKind::Keyed, start_request<ClaimMode::Exclusive>},
    {"BULK", 2, 2, Role::Write, CommandKind::Bulk, start_request<ClaimMode::Write>},
    {"SCAN", 2, 2, Role::Read, CommandKind::Keyed, start_large_read},
    {"WIDE", 2, 2, Role::Read, CommandKind::Keyed, start_wide_read, {}, /*is_wide_read=*/true},
    {"LARGE", 0, 0, Role::Read, CommandKind::Keyed, send_large_reply},
    {"GET", 1, 1, Role::Read, CommandKind::Keyed, read_value},
    {"ADMIN", 0, 0, Role::Admin, CommandKind::Exclusive, send_large_reply},
};
inline constexpr size_t memory_bytes = 32 * mebibyte;
inline constexpr size_t window_request_count = 1024;

// Replaces "{}" in `format` with the index of each repetition.
inline std::string repeat_command(std::string_view format, size_t count) {
  std::string commands;
  for (size_t index = 0; index < count; ++index)
    commands += fmt::format(fmt::runtime(format), index);
  return commands;
}

struct TestClient {
  void send_bytes(std::string bytes) {
    is_sending = true;
    stream->write_all(sent.emplace_back(std::move(bytes)),
                      [this](const absl::Status&) { is_sending = false; });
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
  bool is_sending = false;
  bool is_closed = false;
  std::unique_ptr<Stream> stream;
};

struct TestUptimeClock final : rpc::UptimeClock {
  explicit TestUptimeClock(Reactor& server_reactor) : reactor(server_reactor) {}
  rpc::Uptime get_uptime() const override {
    return rpc::Uptime(reactor.get_time().time_since_epoch() + suspended_duration);
  }

  Reactor& reactor;
  Duration suspended_duration{};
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
  TestUptimeClock uptime_clock_{server_.get_reactor(0)};
  Frontend frontend_{server_.get_reactor(0),
                     uptime_clock_,
                     commands_,
                     client_state_,
                     {.initial_role = Role::Write,
                      .memory_bytes = memory_bytes,
                      .max_connection_count = 8,
                      .slow_request_threshold = 250ms}};
  std::unique_ptr<Listener> listener_;
  std::deque<TestClient> clients_;
};

}  // namespace hivegraph::server
