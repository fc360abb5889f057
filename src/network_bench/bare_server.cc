#include "network_bench/bare_server.h"

#include <fmt/format.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/epoll.h>
#include <unistd.h>

#include <array>

#include "bench/driver/load_driver.h"
#include "bench/driver/rate_search.h"
#include "bench/stores/hivegraph_store.h"
#include "network_bench/system_call.h"

namespace hivegraph::bench {
namespace {

constexpr int link_count = 27;
constexpr uint64_t vertex_id = INT64_MAX;

class ConstantPageSource final : public OperationSource {
 public:
  bool create_operation(Operation& operation) override {
    operation.list = {Direction::Out, vertex_id};
    return true;
  }

  Verdict complete_operation(const Operation& /*operation*/, const Outcome& outcome) override {
    if (!outcome.error.empty()) return {};
    if (outcome.integer == link_count) return {.is_checked = true};
    return {true, fmt::format("expected {} links, got {}", link_count, outcome.integer)};
  }
};

int open_listener(uint16_t port) {
  const int listener = check_system_call(socket(AF_INET, SOCK_STREAM, 0), "socket");
  const int enabled = 1;
  setsockopt(listener, SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof(enabled));
  setsockopt(listener, IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof(enabled));  // Inherited.
  const sockaddr_in address{
      .sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(INADDR_LOOPBACK)}};
  check_system_call(bind(listener, reinterpret_cast<const sockaddr*>(&address), sizeof(address)),
                    "bind");
  check_system_call(listen(listener, SOMAXCONN), "listen");
  return listener;
}

void register_socket(int epoll, int descriptor) {
  epoll_event event{.events = EPOLLIN, .data = {.fd = descriptor}};
  check_system_call(epoll_ctl(epoll, EPOLL_CTL_ADD, descriptor, &event), "epoll_ctl");
}

void answer_request(int descriptor, std::span<char> buffer, std::string_view page) {
  const ssize_t size_bytes = recv(descriptor, buffer.data(), buffer.size(), 0);
  if (size_bytes <= 0) {
    close(descriptor);
    return;
  }
  // The driver asks every server for its CPU time.
  const bool is_info = std::string_view(buffer.data(), size_bytes).ends_with("INFO\r\n");
  const std::string_view reply = is_info ? "-ERR a bare server has no INFO\r\n" : page;
  send(descriptor, reply.data(), reply.size(), MSG_NOSIGNAL);
}

}  // namespace

void run_bare_server(uint16_t port) {
  std::string page = fmt::format("*2\r\n$1\r\n0\r\n*{}\r\n", link_count);
  for (int index = 0; index < link_count; ++index) page += fmt::format("$19\r\n{}\r\n", vertex_id);
  const int epoll = check_system_call(epoll_create1(0), "epoll_create1");
  const int listener = open_listener(port);
  register_socket(epoll, listener);
  std::array<epoll_event, 1024> events{};
  std::array<char, 4096> buffer{};
  while (true) {
    const int event_count = epoll_wait(epoll, events.data(), events.size(), -1);
    for (int index = 0; index < event_count; ++index) {
      if (const int descriptor = events[index].data.fd; descriptor != listener) {
        answer_request(descriptor, buffer, page);
      } else {
        register_socket(epoll, check_system_call(accept(listener, nullptr, nullptr), "accept"));
      }
    }
  }
}

Report measure_bare_servers(const BenchmarkOptions& options) {
  const std::unique_ptr<Store> store = open_hivegraph_store(options.connection);
  std::vector<std::unique_ptr<OperationSource>> sources(options.thread_count);
  for (auto& source : sources) source = std::make_unique<ConstantPageSource>();
  Report report{.workload = "bare"};
  const auto run_trial = [&](double rate, bool is_final) {
    const RunOptions run{
        .name = report.workload,
        .phases = {{rate, is_final ? options.duration_seconds : options.step_seconds}},
        .warmup_seconds = options.warmup_seconds,
        .pipeline_depth = options.searches_rate ? 0U : 1U,
        .is_pooled = true,
        .connection_count = options.connection_count,
        .aborts_on_miss = options.searches_rate};
    report.runs.push_back(run_load(*store, sources, run));
    print_message(format_summary(report.runs.back()));
    return report.runs.back();
  };
  if (options.searches_rate) {
    report.metrics["max_rate"] = find_max_rate(options.rate.value_or(20'000), run_trial);
  } else {
    run_trial(0, /*is_final=*/true);
  }
  return report;
}

}  // namespace hivegraph::bench
