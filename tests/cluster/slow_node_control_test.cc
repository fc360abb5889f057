// What makes a node slow and what does not, and how its leaders move.
#include "cluster/cluster_fixture.h"
#include "runtime/core_scheduler.h"

namespace hivegraph::cluster {
namespace {

using testing::Each;
using testing::ElementsAre;

class SlowNodeControlTest : public ClusterFixture {
 protected:
  static constexpr int key_count = 256;
  static constexpr Duration step_duration = 10ms;

  SlowNodeControlTest() { reactor_count_ = 4; }

  static std::string make_key(int index) { return {static_cast<char>(index % key_count), 'y'}; }

  // Starts 2,000 reads a second on node 0, and calls `inject_fault` in each step.
  void run_load(Duration duration, const std::function<void()>& inject_fault = [] {}) {
    for (Duration elapsed{}; elapsed < duration; elapsed += step_duration) {
      for (int count = 0; count < 20; ++count) {
        nodes_[0].service->get_value(make_key(request_count_ += 7),
                                     nodes_[0].runtime->get_reactor(0).get_time() + 5s,
                                     [](const auto&) {});
      }
      inject_fault();
      simulation_.run_for(step_duration * 9 / 10);
      for (const size_t index : std::exchange(paused_indexes_, {})) nodes_[index].runtime->resume();
      simulation_.run_for(step_duration / 10);
    }
  }

  // Stops the node for most of the current step.
  void starve_node(size_t index) {
    nodes_[index].runtime->pause();
    paused_indexes_.push_back(index);
  }

  void add_read_waits(size_t index, int count, Duration duration) {
    CoreScheduler& scheduler = nodes_[index].runtime->get_reactor(0).get_scheduler();
    for (; count > 0; --count) scheduler.record_read_wait(duration);
  }

  std::vector<Slowness> list_slowness() const {
    std::vector<Slowness> values;
    values.reserve(nodes_.size());
    for (const TestNode& node : nodes_) values.push_back(node.node->get_slowness());
    return values;
  }

  size_t count_leaders(size_t index) const {
    size_t count = 0;
    for (size_t reactor = 0; reactor < reactor_count_; ++reactor) {
      count += nodes_[index].node->get_store(reactor).get_statistics().leader_count;
    }
    return count;
  }

  void expect_no_slow_node(Duration duration, const std::function<void()>& inject_fault) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 1s) {
      run_load(1s, inject_fault);
      ASSERT_THAT(list_slowness(), Each(Slowness::None));
    }
  }

  int request_count_ = 0;
  std::vector<size_t> paused_indexes_;
};

TEST_F(SlowNodeControlTest, NamesNodeWhoseCacheMissesAreSlow) {
  options_.store.memory_bytes = mebibyte;
  create_cluster(3);
  for (int index = 0; index < key_count; ++index) {
    ASSERT_EQ(put_value(0, make_key(index), std::string(32 * kibibyte, 'v')), absl::OkStatus());
  }
  expect_no_slow_node(10s, [] {});
  nodes_[2].runtime->set_executor_delay("slice-read", 20ms);
  run_load(10s);
  EXPECT_THAT(list_slowness(), ElementsAre(Slowness::None, Slowness::None, Slowness::Reads));
  EXPECT_LE(count_leaders(2), 2);  // Only the shards whose values are not read stay.
}

TEST_F(SlowNodeControlTest, IgnoresLatenessFromOwnBackgroundThreads) {
  create_cluster(3);
  expect_no_slow_node(20s, [this] {
    starve_node(2);
    nodes_[2].runtime->add_usage({.cpu_time = step_duration * reactor_count_});
  });
}

TEST_F(SlowNodeControlTest, IgnoresReadDelayFromOwnTransfersOrColdCache) {
  create_cluster(6);
  expect_no_slow_node(20s, [this] {
    for (const size_t index : {0, 1, 2, 3}) add_read_waits(index, 10, 1ms);
    add_read_waits(4, 50, 50ms);
    add_read_waits(5, 10, 50ms);
    nodes_[5].runtime->add_usage({.disk_bytes = mebibyte});
  });
}

TEST_F(SlowNodeControlTest, IgnoresQueueOfBusiestNodeUnderUniformOverload) {
  create_cluster(6);
  run_load(5s);
  expect_no_slow_node(20s, [this] {
    add_read_waits(0, 110, 200ms);
    for (size_t index = 1; index < nodes_.size(); ++index) add_read_waits(index, 100, 1ms);
  });
}

