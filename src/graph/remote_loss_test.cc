// The tombstones that an intact shard stores while another shard has an unrepaired loss.
#include <gtest/gtest-spi.h>

#include "graph/testing/graph_fixture.h"

namespace hivegraph::graph {
namespace {

constexpr uint64_t time_ms = 1000;
const EdgeId edge = make_edge(1, 2);

// The index entry and the reverse link of `edge` are in different shards.
class RemoteLossTest : public GraphFixture {
 protected:
  RemoteLossTest() {
    split_shard(reverse_start);
    split_shard(Section({edge.type, Direction::In, edge.source}).get_start_key());
    simulation.run_for(10ms);
    EXPECT_TRUE(add_edge(edge, time_ms).value());
    simulation.run_for(1s);
  }

  void report_loss(std::string_view key, bool TestShard::* flag = &TestShard::has_lost_writes) {
    replace_leader(find_shard(key));
    TestShard& shard = find_shard(key);
    shard.stop_serving();
    shard.*flag = true;
    shard.machine->start_serving();
    simulation.run_for(1s);
  }

  void erase_forward_list() { data.put(Section(edge.get_forward_list()).get_start_key(), {}); }

  void expect_success(auto method, const auto&... arguments) {
    visit_result([](const absl::Status& status) { EXPECT_EQ(status, absl::OkStatus()); }, method,
                 arguments...);
  }

  Loss read_loss(std::string_view key) {
    return call_service<LossPage>(&GraphService::read_losses, key).value().losses.at(0);
  }

  void end_loss(std::string_view key) {
    for (Loss loss; (loss = read_loss(key)).phase != LossPhase::Repaired;) {
      expect_success(&GraphService::end_repair, key, loss.id);
    }
  }

  const std::string index_start{
      Section(edge.get_forward_list()).get_sibling(SectionKind::Index).get_start_key()};
  const std::string reverse_start{Section(edge.get_reverse_list()).get_start_key()};
};

TEST_F(RemoteLossTest, RepairKeepsRemovalThatPrecedesTheLossOfTheIndex) {
  erase_forward_list();
  report_loss(reverse_start);
  EXPECT_FALSE(remove_edge(edge).value());
  report_loss(index_start);
  expect_success(&GraphService::repair_edge, edge, time_ms);
  expect_edge_time(edge, std::nullopt);
}

TEST_F(RemoteLossTest, RepairRestoresLostAddThatFollowsARemoval) {
  report_loss(reverse_start);
  EXPECT_TRUE(remove_edge(edge).value());
  EXPECT_TRUE(add_edge(edge, time_ms).value());
  simulation.run_for(1s);
  erase_forward_list();
  report_loss(index_start);
  expect_success(&GraphService::repair_edge, edge, time_ms);
  expect_edge_time(edge, time_ms);
}

TEST_F(RemoteLossTest, IndexWithRemoteLossStillProvesALinkStale) {
  erase_forward_list();
  report_loss(reverse_start);
  EXPECT_TRUE(read_loss(index_start).is_remote);
  expect_success(&GraphService::repair_edge, edge, time_ms);
  expect_edge_time(edge, std::nullopt);
}

TEST_F(RemoteLossTest, RemoteLossDoesNotReplaceALocalLoss) {
  report_loss(index_start);
  const uint64_t expected_id = read_loss(index_start).id;
  report_loss(reverse_start);
  EXPECT_EQ(read_loss(index_start).id, expected_id);
  EXPECT_FALSE(read_loss(index_start).is_remote);
}

TEST_F(RemoteLossTest, MergeKeepsLocalLossBesideRemoteLossWithItsId) {
  erase_forward_list();
  const std::string left_start = find_shard(index_start).route.descriptor.range.start;
  split_shard(index_start);
  report_loss(index_start);
  merge_with_next(find_shard(left_start));
  report_loss(reverse_start);
  expect_success(&GraphService::repair_edge, edge, time_ms);
  expect_edge_time(edge, time_ms);
}

TEST_F(RemoteLossTest, RemoteLossReplacesARepairedLoss) {
  report_loss(index_start);
  end_loss(index_start);
  end_loss(reverse_start);
  report_loss(reverse_start);
  EXPECT_EQ(read_loss(index_start).id, read_loss(reverse_start).id);
  EXPECT_EQ(read_loss(index_start).phase, LossPhase::Unrepaired);
}

TEST_F(RemoteLossTest, RepeatedNoticeDoesNotRestartARepairedLoss) {
  report_loss(reverse_start);
  EXPECT_TRUE(remove_edge(edge).value());
  EXPECT_EQ(count_rows(), 1);  // The tombstone.
  end_loss(index_start);
  replace_leader(find_shard(reverse_start));
  simulation.run_for(1s);
  EXPECT_EQ(read_loss(index_start).phase, LossPhase::Repaired);
  EXPECT_EQ(count_rows(), 0);
}

TEST_F(RemoteLossTest, RemovalWithTombstoneDoesNotPreventPresumedLoss) {
  erase_forward_list();
  report_loss(reverse_start);
  EXPECT_FALSE(remove_edge(make_edge(1, 3)).value());
  report_loss(index_start, &TestShard::was_copied);
  expect_success(&GraphService::repair_edge, edge, time_ms);
  expect_edge_time(edge, time_ms);
}

// The index's shard lacks a tombstone that a later restore brings back.
class RestoredTombstoneTest : public RemoteLossTest {
 protected:
  RestoredTombstoneTest() {
    report_loss(reverse_start);
    EXPECT_TRUE(remove_edge(edge).value());
    simulation.run_for(1s);
    tombstone_ = std::string(data.find(get_tombstone_key(edge).view()).value());
    EXPECT_FALSE(tombstone_.empty());
    data.put(get_tombstone_key(edge).view(), {});
  }

