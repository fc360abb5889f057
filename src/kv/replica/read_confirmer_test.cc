// Read indexes and their confirmation.
#include "kv/testing/appending_state_machine.h"
#include "kv/testing/node_store_fixture.h"
#include "raft/timing.h"

namespace hivegraph::kv {
namespace {

TEST_F(NodeStoreTest, ReadIndexCoversAnAnsweredWrite) {
  use_appending_state_machine(options_);
  start_cluster();
  const auto request_index = [this](RequestKind kind) {
    return *wait_for_result<raft::Index>(
        [&](TestNode& client, MonotonicTime deadline, auto on_done) {
          client.get_store().get_router().send_request(
              "k", "", {.kind = kind, .deadline = deadline}, [on_done](const auto& reply) {
                on_done(reply.ok() ? load_value<raft::Index>(reply->data()) : 0);
              });
        });
  };
  const raft::Index answered_index = request_index(RequestKind::Write);
  ASSERT_GT(answered_index, 0U);
  EXPECT_EQ(request_index(RequestKind::Read), answered_index);  // By a read round.
  EXPECT_EQ(request_index(RequestKind::Read), answered_index);  // By a witness.
}

// Both followers are witnesses of node 0. See ReadConfirmer.
class WitnessTest : public NodeStoreTest {
 protected:
  void SetUp() override {
    start_cluster();
    ASSERT_TRUE(write_value({.key = "key", .value = "old"}).ok());
    for (int count = 0; count < 2; ++count) ASSERT_EQ(read_on_first_node("key"), "old");
    simulation_.run_for(200ms);
  }

  std::string read_on_first_node(const std::string& key) { return read_on_node(0, key); }

  std::string read_on_node(size_t node_index, const std::string& key) {
    const auto start_read = [&](TestNode& client, MonotonicTime deadline, auto on_done) {
      client.service->get_value(key, deadline, [on_done](const auto& value) {
        on_done(std::string(value.ok() ? value->value_or("absent") : "error"));
      });
    };
    return *wait_for_result<std::string>(start_read, node_index);
  }

  uint64_t get_follower_sent_bytes() {
    return nodes_[1]->transport->get_statistics().sent_size_bytes +
           nodes_[2]->transport->get_statistics().sent_size_bytes;
  }
};

TEST_F(WitnessTest, ReadsOfManyShardsShareOneProbe) {
  constexpr size_t shard_count = 40;
  for (size_t index = shard_count - 1; index > 0; --index) {
    expect_admin_success(
        {.operation = AdminOperation::Split, .split_key = fmt::format("k{:02}", index)});
  }
  const auto measure_reply_bytes = [&] {
    simulation_.run_for(200ms);
    const uint64_t start_bytes = get_follower_sent_bytes();
    size_t success_count = 0;
    Reactor& reactor = nodes_[0]->runtime.get_reactor(0);
    reactor.post([&] {
      for (size_t index = 0; index < shard_count; ++index) {
        nodes_[0]->service->get_value(fmt::format("{:02}", index), reactor.get_time() + 5s,
                                      [&](const auto& value) { success_count += value.ok(); });
      }
    });
    simulation_.run_for(20ms);
    EXPECT_EQ(success_count, shard_count);
    return get_follower_sent_bytes() - start_bytes;
  };
  const uint64_t read_round_bytes = measure_reply_bytes();
  EXPECT_LT(measure_reply_bytes(), read_round_bytes / 10);
  ASSERT_TRUE(write_value({.key = "key", .value = "new"}).ok());
  EXPECT_EQ(read_on_first_node("key"), "new");
}

TEST_F(WitnessTest, ConfirmsNoReadAfterVotingForAnotherLeader) {
  simulation_.get_network().set_link_blocked(get_host(1), get_host(0), /*is_blocked=*/true);
  start_admin({.operation = AdminOperation::TransferLeader, .nodes = {get_node_id(1)}});
  simulation_.run_for(raft::transfer_timeout - 100ms);
  const auto start_write = [](TestNode& client, MonotonicTime deadline, auto on_done) {
    client.service->write_value({.key = "key", .value = "new"}, deadline, on_done);
  };
  ASSERT_TRUE(wait_for_result<bool>(start_write, /*client_index=*/1).ok());
  simulation_.run_for(110ms);
  ASSERT_EQ(get_statistics(0).leader_count, 1U);
  EXPECT_EQ(read_on_first_node("key"), "new");
}

TEST_F(WitnessTest, ConfirmsNoReadOnceItsNewEpochIsKnown) {
  const Route recovered{{ShardId{2}, get_key_space_range(user_key_prefix), /*epoch=*/2}};
  for (const size_t index : {1, 2}) nodes_[index]->get_store().fence_replicas({recovered});
  // This read predicts the old epoch, and its probe returns the new one.
  const MonotonicTime deadline = nodes_[0]->runtime.get_reactor(0).get_time() + 5s;
  nodes_[0]->service->get_value("key", deadline,
                                [](const auto& value) { EXPECT_FALSE(value.ok()); });
  simulation_.run_for(20ms);
  EXPECT_EQ(read_on_first_node("key"), "error");
}

TEST_F(WitnessTest, ReadTakesOneRoundTripFromEveryNode) {
  constexpr Duration one_way_delay = 2ms;
  for (size_t source = 0; source < node_count; ++source) {
    for (size_t target = 0; target < node_count; ++target) {
      simulation_.get_network().set_link_delay(get_host(source), get_host(target),
                                               {one_way_delay, one_way_delay});
    }
  }
  for (size_t index = 0; index < node_count; ++index) {
    for (int count = 0; count < 2; ++count) ASSERT_EQ(read_on_node(index, "key"), "old");
    simulation_.run_for(200ms);
    const Duration start_time = simulation_.get_elapsed_time();
    EXPECT_EQ(read_on_node(index, "key"), "old");
    EXPECT_LT(simulation_.get_elapsed_time() - start_time, 3 * one_way_delay) << "node " << index;
  }
}

TEST_F(WitnessTest, RouterRejectsReplyIfProbeReturnsAnotherEpoch) {
  for (int count = 0; count < 3; ++count) ASSERT_EQ(read_on_node(4, "key"), "old");
  const Route recovered{{ShardId{2}, get_key_space_range(user_key_prefix), /*epoch=*/2}};
  for (const size_t index : {1, 2}) nodes_[index]->get_store().fence_replicas({recovered});
  EXPECT_EQ(read_on_node(4, "key"), "error");
}

TEST_F(WitnessTest, ConfirmsNoReadAfterBeingFenced) {
  const Route recovered{{ShardId{2}, get_key_space_range(user_key_prefix), /*epoch=*/2}};
  for (const size_t index : {1, 2}) nodes_[index]->get_store().fence_replicas({recovered});
  EXPECT_EQ(read_on_first_node("key"), "error");
}

TEST_F(WitnessTest, ReadMovesToTheOtherWitnessIfOneIsSilent) {
  for (const size_t index : {1, 2}) {
    simulation_.get_network().set_link_blocked(get_host(index), get_host(0), /*is_blocked=*/true);
    const Reactor& reactor = nodes_[0]->runtime.get_reactor(0);
    const MonotonicTime start_time = reactor.get_time();
    EXPECT_EQ(read_on_first_node("key"), "old");
    EXPECT_LT(reactor.get_time() - start_time, 15ms);
    simulation_.get_network().heal_partitions();
    simulation_.run_for(200ms);
  }
}

}  // namespace
}  // namespace hivegraph::kv
