#include "kv/testing/node_store_fixture.h"

namespace hivegraph::kv {
namespace {

// A cache holds one of the four shards, but not all of them. Node 1 has restarted as a follower.
class ColdFollowerTest : public NodeStoreTest {
 protected:
  static constexpr size_t rows_per_shard = 200;

  void SetUp() override {
    options_.cache_size_bytes = 2 * mebibyte;
    start_cluster();
    for (const char* key : {"kd", "kc", "kb"}) {
      expect_admin_success({.operation = AdminOperation::Split, .split_key = key});
    }
    const std::string value(1500, 'x');
    for (size_t index = 0; index < 4 * rows_per_shard; ++index) {
      const std::string key = fmt::format("{}{}", "abcd"[index % 4], index);
      ASSERT_EQ(write_value({.key = key, .value = value}).status(), absl::OkStatus());
    }
    simulation_.run_for(2 * options_.checkpoint_interval);
    nodes_[1].reset();
    start_node(1);
    simulation_.run_for(5s);
    ASSERT_EQ(get_statistics(1).cache.preload_count, 0U);
  }

  void expect_warming_before_election() {
    ASSERT_TRUE(simulation_.run_until([&] { return get_statistics(1).leader_count == 1; }));
    EXPECT_EQ(get_statistics(1).cache.preload_count, rows_per_shard);
  }
};

TEST_F(ColdFollowerTest, WarmsShardBeforeLeaderTransfer) {
  start_admin({.operation = AdminOperation::TransferLeader, .nodes = {get_node_id(1)}});
  expect_warming_before_election();
}

TEST_F(ColdFollowerTest, ShardIsNotBusyWhileTransferAwaitsWarming) {
  nodes_[1]->runtime.pause();
  start_admin({.operation = AdminOperation::TransferLeader, .nodes = {get_node_id(1)}});
  simulation_.run_for(300ms);
  EXPECT_FALSE(nodes_[0]->get_store().list_replicas().front().is_changing);
  nodes_[1]->runtime.resume();
  expect_warming_before_election();
}

TEST_F(ColdFollowerTest, WarmsShardBeforeItsLeaderMovesAway) {
  start_admin({.operation = AdminOperation::ChangeReplicas,
               .nodes = {get_node_id(1), get_node_id(2), get_node_id(3)}});
  expect_warming_before_election();
}

}  // namespace
}  // namespace hivegraph::kv
