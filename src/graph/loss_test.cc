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

  void report_loss(std::string_view key, bool is_presumed = false) {
    TestShard& shard = find_shard(key);
    shard.stop_serving();
    (is_presumed ? shard.was_copied : shard.has_lost_writes) = true;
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

// An earlier release resumes the restored index without a loss term, and only marks its store.
class MixedRestoreTest : public LossTest {
 protected:
  MixedRestoreTest() {
    network.cluster_version = loss_record_version - 1;
    erase_forward_list();
    report_loss(reverse_start);
    report_loss(index_start, /*is_presumed=*/true);
    network.cluster_version = loss_record_version;
    EXPECT_EQ(scan_list(edge.get_reverse_list()).size(), 1);
  }
};

TEST_F(MixedRestoreTest, RepairRestoresLostAdd) {
  expect_success(&GraphService::repair_edge, edge, time_ms);
  expect_edge_time(edge, time_ms);
}

TEST_F(MixedRestoreTest, RepairKeepsRemovalThatFollowsTheUpgrade) {
  EXPECT_FALSE(remove_edge(edge).value());
  expect_success(&GraphService::repair_edge, edge, time_ms);
  expect_edge_time(edge, std::nullopt);
}

TEST_F(LossTest, PresumedLossProvesNoReverseLinkStale) {
  erase_forward_list();
  report_loss(reverse_start, /*is_presumed=*/true);
  expect_success(&GraphService::repair_edge, edge, time_ms);
  expect_edge_time(edge, time_ms);
}

TEST_F(LossTest, LeaderPresumesNoLossAfterARepair) {
  expect_success(&GraphService::end_repair, index_start, uint64_t{0});
  report_loss(index_start, /*is_presumed=*/true);
  EXPECT_TRUE(call_service<LossPage>(&GraphService::read_losses, index_start)->losses.empty());
}

TEST_F(LossTest, RepairKeepsRemovalThatFollowsAPresumedLoss) {
  erase_forward_list();
  report_loss(index_start, /*is_presumed=*/true);
  EXPECT_FALSE(remove_edge(edge).value());
  expect_success(&GraphService::repair_edge, edge, time_ms);
  expect_edge_time(edge, std::nullopt);
}

TEST_F(LossTest, PresumedLossDoesNotReplaceARecordedLoss) {
  report_loss(index_start);
  const uint64_t expected_id = read_index_loss().id;
  report_loss(index_start, /*is_presumed=*/true);
  EXPECT_EQ(read_index_loss().id, expected_id);
}

TEST_F(LossTest, LossRecordKeepsTheRepairVersion) {
  report_loss(index_start);
  EXPECT_TRUE(remove_edge(edge).value());
  simulation.run_for(1s);
  // This add leaves no add record, as if a repair had deleted the tombstone.
  network.cluster_version = add_record_version - 1;
  EXPECT_TRUE(add_edge(edge, time_ms).value());
  network.cluster_version = add_record_version;
  simulation.run_for(1s);
  expect_success(&GraphService::end_repair, reverse_start, uint64_t{0});
  erase_forward_list();
  report_loss(index_start);
  report_loss(reverse_start);
  expect_success(&GraphService::repair_edge, edge, time_ms);
  expect_edge_time(edge, time_ms);
}

TEST_F(LossTest, RepairKeepsRemovalAfterTheLatestLossDespiteClockSkew) {
  find_shard(reverse_start).shard_time += 2s;
  expect_success(&GraphService::end_repair, reverse_start, uint64_t{0});
  erase_forward_list();
  report_loss(index_start);
  EXPECT_FALSE(remove_edge(edge).value());
  expect_success(&GraphService::repair_edge, edge, time_ms);
  expect_edge_time(edge, std::nullopt);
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

// The index loses the first add, keeps a removal, and then loses an add with `second_time_ms`.
class SecondLossTest : public LossTest {
 protected:
  static constexpr uint64_t second_time_ms = 5;

  SecondLossTest() {
    lose_forward_list();
    EXPECT_FALSE(remove_edge(edge).value());
    EXPECT_TRUE(add_edge(edge, second_time_ms).value());
    simulation.run_for(1s);
    lose_forward_list();
  }

  void lose_forward_list() {
    erase_forward_list();
    report_loss(index_start);
  }

  void repair_both_links() {
    expect_success(&GraphService::repair_edge, edge, time_ms);
    expect_success(&GraphService::repair_edge, edge, second_time_ms);
  }
};

TEST_F(SecondLossTest, RepairRestoresOnlyTheAddThatFollowsTheRemoval) {
  repair_both_links();
  expect_edge_time(edge, second_time_ms);
  EXPECT_EQ(count_rows(), 4);  // Two lists, the tombstone and the add record.
}

TEST_F(SecondLossTest, RepairKeepsRemovalOfTheLostAdd) {
  EXPECT_FALSE(remove_edge(edge).value());
  repair_both_links();
  expect_edge_time(edge, std::nullopt);
}

TEST_F(SecondLossTest, RepairKeepsRemovalOfTheLostAddAfterAThirdLoss) {
  EXPECT_FALSE(remove_edge(edge).value());
  report_loss(index_start);
  repair_both_links();
  expect_edge_time(edge, std::nullopt);
}

TEST_F(SecondLossTest, RemovalDeletesTheAddRecord) {
  repair_both_links();
  EXPECT_TRUE(remove_edge(edge).value());
  EXPECT_EQ(count_rows(), 1);  // The tombstone.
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
