// Forced recovery of shards.
#include "kv/replica/forced_recovery.h"
#include "kv/persistence/shard_scanner.h"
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

TEST_F(NodeStoreTest, RecoveryOfASnapshotThatEndsInsideAnEntrySkipsNoLaterCommand) {
  start_cluster();
  put_rows(1);
  simulation_.run_for(2 * options_.checkpoint_interval);
  const ShardDescriptor source = nodes_[2]->get_store().list_replicas().at(0).route.descriptor;
  for (const size_t index : {0, 1, 2}) nodes_[index].reset();
  {
    const auto engine = simulation::open_memory_engine(machines_[2]->disk, "/engine").value();
    StoredReplica stored = read_stored_replica(*engine->create_snapshot(), source.id).value();
    ASSERT_TRUE(stored.record.raft.entries.empty());
    ShardState& state = stored.record.state.value();
    storage::MutationBatch pending;
    pending.put_row(storage::RowFamily::General, "kpending", std::string("\0value", 6));
    expected_rows_["pending"] = "value";
    state.pending_mutations = pending.get_bytes();
    state.applied_command_count = 3;
    LocalWrites writes;
    writes.put_record(stored.record);
    ASSERT_EQ(writes.commit(*engine->create_batch()), absl::OkStatus());
  }
  start_node(2);
  simulation_.run_for(1s);
  const ShardDescriptor shard{ShardId{2}, source.range, source.epoch + 1, source.lane,
                              make_single_voter_configuration(get_node_id(2))};
  nodes_[2]->get_store().recover_replica({source, {shard}}, nullptr, [](const absl::Status&) {});
  nodes_.back()->get_store().fence_replicas({{shard}});
  put_rows(5);
  expect_all_rows();
}

TEST_F(NodeStoreTest, ServesFromSurvivorAfterForcedRecovery) {
  start_cluster();
  put_rows(20);
  simulation_.run_for(100ms);
  nodes_[0].reset();
  nodes_[1].reset();
  const ShardDescriptor source = nodes_[2]->get_store().list_replicas().at(0).route.descriptor;
  const ShardDescriptor shard{ShardId{2},
                              source.range,
                              source.epoch + 1,
                              source.lane,
                              {1, {{{ReplicaId{1}, get_node_id(2)}}}, ReplicaId{1}}};
  nodes_[2]->get_store().recover_replica({source, {shard}}, nullptr, [](const absl::Status&) {});
  nodes_.back()->get_store().fence_replicas({{shard}});
  put_rows(5);
  expect_all_rows();
}

}  // namespace
}  // namespace hivegraph::kv
