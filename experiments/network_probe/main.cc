// Measures a network without Hivegraph. Every host runs this program, sends one message to each of
// the others per interval, and echoes theirs. See journal/scaling.md.
//
//   c++ -O2 -std=c++20 main.cc -o network_probe
//   ./network_probe PORT MESSAGE_BYTES INTERVAL_US HOST...
#include <algorithm>
#include <chrono>
#include <cstdio>
#include <cstring>
#include <utility>
#include <vector>

// Asio 1.22 needs <utility> first.
#include <boost/asio.hpp>

namespace {

namespace asio = boost::asio;
using asio::use_awaitable;
using asio::ip::tcp;
using Clock = std::chrono::steady_clock;
using namespace std::chrono_literals;

struct Probe {
  size_t message_size_bytes;
  std::chrono::microseconds interval;
  Clock::time_point start_time = Clock::now() + 2s;
  std::vector<double> round_trips_ms;
};

// Only the host that connects sends, so each socket carries both directions, as a peer link does.
asio::awaitable<void> echo_messages(tcp::socket socket) {
  socket.set_option(tcp::no_delay(true));
  for (std::vector<char> bytes(1 << 18);;) {
    const size_t size = co_await socket.async_read_some(asio::buffer(bytes), use_awaitable);
    co_await asio::async_write(socket, asio::buffer(bytes, size), use_awaitable);
  }
}

asio::awaitable<void> accept_connections(tcp::acceptor acceptor) {
  while (true) {
    tcp::socket socket = co_await acceptor.async_accept(use_awaitable);
    co_spawn(acceptor.get_executor(), echo_messages(std::move(socket)), asio::detached);
  }
}

asio::awaitable<void> receive_echoes(std::shared_ptr<tcp::socket> socket, Probe& probe) {
  for (std::vector<char> message(probe.message_size_bytes);;) {
    co_await asio::async_read(*socket, asio::buffer(message), use_awaitable);
    Clock::time_point send_time;
    std::memcpy(&send_time, message.data(), sizeof(send_time));
    const Clock::time_point now = Clock::now();
    if (now > probe.start_time + 2s && now < probe.start_time + 4s) {
      probe.round_trips_ms.push_back((now - send_time) / 1.0ms);
    }
  }
}

asio::awaitable<void> send_messages(tcp::endpoint peer, Probe& probe) {
  asio::steady_timer timer(co_await asio::this_coro::executor, probe.start_time);
  co_await timer.async_wait(use_awaitable);
  const auto socket = std::make_shared<tcp::socket>(timer.get_executor());
  co_await socket->async_connect(peer, use_awaitable);
  socket->set_option(tcp::no_delay(true));
  co_spawn(timer.get_executor(), receive_echoes(socket, probe), asio::detached);
  std::vector<char> message(probe.message_size_bytes);
  for (Clock::time_point send_time = Clock::now();; send_time += probe.interval) {
    timer.expires_at(send_time);
    co_await timer.async_wait(use_awaitable);
    std::memcpy(message.data(), &send_time, sizeof(send_time));
    co_await asio::async_write(*socket, asio::buffer(message), use_awaitable);
  }
}

}  // namespace

int main(int argument_count, char** arguments) {
  if (argument_count < 5 || std::stoul(arguments[2]) < sizeof(Clock::time_point)) {
    std::fputs("usage: network_probe PORT MESSAGE_BYTES(>=8) INTERVAL_US HOST...\n", stderr);
    return 1;
  }
  Probe probe{std::stoul(arguments[2]), std::chrono::microseconds(std::stoul(arguments[3]))};
  asio::io_context context;
  const tcp::endpoint local(tcp::v4(), std::stoi(arguments[1]));
  co_spawn(context, accept_connections(tcp::acceptor(context, local)), asio::detached);
  for (int index = 4; index < argument_count; ++index) {
    const auto peers = tcp::resolver(context).resolve(arguments[index], arguments[1]);
    co_spawn(context, send_messages(*peers.begin(), probe), asio::detached);
  }
  context.run_until(probe.start_time + 5s);

  std::vector<double>& samples = probe.round_trips_ms;
  std::ranges::sort(samples);
  std::printf("%zu echoes/s, round trip p50 %.1f ms, p99 %.1f ms\n", samples.size() / 2,
              samples.at(samples.size() / 2), samples.at(samples.size() * 99 / 100));
}
