// The replies to shard changes during which replicas crash.
#include "cluster/cluster_fixture.h"
#include "cluster/shard_client.h"

namespace hivegraph::cluster {
namespace {

// Node 3 has no replicas and sends the requests. The parameter is the time from a request to the
// crash, in milliseconds.
class ChangeOutcomeTest : public ClusterFixture, public testing::WithParamInterface<int> {
 protected:
  void SetUp() override {
    options_.placement_interval = 1h;
    create_cluster(3);
    add_nodes(1);
    ASSERT_TRUE(wait_until_stable(30s));
    client_.emplace(nodes_[3].runtime->get_reactor(0), nodes_[3].node->get_router(0));
    ASSERT_EQ(administer<absl::Status>(3, &Administration::transfer_leader, find_shard("k").id,
                                       get_address(1)),
              absl::OkStatus());
    ASSERT_EQ(
        administer<absl::Status>(3, &Administration::split_shard, find_shard("k").id, "k\x10"),
        absl::OkStatus());
    ASSERT_TRUE(wait_until_healthy(10s));
    original_ = find_shard("k");
    simulation_.get_network().set_delay({5ms, 5ms});
  }

  // Restarts the nodes after the reply.
  absl::Status run_with_crashes(StatusTask change, const std::vector<size_t>& crashed_indexes) {
    const auto status = await_result<absl::Status>([&](auto on_done) {
      spawn_task(std::move(change), on_done);
      simulation_.run_for(GetParam() * 1ms);
      for (const size_t index : crashed_indexes) crash_node(index);
    });
    for (const size_t index : crashed_indexes) start_node(index);
    EXPECT_TRUE(wait_until_healthy(30s, 3));
    return status;
  }

  bool has_range_changed() { return find_shard("k").range != original_.range; }

  std::optional<ShardClient> client_;
  kv::ShardDescriptor original_;
};

TEST_P(ChangeOutcomeTest, SplitSucceedsAcrossAFailover) {
  EXPECT_EQ(run_with_crashes(client_->split_at_key(original_, "k\x08"), {1}), absl::OkStatus());
  EXPECT_TRUE(has_range_changed());
}

TEST_P(ChangeOutcomeTest, MergeSucceedsIfItAppliesAcrossAFailover) {
  const absl::Status status = run_with_crashes(client_->merge_following_shard(original_), {1});
  EXPECT_EQ(status.ok(), has_range_changed()) << status;
}

TEST_P(ChangeOutcomeTest, MoveSucceedsAcrossAFailover) {
  // The next leader then takes longer to undo the first attempt than a request waits for it.
  simulation_.schedule_after(GetParam() * 1ms, [this] {
    for (const size_t index : {0, 2}) nodes_[index].machine.disk.set_latency({150ms, 150ms});
  });
  const std::vector voters{nodes_[0].node->get_id(), nodes_[3].node->get_id(),
                           nodes_[2].node->get_id()};
  EXPECT_EQ(run_with_crashes(client_->change_voters(original_, voters), {1}), absl::OkStatus());
  EXPECT_THAT(list_voter_indexes(find_shard("k")), testing::UnorderedElementsAre(0, 2, 3));
}

TEST_P(ChangeOutcomeTest, InvalidMoveIsRefusedAcrossAFailover) {
  const absl::Status status = run_with_crashes(client_->change_voters(original_, {}), {1});
  EXPECT_TRUE(absl::IsInvalidArgument(status)) << status;
}

TEST_P(ChangeOutcomeTest, SplitThatAppliesAfterAnOutageWasNotRefused) {
  const absl::Status status =
      run_with_crashes(client_->split_at_key(original_, "k\x08"), {0, 1, 2});
  EXPECT_TRUE(status.ok() || absl::IsUnknown(status) || !has_range_changed()) << status;
}

INSTANTIATE_TEST_SUITE_P(EachStep, ChangeOutcomeTest, testing::Range(0, 100, 5));

}  // namespace
}  // namespace hivegraph::cluster
