// Measures the transport on loopback sockets. Every reactor sends requests, in a closed or an open
// loop, to random reactors of other nodes, all within this process.
#include <CLI/CLI.hpp>

#include <ctime>
#include <deque>
#include <thread>

#include "base/logging.h"
#include "rpc/transport.h"
#include "runtime/system_runtime.h"

namespace hivegraph::rpc {
namespace {

using Clock = std::chrono::steady_clock;

constexpr MessageType request_type{16};
constexpr MessageType response_type{17};
constexpr size_t request_size_bytes = 40;
constexpr size_t max_response_size_bytes = 900;
constexpr Duration min_arrival_interval = 200us;
constexpr Duration warmup_duration = 500ms;

struct Options {
  size_t node_count = 6;
  size_t reactor_count = 3;
  size_t outstanding_count = 128;
  int64_t work_ns = 0;
  int64_t request_rate = 0;
  int64_t duration_ms = 2000;
};

class Worker {
 public:
  Worker(const Options& options, Reactor& reactor, Endpoint& endpoint,
         const std::atomic<bool>& is_measuring)
      : options_(options), reactor_(reactor), endpoint_(endpoint) {
    endpoint.set_message_handler(request_type, std::bind_front(&Worker::answer_request, this));
    endpoint.set_message_handler(response_type, [&, this](Address, std::string_view response) {
      const auto send_time = load_value<MonotonicTime>(response.data());
      if (is_measuring) latencies_.push_back(reactor_.get_time() - send_time);
      if (options_.request_rate == 0) send_request();
    });
    for (uint64_t node = 1; node <= options.node_count; ++node) endpoint.watch_peer(NodeId{node});
    if (options.request_rate > 0) {
      send_due_requests();
    } else {
      for (size_t index = 0; index < options.outstanding_count; ++index) send_request();
    }
  }

  const std::deque<Duration>& get_latencies() const { return latencies_; }

 private:
  void send_due_requests() {
    const Duration interval = Duration(1s) / options_.request_rate;
    for (; next_request_time_ <= reactor_.get_time(); next_request_time_ += interval)
      send_request();
    timer_->schedule_after(std::max(interval, min_arrival_interval));
  }

  void send_request() {
    const uint64_t offset = reactor_.generate_random() % (options_.node_count - 1);
    const auto local_node = static_cast<uint64_t>(endpoint_.get_local_address().node);
    const Address destination{NodeId{(local_node + offset) % options_.node_count + 1},
                              static_cast<Lane>(reactor_.generate_random())};
    send_time(destination, request_type, reactor_.get_time(), request_size_bytes);
  }

  void answer_request(Address source, std::string_view request) {
    if (options_.work_ns > 0) {
      for (const auto end = Clock::now() + Duration(options_.work_ns); Clock::now() < end;) {
      }
    }
    const size_t extra_size_bytes =
        reactor_.generate_random() % (max_response_size_bytes - request_size_bytes);
    send_time(source, response_type, load_value<MonotonicTime>(request.data()),
              request_size_bytes + extra_size_bytes);
  }

  void send_time(Address destination, MessageType type, MonotonicTime time, size_t size_bytes) {
    char* payload = endpoint_.allocate_message(destination, type, size_bytes);
    std::fill(store_value(payload, time), payload + size_bytes, 'x');
  }

  const Options& options_;
  Reactor& reactor_;
  Endpoint& endpoint_;
  MonotonicTime next_request_time_ = reactor_.get_time();
  std::unique_ptr<Timer> timer_ = reactor_.create_timer([this] { send_due_requests(); });
  alignas(64) std::deque<Duration> latencies_;
};

struct Node {
  std::unique_ptr<SystemRuntime> runtime;
  std::unique_ptr<Transport> transport;
};

uint64_t count_sent_batches(const std::vector<Node>& nodes) {
  uint64_t count = 0;
  for (const Node& node : nodes) count += node.transport->get_statistics().sent_batch_count;
  return count;
}

void print_results(const Options& options, const std::deque<Worker>& workers, double cpu_seconds,
                   uint64_t batch_count) {
  std::vector<Duration> latencies;
  for (const Worker& worker : workers) {
    std::ranges::copy(worker.get_latencies(), std::back_inserter(latencies));
  }
  std::ranges::sort(latencies);
  const double seconds = options.duration_ms / 1e3;
  fmt::print("cores_per_node={:.4f}", cpu_seconds / seconds / options.node_count);
  if (const size_t count = latencies.size(); count > 0) {
    fmt::print(
        " requests_per_reactor_s={:.0f} cpu_ns_per_message={:.0f} messages_per_send={:.1f}"
        " p50_us={} p99_us={}",
        count / seconds / workers.size(), (cpu_seconds * 1e9 / count - options.work_ns) / 2,
        2.0 * count / batch_count, latencies[count / 2] / 1us, latencies[count * 99 / 100] / 1us);
  }
  fmt::print("\n");
}

void run_benchmark(const Options& options) {
  std::atomic<bool> is_measuring = false;
  std::vector<Node> nodes(options.node_count);
  for (uint64_t id = 0; Node & node : nodes) {
    node.runtime = create_system_runtime({.reactor_count = options.reactor_count}).value();
    TransportOptions settings{
        .node = NodeId{++id}, .cluster_id = 1, .listen_address = "127.0.0.1:0"};
    node.transport = create_transport(*node.runtime, std::move(settings)).value();
  }
  std::deque<Worker> workers;
  for (const Node& node : nodes) {
    for (uint64_t id = 0; const Node& peer : nodes) {
      node.transport->set_peer_address(NodeId{++id}, peer.transport->get_advertised_address());
    }
    for (size_t index = 0; index < options.reactor_count; ++index) {
      workers.emplace_back(options, node.runtime->get_reactor(index),
                           node.transport->get_endpoint(index), is_measuring);
    }
  }

  std::deque<std::jthread> threads;
  for (const Node& node : nodes) threads.emplace_back([&] { node.runtime->run().IgnoreError(); });
  std::this_thread::sleep_for(warmup_duration);
  const uint64_t initial_batch_count = count_sent_batches(nodes);
  const std::clock_t initial_cpu_time = std::clock();
  is_measuring = true;
  std::this_thread::sleep_for(options.duration_ms * 1ms);
  is_measuring = false;
  const double cpu_seconds = static_cast<double>(std::clock() - initial_cpu_time) / CLOCKS_PER_SEC;
  const uint64_t batch_count = count_sent_batches(nodes) - initial_batch_count;
  for (const Node& node : nodes) node.runtime->request_stop(absl::OkStatus());
  threads.clear();
  print_results(options, workers, cpu_seconds, batch_count);
}

}  // namespace
}  // namespace hivegraph::rpc

int main(int argument_count, char** arguments) {
  hivegraph::rpc::Options options;
  CLI::App app("Measures the peer transport");
  app.add_option("--nodes", options.node_count)->check(CLI::Range(2, 100));
  app.add_option("--reactors", options.reactor_count)->check(CLI::Range(1, 64));
  app.add_option("--outstanding", options.outstanding_count, "Per reactor; 0 measures idle nodes");
  app.add_option("--work-ns", options.work_ns, "Time that the handler spends on each request");
  app.add_option("--duration-ms", options.duration_ms)->check(CLI::PositiveNumber);
  app.add_option("--rate", options.request_rate, "Requests/s per reactor; replaces --outstanding");
  CLI11_PARSE(app, argument_count, arguments);
  hivegraph::set_log_level(hivegraph::LogLevel::Warning);
  hivegraph::rpc::run_benchmark(options);
}
