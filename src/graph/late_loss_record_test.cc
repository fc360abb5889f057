// Repairs of edges whose last write precedes the latest loss record of their index entry.
#include <gtest/gtest-spi.h>

#include "graph/testing/graph_fixture.h"

namespace hivegraph::graph {
namespace {

constexpr uint64_t time_ms = 1000;
const EdgeId edge = make_edge(1, 2);

// `edge` has only a reverse link, whose shard has lost writes.
class LateLossRecordTest : public GraphFixture {
 protected:
  LateLossRecordTest() {
    split_shard(reverse_start);
    split_shard(Section({edge.type, Direction::In, edge.source}).get_start_key());
    simulation.run_for(10ms);
    EXPECT_TRUE(add_edge(edge, time_ms).value());
    simulation.run_for(1s);
    data.put(forward_start, {});
    restart_with_flag(reverse_start, &TestShard::has_lost_writes);
  }

  void restart_with_flag(std::string_view key, bool TestShard::* flag) {
    replace_leader(find_shard(key));
    TestShard& shard = find_shard(key);
    shard.stop_serving();
    shard.*flag = true;
    shard.machine->start_serving();
    simulation.run_for(10ms);
  }

  // The next write arrives between the proposal of the index's loss record and its application.
  void defer_index_loss_record() {
    network.cluster_version = loss_record_version - 1;
    restart_with_flag(index_start, &TestShard::has_lost_writes);
    network.cluster_version = add_record_version;
  }

  static void expect_ok(const absl::Status& status) { EXPECT_EQ(status, absl::OkStatus()); }

  void repair_under_copied_leader() {
    restart_with_flag(index_start, &TestShard::was_copied);
    visit_result(expect_ok, &GraphService::repair_edge, edge, time_ms);
  }

  const std::string forward_start{Section(edge.get_forward_list()).get_start_key()};
  const std::string index_start{
      Section(edge.get_forward_list()).get_sibling(SectionKind::Index).get_start_key()};
  const std::string reverse_start{Section(edge.get_reverse_list()).get_start_key()};
};

TEST_F(LateLossRecordTest, RepairKeepsRemovalWithoutTombstone) {
  EXPECT_FALSE(remove_edge(edge).value());
  repair_under_copied_leader();
  expect_edge_time(edge, std::nullopt);
}

TEST_F(LateLossRecordTest, RepairKeepsRemovalAfterSplit) {
  EXPECT_FALSE(remove_edge(edge).value());
  split_shard(index_start);
  repair_under_copied_leader();
  expect_edge_time(edge, std::nullopt);
}

TEST_F(LateLossRecordTest, RepairKeepsRemovalAfterMerge) {
  split_shard(index_start);
  EXPECT_FALSE(remove_edge(edge).value());
  merge_with_next(find_shard(forward_start));
  repair_under_copied_leader();
  expect_edge_time(edge, std::nullopt);
}

TEST_F(LateLossRecordTest, RemovalBeforeUpgradeDoesNotPreventPresumedLoss) {
  network.cluster_version = loss_record_version - 1;
  EXPECT_FALSE(remove_edge(make_edge(1, 3)).value());
  network.cluster_version = add_record_version;
  repair_under_copied_leader();
  expect_edge_time(edge, time_ms);
}

TEST_F(LateLossRecordTest, RepairKeepsRemovalThatFollowsProposedRecord) {
  EXPECT_FALSE(remove_edge(make_edge(1, 3)).value());
  visit_result(expect_ok, &GraphService::end_repair, reverse_start, uint64_t{0});
  defer_index_loss_record();
  EXPECT_FALSE(remove_edge(edge).value());
  visit_result(expect_ok, &GraphService::repair_edge, edge, time_ms);
  expect_edge_time(edge, std::nullopt);
}

TEST_F(LateLossRecordTest, MergeKeepsRepairVersionOfEachRange) {
  const std::string start_key(get_edge_key(edge, time_ms + 1, SectionKind::Reverse).view());
  split_shard(start_key);
  split_shard(get_edge_key(edge, time_ms - 1, SectionKind::Reverse).view());
  restart_with_flag(index_start, &TestShard::has_lost_writes);
  EXPECT_FALSE(remove_edge(edge).value());
  simulation.run_for(1s);
  // The link now represents an add after this repair, and the tombstone one from an older snapshot.
  visit_result(expect_ok, &GraphService::end_repair, start_key, uint64_t{0});
  restart_with_flag(index_start, &TestShard::has_lost_writes);

  merge_with_next(find_shard(start_key));
  merge_with_next(find_shard(reverse_start));
  restart_with_flag(reverse_start, &TestShard::has_lost_writes);
  split_shard(start_key);
  visit_result(expect_ok, &GraphService::repair_edge, edge, time_ms);
  expect_edge_time(edge, time_ms);
}

TEST_F(LateLossRecordTest, MergeDoesNotExtendRepairVersion) {
  split_shard(get_edge_key(edge, time_ms + 1, SectionKind::Reverse).view());
  restart_with_flag(index_start, &TestShard::has_lost_writes);
  EXPECT_FALSE(remove_edge(edge).value());
  simulation.run_for(1s);
  visit_result(expect_ok, &GraphService::end_repair, reverse_start, uint64_t{0});
  restart_with_flag(index_start, &TestShard::has_lost_writes);

  merge_with_next(find_shard(reverse_start));
  visit_result(expect_ok, &GraphService::repair_edge, edge, time_ms);
  expect_edge_time(edge, std::nullopt);
}

// Expected failure. A snapshot from a restored node of an earlier release has neither loss flag.
TEST_F(LateLossRecordTest, RepairRestoresAddThatADecommissionedNodeHasLost) {
  replace_leader(find_shard(index_start));
  visit_result(expect_ok, &GraphService::repair_edge, edge, time_ms);
  const bool is_restored = get_edge(edge).has_value();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_restored), "is_restored");
}

}  // namespace
}  // namespace hivegraph::graph