  void expect_add_to_survive_restore() {
    EXPECT_TRUE(add_edge(edge, time_ms).value());
    simulation.run_for(1s);
    erase_forward_list();
    data.put(get_tombstone_key(edge).view(), tombstone_);
    report_loss(index_start);
    expect_success(&GraphService::repair_edge, edge, time_ms);
    expect_edge_time(edge, time_ms);
  }

 private:
  std::string tombstone_;
};

TEST_F(RestoredTombstoneTest, RepairRestoresAddDuringALossOfTheSource) {
  end_loss(reverse_start);
  expect_add_to_survive_restore();
}

TEST_F(RestoredTombstoneTest, RepairRestoresAddDuringALossOfTheTarget) {
  end_loss(index_start);
  expect_add_to_survive_restore();
}

TEST_F(RestoredTombstoneTest, RepairRestoresAddDuringCleaning) {
  for (const std::string& key : {index_start, reverse_start}) {
    expect_success(&GraphService::end_repair, key, read_loss(key).id);
    ASSERT_EQ(read_loss(key).phase, LossPhase::Cleaning);
  }
  expect_add_to_survive_restore();
}

// Expected failure. Restores have undone the removal, so the add changes nothing.
TEST_F(RemoteLossTest, RepairRestoresAddThatChangedNothing) {
  report_loss(reverse_start);
  const auto earlier_rows = read_rows(kv::get_key_space_range(key_space_prefix));
  EXPECT_TRUE(remove_edge(edge).value());
  simulation.run_for(1s);
  const std::string tombstone(data.find(get_tombstone_key(edge).view()).value());
  data.put(get_tombstone_key(edge).view(), {});
  for (const auto& [key, value] : earlier_rows) data.put(key, value);
  ASSERT_FALSE(add_edge(edge, time_ms).value());
  simulation.run_for(1s);
  erase_forward_list();
  data.put(get_tombstone_key(edge).view(), tombstone);
  report_loss(index_start);
  expect_success(&GraphService::repair_edge, edge, time_ms);
  const bool is_restored = get_edge(edge).has_value();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_restored), "is_restored");
}

// Expected failure. Only a follower of the index's shard has the mark of a copy.
TEST_F(RemoteLossTest, RepairRestoresLostAddUnderALeaderThatWasNeverCopied) {
  network.cluster_version = loss_record_version - 1;
  erase_forward_list();
  report_loss(index_start, &TestShard::was_copied);
  find_shard(index_start).was_copied = false;
  replace_leader(find_shard(index_start));
  network.cluster_version = add_record_version;
  report_loss(reverse_start);
  expect_success(&GraphService::repair_edge, edge, time_ms);
  const bool is_restored = get_edge(edge).has_value();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_restored), "is_restored");
}

// Expected failure. The removal applies before the notice of the reverse link's loss.
TEST_F(RemoteLossTest, RepairKeepsRemovalThatPrecedesTheNotice) {
  erase_forward_list();
  EXPECT_FALSE(remove_edge(edge).value());
  report_loss(reverse_start);
  report_loss(index_start);
  expect_success(&GraphService::repair_edge, edge, time_ms);
  const bool is_restored = get_edge(edge).has_value();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_restored), "is_restored");
}

}  // namespace
}  // namespace hivegraph::graph
