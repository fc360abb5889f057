// Replicas that apply the effects of commands without loading their keys.
#include "kv/testing/appending_state_machine.h"
#include "kv/testing/node_store_fixture.h"

namespace hivegraph::kv {
namespace {

class FullCacheTest : public NodeStoreTest {
 protected:
  void SetUp() override {
    options_.cache_size_bytes = 32 * kibibyte;
    use_appending_state_machine(options_);
    start_cluster();
  }

  void append_to_keys(size_t key_count) {
    for (size_t index = 0; index < key_count; ++index) {
      const auto send_write = [&](TestNode& client, MonotonicTime deadline, auto on_done) {
        client.get_store().get_router().send_request(
            fmt::format("k{}", index), "", {RequestKind::Write, Priority::Interactive, deadline},
            [on_done](const auto& reply) { on_done(reply.ok()); });
      };
      ASSERT_TRUE(wait_for_result<bool>(send_write).value());
    }
  }
};

TEST_F(FullCacheTest, RestartReplaysLoggedEffectsWithoutLoads) {
  append_to_keys(400);
  simulation_.run_for(2 * options_.checkpoint_interval);
  const uint64_t checkpoint_count = get_statistics(2).checkpoint_count;
  append_to_keys(40);
  simulation_.run_for(100ms);
  ASSERT_EQ(get_statistics(2).checkpoint_count, checkpoint_count);
  nodes_[2].reset();
  start_node(2);
  simulation_.run_for(5s);
  EXPECT_LT(get_statistics(2).cache.load_count, 10U);
  expect_admin_success({.operation = AdminOperation::CompareReplicas});
}

TEST_F(FullCacheTest, ReturningFollowerAppliesRetainedEntriesWithoutLoads) {
  append_to_keys(400);
  simulation_.run_for(2 * options_.checkpoint_interval);
  nodes_[2].reset();
  append_to_keys(1);
  simulation_.run_for(3s);
  append_to_keys(500);
  simulation_.run_for(3s);
  start_node(2);
  simulation_.run_for(5s);
  EXPECT_EQ(get_statistics(2).installed_snapshot_count, 0U);
  EXPECT_LT(get_statistics(2).cache.load_count, 20U);
  expect_admin_success({.operation = AdminOperation::CompareReplicas});
}

TEST_F(FullCacheTest, FollowersApplyWritesWithoutLoads) {
  append_to_keys(400);
  const uint64_t leader_load_count = get_statistics(0).cache.load_count;
  const uint64_t follower_load_count = get_statistics(1).cache.load_count;
  append_to_keys(500);
  EXPECT_GT(get_statistics(0).cache.load_count, leader_load_count + 200);
  EXPECT_LT(get_statistics(1).cache.load_count, follower_load_count + 20);
  nodes_[0].reset();
  append_to_keys(500);
  start_node(0);
  simulation_.run_for(5s);
  expect_admin_success({.operation = AdminOperation::CompareReplicas});
}

}  // namespace
}  // namespace hivegraph::kv
