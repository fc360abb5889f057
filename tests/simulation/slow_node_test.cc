// Open-loop RESP clients on a simulated cluster whose last node becomes slow or fails.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "base/logging.h"
#include "client/resp.h"
#include "simulation/simulated_node.h"

namespace hivegraph::simulation {
namespace {

struct Results {
  size_t refused_count = 0;
  size_t failed_count = 0;  // With another error.
  std::vector<Duration> success_latencies;

  void add_counts(const Results& other) {
    refused_count += other.refused_count;
    failed_count += other.failed_count;
  }
  double get_refused_fraction() const {
    return 1.0 * refused_count / (refused_count + success_latencies.size());
  }
  Duration get_latency_percentile(size_t percent) {
    std::ranges::sort(success_latencies);
    return success_latencies.at(success_latencies.size() * percent / 100);
  }
};

// Sends each command at once, however many are unanswered.
class OpenLoopClient {
 public:
  OpenLoopClient(Simulation& simulation, Results& results, std::unique_ptr<Stream> stream)
      : simulation_(simulation), results_(results), stream_(std::move(stream)) {
    read_replies();
  }

  void send_command(std::string_view command) {
    send_times_.push_back(simulation_.get_elapsed_time());
    unsent_ += command;
    write_commands();
  }

 private:
  void write_commands() {
    if (!sending_.empty() || unsent_.empty()) return;
    sending_.swap(unsent_);
    stream_->write_all(sending_, [this](const absl::Status& status) {
      ASSERT_EQ(status, absl::OkStatus());
      sending_.clear();
      write_commands();
    });
  }

  void read_replies() {
    stream_->read_some(buffer_, [this](const absl::StatusOr<size_t>& read_bytes) {
      ASSERT_EQ(read_bytes.status(), absl::OkStatus());
      input_.append(buffer_.data(), *read_bytes);
      for (size_t size = 0; framer_.find_reply(input_, size) == client::ParseResult::Complete;) {
        if (input_.starts_with('-')) {
          ++(input_.starts_with("-OVERLOADED") ? results_.refused_count : results_.failed_count);
        } else {
          results_.success_latencies.push_back(simulation_.get_elapsed_time() -
                                               send_times_.front());
        }
        send_times_.pop_front();
        input_.erase(0, size);
      }
      read_replies();
    });
  }

  Simulation& simulation_;
  Results& results_;
  std::deque<Duration> send_times_;
  std::string unsent_;
  std::string sending_;
  std::string input_;
  std::vector<char> buffer_ = std::vector<char>(4 * kibibyte);
  client::ReplyFramer framer_;
  std::unique_ptr<Stream> stream_;
};

class SlowNodeTest : public testing::Test {
 protected:
  static constexpr size_t node_count = 4;
  static constexpr Duration send_interval = 4ms;

  SlowNodeTest() {
    set_log_level(LogLevel::Error);
    for (size_t index = 0; index < node_count; ++index) {
      nodes_.emplace_back(simulation_.add_machine(SimulatedNode::get_host_name(index)), scenario_);
    }
    simulation_.run_for(2s);
    Services& services = nodes_.front().draw_services();
    services.reactor.post([&] {
      services.administration.initialize_cluster(
          scenario_.replication_factor,
          [](const absl::Status& status) { EXPECT_EQ(status, absl::OkStatus()); });
    });
    simulation_.run_for(10s);
    for (int count = 0; count < 8; ++count) {
      client_runtime_.get_reactor(0).get_network().connect(
          nodes_.front().get_client_address(), 1s, [this](auto stream) {
            clients_.emplace_back(simulation_, results_, *std::move(stream));
          });
    }
    simulation_.run_for(100ms);
    send_commands(2s);
  }

  // One command in six is an add. Clears `results_` first.
  void send_commands(Duration duration) {
    results_ = {};
    for (Duration elapsed{}; elapsed < duration; elapsed += send_interval) {
      for (OpenLoopClient& client : clients_) {
        const uint64_t vertex = simulation_.draw_below(1'000'000);
        client.send_command(simulation_.draw_below(6) == 0
                                ? fmt::format("EDGE.ADD like {} {}\r\n", vertex, vertex + 1)
                                : fmt::format("EDGE.PAGE like IN {}\r\n", vertex));
      }
      simulation_.run_for(send_interval);
    }
  }

  void delay_last_node(Duration delay) {
    for (const SimulatedNode& node : nodes_) {
      simulation_.get_network().set_link_delay(node.get_host(), nodes_.back().get_host(),
                                               {delay, delay});
    }
  }

  void increase_delay_gradually() {
    for (Duration delay = 20ms; delay <= 400ms; delay += 20ms) {
      delay_last_node(delay);
      send_commands(60ms);
    }
  }

