#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "kv/testing/node_store_fixture.h"

namespace hivegraph::kv {
namespace {

class OversizedShardTest : public NodeStoreTest {
 protected:
  // Grows the shard beyond its split size, and transfers its leadership 5 s later.
  absl::Status transfer_leader_after_growth(Duration scan_delay) {
    options_.split_size_bytes = 16 * kibibyte;
    start_cluster();
    put_rows(10);
    simulation_.run_for(10s);
    nodes_[0]->runtime.set_executor_delay("bulk", scan_delay);
    put_rows(200);
    simulation_.run_for(5s);
    return run_admin({.operation = AdminOperation::TransferLeader, .nodes = {get_node_id(1)}});
  }
};

TEST_F(OversizedShardTest, TransfersItsLeaderAfterAFastMeasurement) {
  EXPECT_EQ(transfer_leader_after_growth(/*scan_delay=*/0s), absl::OkStatus());
  EXPECT_GT(get_statistics(0).split_count, 0U);
}

// Expected failure: see journal/slow-size-measurements.md.
TEST_F(OversizedShardTest, KnownIssueSlowMeasurementBlocksALeaderTransfer) {
  const absl::Status status = transfer_leader_after_growth(/*scan_delay=*/30s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(status, absl::OkStatus()), "busy with another change");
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
