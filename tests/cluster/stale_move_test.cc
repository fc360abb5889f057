// Requests to move a replica that reach the leader after the cluster has changed.
#include "base/containers.h"
#include "cluster/cluster_fixture.h"
#include "cluster/shard_client.h"
#include "cluster/shard_operations.h"

namespace hivegraph::cluster {
namespace {

using testing::HasSubstr;
using testing::UnorderedElementsAreArray;

class StaleMoveTest : public ClusterFixture {
 protected:
  // Nodes 3 and 4 have no replicas.
  void SetUp() override {
    options_.is_balancing_enabled = false;
    create_cluster(3);
    put_all_keys("value");
    add_nodes(2);
    ASSERT_TRUE(wait_until_stable(30s));
    original_ = find_shard("k");
  }

  NodeId get_id(size_t index) const { return nodes_[index].node->get_id(); }

  // Returns the original voters with node `target_index` instead of voter `voter_index`.
  std::vector<NodeId> plan_move(size_t voter_index, size_t target_index) const {
    return replace_voter(original_, list_voters(original_)[voter_index], get_id(target_index));
  }

  void start_move(const std::vector<NodeId>& voters, Callback<absl::Status> on_done) {
    if (!client_) client_.emplace(nodes_[4].runtime->get_reactor(0), nodes_[4].node->get_router(0));
    spawn_task(client_->change_voters(original_, voters), std::move(on_done));
  }

  absl::Status run_move(const std::vector<NodeId>& voters) {
    return await_result<absl::Status>([&](auto on_done) { start_move(voters, on_done); });
  }

  kv::ShardDescriptor original_;
  std::optional<ShardClient> client_;
};

TEST_F(StaleMoveTest, RepeatedMoveSucceeds) {
  ASSERT_EQ(run_move(plan_move(1, 3)), absl::OkStatus());
  EXPECT_EQ(run_move(plan_move(1, 3)), absl::OkStatus());
  EXPECT_THAT(list_voters(find_shard("k")), UnorderedElementsAreArray(plan_move(1, 3)));
}

TEST_F(StaleMoveTest, MoveDoesNotUndoAnotherThatWasPlannedConcurrently) {
  ASSERT_EQ(run_move(plan_move(1, 3)), absl::OkStatus());
  EXPECT_THAT(run_move(plan_move(2, 4)).ToString(), HasSubstr("another move has changed"));
  EXPECT_THAT(list_voters(find_shard("k")), UnorderedElementsAreArray(plan_move(1, 3)));
}

TEST_F(StaleMoveTest, DecommissionedNodeReceivesNoReplica) {
  decommission_node(3);
  EXPECT_THAT(run_move(plan_move(1, 3)).ToString(), HasSubstr("decommissioned"));
  EXPECT_EQ(find_shard("k"), original_);
}

TEST_F(StaleMoveTest, LearnerIsNotPromotedAfterItsDecommissionHasStarted) {
  nodes_[3].machine.disk.set_latency({100ms, 100ms});
  std::optional<absl::Status> result;
  start_move(plan_move(1, 3), [&](absl::Status status) { result = std::move(status); });
  simulation_.run_for(50ms);
  const auto replica_count =
      administer<absl::StatusOr<uint64_t>>(0, &Administration::decommission_node, get_address(3));
  ASSERT_EQ(replica_count.value_or(0), 1);
  ASSERT_TRUE(simulation_.run_until([&] { return result.has_value(); }, 60s));
  EXPECT_THAT(result->ToString(), HasSubstr("decommissioned"));
  EXPECT_EQ(list_voters(find_shard("k")), list_voters(original_));
}

}  // namespace
}  // namespace hivegraph::cluster
