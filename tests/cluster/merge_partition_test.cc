// Merges during which the link between the two leaders breaks.
#include "cluster/cluster_fixture.h"
#include "cluster/shard_operations.h"

namespace hivegraph::cluster {
namespace {

// Node 0 leads the left shard, and node 1 the right one. The parameter is the time from the start
// of the merge to the fault, in milliseconds.
class MergePartitionTest : public ClusterFixture, public testing::WithParamInterface<int> {
 protected:
  void SetUp() override {
    options_.placement_interval = 1h;
    create_cluster(3);
    ASSERT_EQ(administer<absl::Status>(0, &Administration::split_shard, find_shard("k").id,
                                       kv::user_key_prefix + right_key_),
              absl::OkStatus());
    transfer_leader("", 0);
    transfer_leader(right_key_, 1);
    ASSERT_EQ(put_value(0, right_key_, "value"), absl::OkStatus());
    ASSERT_TRUE(wait_until_healthy(10s));
  }

  void transfer_leader(const std::string& key, size_t index) {
    ASSERT_TRUE(wait_until_healthy(10s));
    ASSERT_EQ(
        administer<absl::Status>(0, &Administration::transfer_leader,
                                 find_shard(kv::user_key_prefix + key).id, get_address(index)),
        absl::OkStatus());
  }

  void start_merge() {
    const kv::ShardDescriptor left = find_shard("k");
    simulation_.get_network().set_delay({5ms, 5ms});
    kv::send_admin_request(nodes_[0].node->get_router(0), left.range.start,
                           {.operation = kv::AdminOperation::Merge, .epoch = left.epoch},
                           nodes_[0].runtime->get_reactor(0).get_time() + 10s, [](const auto&) {});
    simulation_.run_for(GetParam() * 1ms);
  }

  const std::string right_key_ = "\x10";
};

TEST_P(MergePartitionTest, BothRangesServeOnEveryNode) {
  start_merge();
  simulation_.get_network().set_link_blocked("node0", "node1", true);
  simulation_.get_network().set_link_blocked("node1", "node0", true);
  for (const size_t index : {1, 2, 0}) {
    EXPECT_EQ(get_value(index, right_key_), absl::StatusOr<std::string>("value")) << index;
    EXPECT_EQ(put_value(index, right_key_, "value"), absl::OkStatus()) << index;
    EXPECT_EQ(put_value(index, "\x01", "value"), absl::OkStatus()) << index;
  }
}

// The left shard cannot log its decision without the disks of a majority.
TEST_P(MergePartitionTest, StatusCountsAShardThatStaysFrozen) {
  start_merge();
  for (const size_t index : {0, 2}) nodes_[index].machine.disk.set_stalled(true);
  const bool is_readable = get_value(1, right_key_).ok();
  EXPECT_TRUE(is_readable || get_status(1).unavailable_shard_count > 0);
}

INSTANTIATE_TEST_SUITE_P(EachStep, MergePartitionTest, testing::Range(0, 80, 4));

using FrozenShardTest = ClusterFixture;

TEST_F(FrozenShardTest, CountsAsUnavailableUntilItIsUnfrozen) {
  create_cluster(3);
  std::vector<NodeId> nodes = list_voters(find_shard("k"));
  std::ranges::sort(nodes);
  for (const auto operation : {kv::AdminOperation::Freeze, kv::AdminOperation::Unfreeze}) {
    const auto result = await_result<absl::StatusOr<kv::ShardStatus>>([&](auto on_done) {
      kv::send_admin_request(
          nodes_[0].node->get_router(0), "k",
          {.operation = operation, .epoch = find_shard("k").epoch, .nodes = nodes},
          nodes_[0].runtime->get_reactor(0).get_time() + 10s, on_done);
    });
    ASSERT_EQ(result.status(), absl::OkStatus());
    simulation_.run_for(2s);
    EXPECT_EQ(get_status().unavailable_shard_count,
              operation == kv::AdminOperation::Freeze ? 1 : 0);
  }
}

}  // namespace
}  // namespace hivegraph::cluster
