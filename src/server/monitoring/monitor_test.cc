#include "server/monitoring/monitor.h"

#include <gtest/gtest.h>

#include <deque>

#include "base/logging.h"
#include "graph/graph_node.h"
#include "server/commands/commands.h"
#include "server/frontend/frontend.h"
#include "simulated_runtime/simulation.h"

namespace hivegraph::server {
namespace {

constexpr size_t reactor_count = 3;

// Runs a task inside post(), like a thread that finishes it before the posting one continues.
class InlineReactor final : public Reactor {
 public:
  InlineReactor(Reactor& base, const Reactor*& running_reactor)
      : base_(base), running_reactor_(running_reactor) {}

  void post(Callback<> task) override {
    const Reactor* previous_reactor = std::exchange(running_reactor_, this);
    task();
    running_reactor_ = previous_reactor;
  }

  size_t get_index() const override { return base_.get_index(); }
  MonotonicTime read_time() const override { return base_.get_time(); }
  WallTime get_wall_time() const override { return base_.get_wall_time(); }
  uint64_t generate_random() override { return base_.generate_random(); }
  void defer(Phase phase, Callback<> task) override { base_.defer(phase, std::move(task)); }
  std::unique_ptr<Timer> create_timer(Callback<> on_expiry) override {
    return base_.create_timer(std::move(on_expiry));
  }
  Network& get_network() override { return base_.get_network(); }
  CoreScheduler& get_scheduler() override { return base_.get_scheduler(); }
  Duration read_thread_cpu_time() const override { return base_.read_thread_cpu_time(); }

 private:
  Reactor& base_;
  const Reactor*& running_reactor_;
};

// Its executors likewise run a job inside submit().
class InlineJobRuntime final : public Runtime, private Executor {
 public:
  explicit InlineJobRuntime(Runtime& base) : base_(base) {}

  Executor& create_executor(const std::string& /*name*/, size_t /*thread_count*/,
                            JobPriority /*priority*/) override {
    return *this;
  }

  size_t get_reactor_count() const override { return base_.get_reactor_count(); }
  Reactor& get_reactor(size_t index) override { return base_.get_reactor(index); }
  FileSystem& get_file_system() override { return base_.get_file_system(); }
  void run_in_parallel(size_t job_count, absl::FunctionRef<void(size_t)> job) override {
    base_.run_in_parallel(job_count, job);
  }
  void generate_secure_random(std::span<char> output) override {
    base_.generate_secure_random(output);
  }
  void request_stop(absl::Status reason) override { base_.request_stop(std::move(reason)); }

 private:
  void submit(Callback<> job) override { job(); }
  void submit_with_pause(Duration /*pause*/, Callback<> job) override { job(); }

  Runtime& base_;
};

class MonitorTest : public testing::Test {
 protected:
  MonitorTest() {
    set_log_level(LogLevel::Error);
    cluster::NodeOptions options{.data_directory = "/data"};
    options.peer_listen_address = options.peer_address = "node:1";
    options.log.segment_size_bytes = 64 * kibibyte;
    node_ = cluster::open_node(runtime_, options).value();
    for (size_t index = 0; index < reactor_count; ++index) add_reactor(index);
  }
  ~MonitorTest() override { runtime_.crash(); }

  void add_reactor(size_t index) {
    Reactor& reactor = runtime_.get_reactor(index);
    kv::Router& router = node_->get_router(index);
    rpc::Endpoint& endpoint = node_->get_endpoint(index);
    services_.push_back({reactors_.emplace_back(reactor, running_reactor_), *node_,
                         graph_.create_service(reactor, router, endpoint),
                         kv::KeyValueService(reactor, endpoint, router), authenticator_,
                         &monitor_});
    frontends_.emplace_back(reactor, endpoint, get_command_table(), client_state_,
                            FrontendOptions{});
    monitor_.add_reactor(services_.back(), frontends_.back());
  }

  simulation::Simulation simulation_{/*seed=*/1};
  simulation::SimulatedRuntime runtime_{simulation_.add_machine("node"), reactor_count};
  const Reactor* running_reactor_ = nullptr;
  std::deque<InlineReactor> reactors_;
  InlineJobRuntime monitor_runtime_{runtime_};
  Authenticator authenticator_{runtime_, {}};
  graph::GraphNode graph_{reactor_count, {}};
  std::unique_ptr<cluster::Node> node_;
  Monitor monitor_{monitor_runtime_, /*data_directory=*/"", /*memory_limit_bytes=*/0};
  NodeClientState client_state_;
  std::deque<Services> services_;
  std::deque<Frontend> frontends_;
};

// Otherwise the reply to INFO would be written by a thread that does not own its connection.
TEST_F(MonitorTest, FinishesSampleOnRequestingReactorWhenJobCompletesAtOnce) {
  for (Services& services : services_) {
    const Reactor* finishing_reactor = nullptr;
    services.reactor.post([&] {
      spawn_task(monitor_.sample_node(services), [&](const NodeSample& sample) {
        EXPECT_EQ(sample.reactors.size(), reactor_count);
        finishing_reactor = running_reactor_;
      });
    });
    EXPECT_EQ(finishing_reactor, &services.reactor) << "reactor " << services.reactor.get_index();
  }
}

}  // namespace
}  // namespace hivegraph::server
