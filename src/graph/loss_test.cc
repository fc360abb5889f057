#include <gtest/gtest-spi.h>

#include "graph/testing/graph_fixture.h"

namespace hivegraph::graph {
namespace {

constexpr uint64_t time_ms = 1000;
const EdgeId edge = make_edge(1, 2);

class LossTest : public GraphFixture {
 protected:
  LossTest() {
    split_shard(Section(edge.get_reverse_list()).get_start_key());
    split_shard(Section({edge.type, Direction::In, edge.source}).get_start_key());
    simulation.run_for(10ms);
    EXPECT_TRUE(add_edge(edge, time_ms).value());
    simulation.run_for(1s);
  }

  void report_loss(std::string_view key) {
    TestShard& shard = find_shard(key);
    shard.stop_serving();
    shard.has_lost_writes = true;
    shard.machine->start_serving();
    simulation.run_for(10ms);
  }

  void erase_forward_list() { data.put(Section(edge.get_forward_list()).get_start_key(), {}); }

  void expect_success(auto method, const auto&... arguments) {
    visit_result([](const absl::Status& status) { EXPECT_EQ(status, absl::OkStatus()); }, method,
                 arguments...);
  }

  Loss read_index_loss() {
    return call_service<LossPage>(&GraphService::read_losses, index_start).value().losses.back();
  }

  const std::string index_start{
      Section(edge.get_forward_list()).get_sibling(SectionKind::Index).get_start_key()};
  const std::string reverse_start{Section(edge.get_reverse_list()).get_start_key()};
};

TEST_F(LossTest, RemovalOutlastsSplitsMergesAndLeaderChanges) {
  erase_forward_list();
  report_loss(index_start);
  split_shard(index_start);
  replace_leader(find_shard(index_start));
  EXPECT_FALSE(remove_edge(edge).value());
  split_shard(get_edge_key(edge, 0, SectionKind::Index).view());
  merge_with_next(find_shard(index_start));
  expect_success(&GraphService::repair_edge, edge, time_ms);
  expect_edge_time(edge, std::nullopt);
}

TEST_F(LossTest, RepairRestoresAddIfBothShardsHaveLostWrites) {
  erase_forward_list();
  report_loss(index_start);
  report_loss(reverse_start);
  expect_success(&GraphService::repair_links, edge, time_ms);
  EXPECT_EQ(get_edge(edge), std::nullopt);
  expect_success(&GraphService::repair_edge, edge, time_ms);
  expect_edge_time(edge, time_ms);
}

// Expected failure: an earlier release resumes the restored index without a loss term, so the
// repair treats it as intact. See journal/writes-before-repair.md.
TEST_F(LossTest, RepairRestoresAddThatARestoreLostDuringAnUpgrade) {
  network.cluster_version = loss_record_version - 1;
  erase_forward_list();
  report_loss(reverse_start);
  network.cluster_version = loss_record_version;
  ASSERT_EQ(scan_list(edge.get_reverse_list()).size(), 1);
  expect_success(&GraphService::repair_edge, edge, time_ms);
  const bool is_deleted = !get_edge(edge) && scan_list(edge.get_reverse_list()).empty();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_deleted), "is_deleted");
}

TEST_F(LossTest, RepairKeepsAddThatFollowsRemoval) {
  erase_forward_list();
  report_loss(index_start);
  EXPECT_FALSE(remove_edge(edge).value());
  EXPECT_TRUE(add_edge(edge, 5).value());
  expect_success(&GraphService::repair_edge, edge, time_ms);
  expect_success(&GraphService::repair_edge, edge, 5);
  expect_edge_time(edge, 5);
}

TEST_F(LossTest, MergeDoesNotExtendLossToIntactIndex) {
  erase_forward_list();
  const std::string left_start = find_shard(index_start).route.descriptor.range.start;
  split_shard(index_start);
  report_loss(left_start);
  report_loss(reverse_start);
  merge_with_next(find_shard(left_start));
  expect_success(&GraphService::repair_edge, edge, time_ms);
  expect_edge_time(edge, std::nullopt);
}

TEST_F(LossTest, EndOfRepairDeletesEveryTombstone) {
  constexpr size_t removal_count = 2500;
  report_loss(index_start);
  for (uint64_t target = 0; target < removal_count; ++target) {
    ASSERT_TRUE(remove_edge(make_edge(1, target)).ok());
  }
  EXPECT_EQ(count_rows(), removal_count);
  for (Loss loss; (loss = read_index_loss()).phase != LossPhase::Repaired;) {
    expect_success(&GraphService::end_repair, index_start, loss.id);
    EXPECT_FALSE(remove_edge(edge).value());
    replace_leader(find_shard(index_start));
  }
  EXPECT_EQ(count_rows(), 0);
}

TEST_F(LossTest, RepairDoesNotEndLaterLoss) {
  report_loss(index_start);
  const uint64_t first_id = read_index_loss().id;
  report_loss(index_start);
  expect_success(&GraphService::end_repair, index_start, first_id);
  EXPECT_EQ(read_index_loss().phase, LossPhase::Unrepaired);
}

}  // namespace
}  // namespace hivegraph::graph
