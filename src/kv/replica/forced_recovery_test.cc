// Forced recovery of shards.
#include "kv/replica/forced_recovery.h"
#include "kv/persistence/replica_extractor.h"
#include "kv/testing/appending_state_machine.h"
#include "kv/testing/node_store_fixture.h"

namespace hivegraph::kv {
namespace {

TEST_F(NodeStoreTest, RecoveryOfAnotherShardResetsLeaderOnlyState) {
  use_appending_state_machine(options_);
  start_cluster();
  simulation_.run_for(1s);
  AppendingStateMachine::serving_start_count = 0;
  nodes_[0]->get_store().fence_replicas({Route{{ShardId{2}, get_key_space_range('g'), 2}}});
  simulation_.run_for(1s);
  EXPECT_EQ(AppendingStateMachine::serving_start_count, 1);
}

class ForcedRecoveryTest : public NodeStoreTest {
 protected:
  void SetUp() override {
    start_cluster();
    put_rows(20);
    simulation_.run_for(100ms);
  }

  // Replays the replica of node 2 for one new shard of its whole range.
  PreparedRecovery prepare_recovery() {
    TestNode& node = *nodes_[2];
    const KeyRange range = get_key_space_range(user_key_prefix);
    const RetiredStore store = node.get_store().export_replicas({range});
    const RetiredReplica& source = store.replicas.at(0);
    slices::SliceDirectory& directory = node.node_store->get_slice_directory();
    const ReplicaExtractor extractor(node.runtime.get_reactor(0), directory.get_read_executor(),
                                     options_, directory, store);
    const auto parts = wait_for_result<std::vector<ExtractedPart>>(
        [&](TestNode&, MonotonicTime, auto on_done) {
          spawn_task(extractor.extract_parts({range}), on_done);
        },
        /*client_index=*/2);
    return {.shards = {{ShardId{2}, range, source.descriptor.epoch + 1, source.descriptor.lane,
                        make_single_voter_configuration(get_node_id(2))}},
            .parts = parts.value(),
            .replaced_sources = {{source.descriptor, source.last_position}}};
  }

  absl::Status install_recovery(const PreparedRecovery& recovery) {
    const auto install = [&](TestNode& node, MonotonicTime, auto on_done) {
      node.get_store().recover_replica(recovery, [on_done](const absl::Status& status) {
        on_done(status.ok() ? absl::StatusOr<bool>(true) : status);
      });
    };
    return wait_for_result<bool>(install, /*client_index=*/2).status();
  }
};

TEST_F(ForcedRecoveryTest, SurvivorServesItsRowsAndKeepsThemAcrossARestart) {
  nodes_[0].reset();
  nodes_[1].reset();
  const PreparedRecovery recovery = prepare_recovery();
  ASSERT_EQ(install_recovery(recovery), absl::OkStatus());
  nodes_.back()->get_store().fence_replicas({{recovery.shards.front()}});
  put_rows(5);
  expect_all_rows();
  nodes_[2].reset();
  start_node(2);
  expect_all_rows();
  EXPECT_EQ(superseded_payloads_, "");
}

TEST_F(ForcedRecoveryTest, SourceThatHasAcknowledgedLaterEntriesIsNotReplaced) {
  nodes_[1].reset();
  const PreparedRecovery recovery = prepare_recovery();
  put_rows(1);
  EXPECT_TRUE(absl::IsFailedPrecondition(install_recovery(recovery)));
  expect_all_rows();
}

}  // namespace
}  // namespace hivegraph::kv