TEST_F(SlowNodeControlTest, MovesLeadersInStepsToAllOtherReplicas) {
  create_cluster(3);
  run_load(3s);
  const size_t initial_counts[] = {count_leaders(0), count_leaders(1), count_leaders(2)};
  for (int second = 0; second < 12; ++second) {
    const size_t previous_count = count_leaders(2);
    run_load(1s, [this] { starve_node(2); });
    EXPECT_LE(previous_count - count_leaders(2), initial_counts[2] / 2) << "second " << second;
  }
  EXPECT_EQ(count_leaders(2), 0);
  for (const size_t index : {0, 1}) {
    EXPECT_NEAR(count_leaders(index), initial_counts[index] + initial_counts[2] / 2.0, 1);
  }
}

TEST_F(SlowNodeControlTest, MovesAllLeadersAtOnceWhileClientsFallBehind) {
  create_cluster(3);
  run_load(3s);
  run_load(4s, [this] {
    add_read_waits(2, 1, 50ms);
    nodes_[0].node->get_client_load().record_backlog(nodes_[0].runtime->get_reactor(0).get_time());
  });
  EXPECT_THAT(list_slowness(), ElementsAre(Slowness::None, Slowness::None, Slowness::Reads));
  EXPECT_EQ(count_leaders(2), 0);
}

TEST_F(SlowNodeControlTest, NamesNoNodeIfAllSlowTogetherWhileClientsFallBehind) {
  create_cluster(6);
  run_load(3500ms);
  expect_no_slow_node(10s, [this] {
    for (size_t index = 0; index < nodes_.size(); ++index) {
      add_read_waits(index, 1, 100ms);
      TestNode& node = nodes_[index];
      node.node->get_client_load().record_backlog(node.runtime->get_reactor(0).get_time());
    }
  });
}

TEST_F(SlowNodeControlTest, PublishesTheTypicalCostOfLightClients) {
  create_cluster(3);
  nodes_[1].node->get_client_load().set_reactor_cost(/*reactor_index=*/2, /*cost=*/6);
  nodes_[2].node->get_client_load().set_reactor_cost(/*reactor_index=*/0, /*cost=*/3000);
  run_load(3s);
  EXPECT_EQ(nodes_[2].node->get_client_load().get_cluster_cost(), 6);
  nodes_[1].node->get_client_load().set_reactor_cost(/*reactor_index=*/2, /*cost=*/0);
  run_load(3s);
  EXPECT_EQ(nodes_[2].node->get_client_load().get_cluster_cost(), 3000);
}

TEST_F(SlowNodeControlTest, StopsMovingLeadersWhileTargetsAreSlower) {
  create_cluster(3);
  run_load(3s);
  const size_t initial_count = count_leaders(2);
  run_load(20s, [&] {
    starve_node(2);
    if (count_leaders(2) == initial_count) return;
    for (const size_t index : {0, 1}) add_read_waits(index, 10, 100ms);
  });
  EXPECT_EQ(list_slowness()[2], Slowness::Scheduling);
  EXPECT_LT(count_leaders(2), initial_count);
  EXPECT_GE(count_leaders(2), initial_count / 3);
  run_load(5s, [this] { starve_node(2); });
  EXPECT_EQ(count_leaders(2), 0);
}

TEST_F(SlowNodeControlTest, EvacuatesAtMostASixthOfTheNodes) {
  reactor_count_ = 1;
  create_cluster(12);
  run_load(3s);
  const std::vector<size_t> slow_indexes = {3, 7, 11};
  const auto count_evacuated_nodes = [&] {
    return std::ranges::count(slow_indexes, 0,
                              [this](size_t index) { return count_leaders(index); });
  };
  for (int second = 0; second < 30; ++second) {
    run_load(1s, [&] {
      for (const size_t index : slow_indexes) starve_node(index);
    });
    ASSERT_LE(count_evacuated_nodes(), 2);
  }
  EXPECT_EQ(std::ranges::count(list_slowness(), Slowness::Scheduling), 3);
  EXPECT_EQ(count_evacuated_nodes(), 2);
}

TEST_F(SlowNodeControlTest, ReleasesEvacuationOfNodeWithoutDelayForAnother) {
  create_cluster(3);
  run_load(10s, [this] { add_read_waits(1, 1, 50ms); });
  ASSERT_EQ(count_leaders(1), 0);
  run_load(15s, [this] { starve_node(2); });
  EXPECT_THAT(list_slowness(), ElementsAre(Slowness::None, Slowness::None, Slowness::Scheduling));
  EXPECT_EQ(count_leaders(2), 0);
  EXPECT_GT(count_leaders(1), 0);
}

}  // namespace
}  // namespace hivegraph::cluster
