#include "cluster/cluster_fixture.h"

namespace hivegraph::cluster {
namespace {

class StoppingNodeTest : public ClusterFixture {
 protected:
  StoppingNodeTest() { options_.store.checkpoint_interval = 100ms; }

  void create_loaded_cluster(size_t node_count) {
    create_cluster(node_count);
    put_all_keys("value");
    ASSERT_TRUE(wait_until_stable(60s));
  }

  kv::StoreStatistics sum_statistics(size_t index) {
    kv::StoreStatistics sum;
    for (size_t reactor = 0; reactor < reactor_count_; ++reactor) {
      const kv::StoreStatistics statistics =
          nodes_[index].node->get_store(reactor).get_statistics();
      sum.election_count += statistics.election_count;
      sum.leader_count += statistics.leader_count;
    }
    return sum;
  }

  // Stops the nodes together, and returns how many elections they win before they exit.
  uint64_t stop_nodes(const std::vector<size_t>& indexes) {
    std::map<size_t, uint64_t> previous_counts;
    for (const size_t index : indexes) {
      previous_counts[index] = sum_statistics(index).election_count;
      nodes_[index].node->shut_down();
    }
    uint64_t election_count = 0;
    const auto have_all_exited = [&] {
      std::erase_if(previous_counts, [&](const auto& entry) { return !nodes_[entry.first].node; });
      for (auto& [index, previous_count] : previous_counts) {
        const uint64_t count = sum_statistics(index).election_count;
        election_count += count - std::exchange(previous_count, count);
      }
      return previous_counts.empty();
    };
    EXPECT_TRUE(simulation_.run_until(have_all_exited, 10s));
    return election_count;
  }
};

TEST_F(StoppingNodeTest, HoldsNoElectionWhenAllNodesStop) {
  create_loaded_cluster(3);
  EXPECT_EQ(stop_nodes({0, 1, 2}), 0);
}

TEST_F(StoppingNodeTest, ReportsNoSupersededHistoryAfterOneNodeHasStoppedFirst) {
  create_loaded_cluster(3);
  put_all_keys("last value");
  crash_node(0);
  stop_nodes({1, 2});
  start_node(1);
  start_node(2);
  put_all_keys("next value", 1);
  simulation_.run_for(6s);
  start_node(0);
  ASSERT_TRUE(wait_until_healthy(60s));
  simulation_.run_for(3s);
  for (const NodeStatus& node : get_status().nodes) {
    EXPECT_EQ(node.superseded_history_count, 0);
    EXPECT_EQ(node.superseded_log_tail_count, 0);
  }
  expect_all_keys("next value");
}

TEST_F(StoppingNodeTest, HandsLeadersOverToNodeThatKeepsRunning) {
  create_loaded_cluster(3);
  const size_t expected_count = sum_statistics(0).leader_count + sum_statistics(2).leader_count;
  nodes_[1].node->announce_shutdown();
  stop_nodes({0});
  simulation_.run_for(10ms);
  EXPECT_EQ(sum_statistics(2).leader_count, expected_count);
}

TEST_F(StoppingNodeTest, GivesNoLeaderToNodeThatHasAnnouncedItsShutdown) {
  create_loaded_cluster(3);
  crash_node(2);
  simulation_.run_for(5s);
  start_node(2);
  nodes_[2].node->announce_shutdown();
  simulation_.run_for(20s);
  EXPECT_EQ(sum_statistics(2).election_count, 0);
  EXPECT_NE(administer<absl::Status>(0, &Administration::transfer_leader, find_shard("key").id,
                                     get_address(2)),
            absl::OkStatus());
  expect_all_keys("value");
}

}  // namespace
}  // namespace hivegraph::cluster
