#include "cluster/cluster_fixture.h"

namespace hivegraph::cluster {
namespace {

using DamageTest = ClusterFixture;

TEST_F(DamageTest, StatusReportsShardAsUnderReplicatedUntilTheSnapshotArrives) {
  options_.store.snapshot_bytes_per_second = 16 * kibibyte;
  create_cluster(3);
  put_all_keys("value");
  ASSERT_EQ(put_value(0, "key", std::string(64 * kibibyte, 'v')), absl::OkStatus());
  simulation_.run_for(2s);
  damage_rows(2, find_shard("kkey").range);
  simulation_.run_for(3s);
  EXPECT_EQ(get_status().under_replicated_shard_count, 1);
  EXPECT_EQ(get_status().unavailable_shard_count, 0);
  expect_all_keys("value", 2);
  ASSERT_TRUE(wait_until_healthy(30s));
  crash_node(0);
  expect_all_keys("value", 2);
}

TEST_F(DamageTest, ShardWithoutIntactReplicaStaysUnavailableAcrossRestarts) {
  create_cluster(3);
  ASSERT_EQ(put_value(0, "key", "value"), absl::OkStatus());
  const KeyRange range = find_shard("kkey").range;
  for (const size_t index : {0, 1, 2}) crash_node(index);
  for (const size_t index : {0, 1, 2}) damage_rows(index, range);
  for (int round = 0; round < 2; ++round) {
    for (const size_t index : {0, 1, 2}) crash_node(index);
    for (const size_t index : {0, 1, 2}) start_node(index);
    simulation_.run_for(10s);
    EXPECT_EQ(get_status().unavailable_shard_count, 1);
    EXPECT_TRUE(absl::IsUnavailable(get_value(0, "key").status()));
  }
}

}  // namespace
}  // namespace hivegraph::cluster
