#include "cluster/catch_up_state.h"

#include <gtest/gtest.h>

namespace hivegraph::cluster {
namespace {

// One unavailable shard on nodes 1 to 3.
class CatchUpStateTest : public testing::Test {
 protected:
  CatchUpStateTest() {
    for (const uint64_t id : {1, 2, 3}) {
      add_node({.id = NodeId{id}, .peer_address = std::to_string(id)});
      shard_.status.route.descriptor.configuration.members.push_back(
          {.peer = {.node = NodeId{id}}});
    }
  }

  void add_node(const NodeRecord& record) {
    status_.view.nodes.push_back(record);
    status_.nodes.push_back({.record = record});
  }

  void mark_replaced(size_t index) {
    status_.view.nodes[index].state = NodeState::Removed;
    status_.view.nodes[index].is_replaced = true;
  }

  size_t count_lagging_replicas(uint64_t node) {
    state_ = assess_catch_up(status_, NodeId{node}, state_);
    return state_.count_lagging_replicas();
  }

  ClusterStatus status_;
  ShardReport& shard_ = status_.shards.emplace_back();
  CatchUpState state_;
};

TEST_F(CatchUpStateTest, LagEndsOnlyWhenALeaderConfirmsIt) {
  EXPECT_EQ(count_lagging_replicas(1), 0);
  EXPECT_TRUE(state_.has_unchecked_shard);
  shard_.is_available = true;
  shard_.status.lagging_nodes = {NodeId{1}};
  EXPECT_EQ(count_lagging_replicas(1), 1);
  shard_.is_available = false;
  shard_.status.lagging_nodes = {};
  EXPECT_EQ(count_lagging_replicas(1), 1);
  shard_.is_available = true;
  EXPECT_EQ(count_lagging_replicas(1), 0);
  EXPECT_FALSE(state_.has_unchecked_shard);
}

TEST_F(CatchUpStateTest, ReplacementLagsInAnUnavailableShardUnlessNoVoterRemains) {
  mark_replaced(0);
  add_node({.id = NodeId{4}, .peer_address = "1"});
  EXPECT_EQ(count_lagging_replicas(4), 1);
  mark_replaced(1);
  EXPECT_EQ(count_lagging_replicas(4), 1);
  mark_replaced(2);
  EXPECT_EQ(count_lagging_replicas(4), 0);
}

}  // namespace
}  // namespace hivegraph::cluster
