// The shards in which a copied store may vote.
#include "kv/testing/node_store_fixture.h"

namespace hivegraph::kv {
namespace {

// Node 2 runs on a copied store.
class CopiedStoreTest : public NodeStoreTest {
 protected:
  void restart_as_copy() {
    nodes_[2].reset();
    start_node(2, /*is_copy=*/true);
    simulation_.run_for(2s);
  }

  void start_with_stopped_copy() {
    disable_log_catch_up();
    start_cluster();
    put_rows(10);
    restart_as_copy();
    nodes_[2].reset();
  }

  void install_first_snapshot() {
    put_rows(200);
    simulation_.run_for(1s);
    start_node(2);
    ASSERT_TRUE(
        simulation_.run_until([&] { return get_statistics(2).installed_snapshot_count > 0; }));
  }

  void expect_no_vote_in_forgotten_split() {
    const simulation::DiskImage image = machines_[2]->disk.copy_image();
    expect_admin_success({.operation = AdminOperation::Split, .split_key = "km"});
    simulation_.run_for(1s);
    nodes_[1].reset();
    put_rows(30);
    nodes_[0].reset();
    nodes_[2].reset();
    machines_[2]->disk.restore_image(image, simulation::RestoreLevel::File);
    start_node(1);
    restart_as_copy();
    EXPECT_FALSE(write_value({.key = "refused"}).ok());
    start_node(0);
    simulation_.run_for(5s);
    expect_all_rows();
  }

  void expect_vote_in_later_split(size_t missed_row_count) {
    start_cluster();
    put_rows(10);
    restart_as_copy();
    expect_majority_after_missed_split(missed_row_count);
  }
};

TEST_F(CopiedStoreTest, VotesInLaterSplitThatItReceivesByLog) {
  expect_vote_in_later_split(/*missed_row_count=*/0);
  EXPECT_EQ(get_statistics(2).installed_snapshot_count, 0U);
}

TEST_F(CopiedStoreTest, VotesInLaterSplitThatItReceivesBySnapshot) {
  disable_log_catch_up();
  expect_vote_in_later_split(/*missed_row_count=*/200);
  EXPECT_EQ(get_statistics(2).installed_snapshot_count, 2U);
}

// With a second restored voter, such a quarantine would end with a loss that has not occurred.
TEST_F(CopiedStoreTest, LeavesTheQuarantineOfALaterSplitUnderAStableLeader) {
  start_with_stopped_copy();
  expect_admin_success({.operation = AdminOperation::Split, .split_key = "km"});
  put_rows(200);
  simulation_.run_for(1s);
  start_node(2);
  simulation_.get_network().set_link_blocked(get_host(1), get_host(2), true);
  simulation_.get_network().set_link_blocked(get_host(2), get_host(1), true);
  simulation_.run_for(5s);
  const std::vector<ShardStatus> replicas = nodes_[2]->get_store().list_replicas();
  ASSERT_EQ(replicas.size(), 2);
  for (const ShardStatus& replica : replicas) EXPECT_FALSE(replica.is_quarantined);
}

TEST_F(CopiedStoreTest, VotesInLaterSplitOfMergedRange) {
  start_with_stopped_copy();
  start_node(2);
  simulation_.run_for(5s);
  expect_admin_success({.operation = AdminOperation::Split, .split_key = "kg"});
  simulation_.run_for(1s);
  nodes_[2].reset();
  // A snapshot makes the left half an ancestor, but not the right one.
  for (int count = 0; count < 200; ++count) {
    expected_rows_["a"] = fmt::format("{:100}", count);
    ASSERT_TRUE(write_value({.key = "a", .value = expected_rows_["a"]}).ok());
  }
  simulation_.run_for(1s);
  start_node(2);
  simulation_.run_for(5s);
  ASSERT_EQ(get_statistics(2).installed_snapshot_count, 1U);
  expect_admin_success({.operation = AdminOperation::Merge});
  simulation_.run_for(2 * options_.checkpoint_interval);  // The restart finds no right half.
  expect_majority_after_missed_split(/*missed_row_count=*/200);
}

TEST_F(CopiedStoreTest, DoesNotVoteInSplitThatItHasForgotten) {
  start_cluster();
  put_rows(10);
  expect_no_vote_in_forgotten_split();
}

TEST_F(CopiedStoreTest, KeepsLineageAcrossRestart) {
  start_with_stopped_copy();
  expect_admin_success({.operation = AdminOperation::Split, .split_key = "km"});
  install_first_snapshot();
  nodes_[0].reset();
  nodes_[2].reset();
  start_node(2);
  simulation_.run_for(10s);
  expect_all_rows();
}

TEST_F(CopiedStoreTest, DiscardsLineageAtSecondRestore) {
  start_with_stopped_copy();
  install_first_snapshot();
  expect_no_vote_in_forgotten_split();
}

}  // namespace
}  // namespace hivegraph::kv