  // As on shared virtual machines: long, uneven round trips, and processors that other guests take.
  void send_commands_with_stalls(Duration duration) {
    simulation_.get_network().set_delay({2ms, 25ms});
    Results total;
    for (const Duration end_time = simulation_.get_elapsed_time() + duration;
         simulation_.get_elapsed_time() < end_time;) {
      SimulatedNode& node = nodes_[1 + simulation_.draw_below(node_count - 1)];
      node.set_paused(true);
      send_commands(5ms * (1 << simulation_.draw_below(7)));
      node.set_paused(false);
      total.add_counts(results_);
      send_commands(1ms * simulation_.draw_below(60));
      total.add_counts(results_);
    }
    results_ = total;
  }

  Simulation simulation_{1};
  const Scenario scenario_{.replication_factor = 3,
                           .node_count = node_count,
                           .max_reactor_count = 2,
                           .frontend_memory_bytes = 32 * mebibyte};
  std::deque<SimulatedNode> nodes_;
  SimulatedRuntime client_runtime_{simulation_.add_machine("client")};
  Results results_;
  std::deque<OpenLoopClient> clients_;
};

TEST_F(SlowNodeTest, NodeWithAGrowingQueueCostsOnlyItsShareUntilItRecovers) {
  increase_delay_gradually();
  send_commands(4s);  // The writes that have begun cross the slow links about five times.
  send_commands(6s);
  EXPECT_LT(results_.get_refused_fraction(), 2.0 / node_count);
  // The tail waits for shards whose leaders are being transferred over the slow links.
  EXPECT_LT(results_.get_latency_percentile(75), 20ms);
  EXPECT_EQ(results_.failed_count, 0);

  delay_last_node(200us);
  send_commands(3s);
  send_commands(1s);
  EXPECT_EQ(results_.refused_count + results_.failed_count, 0);
  EXPECT_LT(results_.get_latency_percentile(99), 20ms);
}

TEST_F(SlowNodeTest, KnownIssueGrowingQueueDelaysOtherCommandsUntilRefusalsBegin) {
  increase_delay_gradually();
  send_commands(1s);
  send_commands(2s);
  EXPECT_LT(results_.get_refused_fraction(), 2.0 / node_count);
  EXPECT_EQ(results_.failed_count, 0);
  const Duration p95_latency = results_.get_latency_percentile(95);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(p95_latency, 20ms), "p95_latency");
}

TEST_F(SlowNodeTest, KnownIssueLeaderTransfersFromASlowNodeDelayOtherCommands) {
  increase_delay_gradually();
  send_commands(4s);
  Duration max_p95_latency{};
  for (int second = 0; second < 6; ++second) {
    send_commands(1s);
    EXPECT_LT(results_.get_refused_fraction(), 2.0 / node_count) << second;
    max_p95_latency = std::max(max_p95_latency, results_.get_latency_percentile(95));
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(max_p95_latency, 20ms), "max_p95_latency");
}

TEST_F(SlowNodeTest, RandomStallsOfAllNodesCauseNoRefusal) {
  send_commands_with_stalls(60s);
  EXPECT_EQ(results_.refused_count + results_.failed_count, 0);
}

TEST_F(SlowNodeTest, RefusalsEndWithTheirCauseDespiteRandomStalls) {
  increase_delay_gradually();
  send_commands(4s);
  EXPECT_GT(results_.refused_count, 0);
  delay_last_node(15ms);
  send_commands_with_stalls(8s);
  send_commands_with_stalls(20s);
  EXPECT_EQ(results_.refused_count + results_.failed_count, 0);
}

// The stalls raise the usual request age, and so postpone refusals until begun writes block every
// connection.
TEST_F(SlowNodeTest, KnownIssueGrowingQueueCausesNoRefusalAfterRandomStalls) {
  send_commands_with_stalls(15s);
  for (Duration delay = 50ms; delay <= 600ms; delay += 25ms) {
    delay_last_node(delay);
    send_commands(100ms);
  }
  send_commands(5s);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(results_.refused_count, 0), "refused_count");
  delay_last_node(15ms);
  send_commands_with_stalls(8s);
  send_commands_with_stalls(20s);
  EXPECT_EQ(results_.refused_count + results_.failed_count, 0);
}

TEST_F(SlowNodeTest, ConstantDelayCausesNoRefusal) {
  delay_last_node(200ms);
  send_commands(5s);
  EXPECT_EQ(results_.refused_count + results_.failed_count, 0);
}

TEST_F(SlowNodeTest, PausedNodeCausesNoRefusal) {
  nodes_.back().set_paused(true);
  send_commands(6s);
  EXPECT_EQ(results_.refused_count + results_.failed_count, 0);
}

TEST_F(SlowNodeTest, CrashedNodeCausesNoRefusal) {
  nodes_.back().crash_process();
  send_commands(4s);
  EXPECT_EQ(results_.refused_count + results_.failed_count, 0);
}

}  // namespace
}  // namespace hivegraph::simulation
