#include "cluster/cluster_fixture.h"

namespace hivegraph::cluster {
namespace {

class SlowNodeTest : public ClusterFixture {
 protected:
  static constexpr size_t slow_index = 2;

  SlowNodeTest() {
    create_cluster(3);
    write_for(3s);
  }

  void write_for(Duration duration, const std::function<void()>& inject_fault = [] {}) {
    const Reactor& reactor = nodes_[0].runtime->get_reactor(0);
    for (const MonotonicTime end_time = reactor.get_time() + duration;
         reactor.get_time() < end_time;) {
      ASSERT_EQ(put_value(0, "key", "value"), absl::OkStatus());
      simulation_.run_for(30ms);
      inject_fault();
    }
  }

  void expect_no_leaders(Slowness expected_slowness) {
    const std::vector<NodeStatus> nodes = get_status().nodes;
    for (size_t index = 0; index < nodes.size(); ++index) {
      EXPECT_EQ(nodes[index].slowness, index == slow_index ? expected_slowness : Slowness::None);
      EXPECT_EQ(nodes[index].leader_count == 0, index == slow_index);
    }
  }

  void expect_leaders_on_all_nodes() {
    for (const NodeStatus& node : get_status().nodes) {
      EXPECT_EQ(node.slowness, Slowness::None);
      EXPECT_GT(node.leader_count, 0);
    }
  }
};

TEST_F(SlowNodeTest, TransfersLeadersWhileNodeIsRepeatedlyStopped) {
  write_for(10s, [this] {
    nodes_[slow_index].runtime->pause();
    simulation_.run_for(20ms);
    nodes_[slow_index].runtime->resume();
  });
  expect_no_leaders(Slowness::Scheduling);
  write_for(25s);
  expect_leaders_on_all_nodes();
}

TEST_F(SlowNodeTest, TransfersLeadersWhileSyncsAreSlow) {
  nodes_[slow_index].machine.disk.set_latency({60ms, 80ms});
  write_for(10s);
  expect_no_leaders(Slowness::Log);
}

TEST_F(SlowNodeTest, TransfersLeadersWhileAllLinksOfNodeAreSlow) {
  for (const size_t index : {0, 1}) {
    nodes_[index].machine.network.set_link_delay(nodes_[slow_index].machine.host,
                                                 nodes_[index].machine.host, {30ms, 40ms});
  }
  write_for(12s);
  expect_no_leaders(Slowness::Network);
}

TEST_F(SlowNodeTest, KeepsLeadersWhenAllNodesAreSlow) {
  for (TestNode& node : nodes_) node.machine.disk.set_latency({60ms, 80ms});
  write_for(10s);
  expect_leaders_on_all_nodes();
}

}  // namespace
}  // namespace hivegraph::cluster
