// The cost of scanning a shard.
#include "kv/testing/node_store_fixture.h"

namespace hivegraph::kv {
namespace {

TEST_F(NodeStoreTest, ComparesAndMeasuresReplicasWithoutCheckpoint) {
  start_cluster();
  put_rows(100);
  const uint64_t checkpoint_count = get_statistics(0).checkpoint_count;
  expect_admin_success({.operation = AdminOperation::CompareReplicas});
  expect_admin_success({.operation = AdminOperation::Split});
  expect_admin_success({.operation = AdminOperation::ChangeReplicas,
                        .nodes = {get_node_id(0), get_node_id(1), get_node_id(3)}});
  expect_admin_success({.operation = AdminOperation::CompareReplicas});
  expect_all_rows();
  EXPECT_EQ(get_statistics(0).checkpoint_count, checkpoint_count);
}

TEST_F(NodeStoreTest, ChecksumsDoNotDependOnThePageLayout) {
  start_cluster();
  nodes_[2].reset();
  options_.slice_store.min_delta_budget_bytes = kibibyte;
  start_node(2);
  put_rows(500);
  put_rows(100);
  simulation_.run_for(5s);
  ASSERT_EQ(get_statistics(0).engine_metrics.rewrite_count, 0U);
  ASSERT_GT(get_statistics(2).engine_metrics.rewrite_count, 0U);
  expect_admin_success({.operation = AdminOperation::CompareReplicas});
}

TEST_F(NodeStoreTest, ScanStepsOverDeletedKeysOnce) {
  options_.slice_store.prefetches_pages = false;
  options_.slice_store.min_delta_budget_bytes = 64 * kibibyte;
  start_cluster();
  put_rows(3000);
  simulation_.run_for(2 * options_.checkpoint_interval);
  // No rewrite removes the deleted rows from the bases.
  options_.rewrite_reserve_bytes = 4 * simulation::SimulatedDisk::capacity_bytes;
  restart_servers();
  const auto measure_scan = [&] {
    const auto start_time = nodes_[0]->runtime.get_reactor(0).get_time();
    const auto rows = wait_for_result<KeyValueService::Rows>(
        [&](TestNode& client, MonotonicTime deadline, auto on_done) {
          client.service->scan_range("", "", 1, deadline, on_done);
        });
    EXPECT_EQ(rows.value(), KeyValueService::Rows{*expected_rows_.begin()});
    return nodes_[0]->runtime.get_reactor(0).get_time() - start_time;
  };
  for (; expected_rows_.size() > 1; expected_rows_.erase(expected_rows_.begin())) {
    ASSERT_TRUE(
        write_value({.operation = KeyValueOperation::Delete, .key = expected_rows_.begin()->first})
            .ok());
  }
  restart_servers();
  simulation_.run_for(5s);
  expect_admin_success({.operation = AdminOperation::TransferLeader, .nodes = {get_node_id(0)}});
  machines_[0]->disk.set_latency({100ms, 100ms});
  EXPECT_GT(measure_scan(), 200ms);
  EXPECT_GT(get_statistics(0).engine_metrics.loaded_page_count, 50U);
  EXPECT_LT(measure_scan(), 200ms);
  put_rows(1);
  EXPECT_LT(measure_scan(), 200ms);
}

}  // namespace
}  // namespace hivegraph::kv
