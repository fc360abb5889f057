#include <gmock/gmock.h>

#include "kv/testing/node_store_fixture.h"

namespace hivegraph::kv {
namespace {

TEST_F(NodeStoreTest, OversizedShardTransfersItsLeaderWhileBackgroundReadsAreSlow) {
  options_.split_size_bytes = 16 * kibibyte;
  start_cluster();
  put_rows(10);
  simulation_.run_for(10s);
  nodes_[0]->runtime.set_executor_delay("slice-io", 30s);
  put_rows(200);
  simulation_.run_for(5s);
  expect_admin_success({.operation = AdminOperation::TransferLeader, .nodes = {get_node_id(1)}});
  simulation_.run_for(1s);
  EXPECT_GT(get_statistics(0).split_count, 0U);
}

TEST_F(NodeStoreTest, ShardStaysNearItsSplitSizeUnderContinuousWrites) {
  options_.split_size_bytes = 256 * kibibyte;
  options_.max_split_multiple = 1;
  start_cluster();
  const std::string value(kibibyte, 'v');
  uint64_t max_size_bytes = 0;
  for (int index = 0; index < 2000; ++index) {
    ASSERT_TRUE(write_value({.key = fmt::format("{:04}", index), .value = value}).ok());
    for (const ShardStatus& shard : nodes_[0]->get_store().list_replicas()) {
      max_size_bytes = std::max(max_size_bytes, shard.size_bytes);
    }
  }
  EXPECT_GE(get_statistics(0).split_count, 7U);
  EXPECT_LT(max_size_bytes, 2 * options_.split_size_bytes);
}

TEST_F(NodeStoreTest, OverwritesNeitherSplitAShardNorPreventItsMerge) {
  options_.split_size_bytes = 16 * kibibyte;
  start_cluster();
  for (int round = 0; round < 50; ++round) put_rows(20);
  simulation_.run_for(1s);
  EXPECT_EQ(get_statistics(0).split_count, 0U);
  // The first status requests the rewrite that the second needs.
  nodes_[0]->get_store().list_replicas();
  simulation_.run_for(1s);
  const ShardStatus shard = nodes_[0]->get_store().list_replicas().at(0);
  EXPECT_LT(shard.size_bytes, shard.merge_limit_bytes);
}

TEST_F(NodeStoreTest, OffersNoMergeForTenMinutesAfterABurst) {
  options_.split_requests_per_second = 400;
  start_cluster();
  put_rows(10);
  simulation_.run_for(10s);
  const auto get_merge_limit_bytes = [this] {
    return nodes_[0]->get_store().list_replicas().at(0).merge_limit_bytes;
  };
  ASSERT_GT(get_merge_limit_bytes(), 0U);
  for (int second = 0; second < 3; ++second) {
    put_rows(100);
    simulation_.run_for(500ms);
  }
  simulation_.run_for(9min);
  EXPECT_EQ(get_merge_limit_bytes(), 0U);
  simulation_.run_for(2min);
  EXPECT_GT(get_merge_limit_bytes(), 0U);
}

}  // namespace
}  // namespace hivegraph::kv
