#include "base/codec.h"
#include "kv/routing/protocol.h"
#include "kv/testing/node_store_fixture.h"

namespace hivegraph::kv {
namespace {

// Node 2 was removed from the shard while it was down.
class RemovedWhileDownTest : public NodeStoreTest {
 protected:
  void SetUp() override {
    start_cluster();
    put_rows(30);
    simulation_.run_for(2s);
    nodes_[2].reset();
    expect_admin_success(
        {.operation = AdminOperation::ChangeReplicas, .nodes = {get_node_id(0), get_node_id(1)}});
    simulation_.run_for(2s);
    status_ =
        wait_for_result<ShardStatus>([](TestNode& client, MonotonicTime deadline, auto on_done) {
          send_admin_request(client.get_store().get_router(), "k", {}, deadline, on_done);
        }).value();
  }

  // The members answer every request with `status_` from then on.
  void restart_removed_node() {
    for (const size_t index : {0, 1}) {
      for (rpc::Endpoint* endpoint : nodes_[index]->transport->get_endpoints()) {
        endpoint->set_message_handler(
            message_types::request,
            [this, endpoint](rpc::Address source, std::string_view message) {
              const Responder responder = parse_request(source, message, {}).request.responder;
              const std::string reply = encode(status_);
              std::ranges::copy(reply, allocate_reply(*endpoint, responder, reply.size()));
            });
      }
    }
    start_node(2);
    simulation_.run_for(30s);
    EXPECT_EQ(get_statistics(2).replica_count, 0U);
  }

  ShardStatus status_;
};

TEST_F(RemovedWhileDownTest, ReplicaIsNotSavedIfTheLeaderReportsItsHistory) {
  restart_removed_node();
  EXPECT_EQ(superseded_payloads_.size(), 0U);
}

TEST_F(RemovedWhileDownTest, ReplicaIsSavedIfTheLeaderReportsNoHistory) {
  status_.history = {};
  restart_removed_node();
  EXPECT_GT(superseded_payloads_.size(), 0U);
}

// The last of three shards has inherited as many merged histories as a shard keeps.
TEST_F(NodeStoreTest, ReplicaIsNotSavedAfterTwoMissedMerges) {
  start_cluster();
  put_rows(30);
  for (int round = 0; round < 8; ++round) {
    expect_admin_success({.operation = AdminOperation::Split, .split_key = "km"});
    simulation_.run_for(1s);
    expect_admin_success({.operation = AdminOperation::Merge});
  }
  expect_admin_success({.operation = AdminOperation::Split, .split_key = "kt"});
  expect_admin_success({.operation = AdminOperation::Split, .split_key = "km"});
  simulation_.run_for(2s);
  nodes_[2].reset();
  for (const std::string key : {"k", "km", "kt"}) {
    expect_admin_success(
        {.operation = AdminOperation::ChangeReplicas, .nodes = {get_node_id(0), get_node_id(1)}},
        key);
  }
  for (int round = 0; round < 2; ++round) {
    simulation_.run_for(1s);
    expect_admin_success({.operation = AdminOperation::Merge});
  }
  start_node(2);
  simulation_.run_for(30s);
  EXPECT_EQ(get_statistics(2).replica_count, 0U);
  EXPECT_EQ(superseded_payloads_.size(), 0U);
}

// The parameter is the end of the partition, relative to the periodic checks.
class MissedSplitTest : public NodeStoreTest, public testing::WithParamInterface<int> {
 protected:
  void set_link_blocked(size_t index, bool is_blocked) {
    simulation_.get_network().set_link_blocked(get_host(2), get_host(index), is_blocked);
    simulation_.get_network().set_link_blocked(get_host(index), get_host(2), is_blocked);
  }
};

TEST_P(MissedSplitTest, ReplicaIsNotSavedIfASnapshotPrecedesTheLinkToItsLeader) {
  start_cluster();
  put_rows(30);
  for (const size_t index : {0, 1, 3, 4}) set_link_blocked(index, true);
  expect_admin_success({.operation = AdminOperation::Split, .split_key = "km"});
  expect_admin_success({.operation = AdminOperation::ChangeReplicas,
                        .nodes = {get_node_id(1), get_node_id(2), get_node_id(3)}},
                       "km");
  expect_admin_success({.operation = AdminOperation::TransferLeader, .nodes = {get_node_id(3)}},
                       "km");
  put_rows(30);
  simulation_.run_for(5s + GetParam() * 1ms);
  set_link_blocked(3, false);
  simulation_.run_for(1s);
  simulation_.get_network().heal_partitions();
  simulation_.run_for(10s);
  expect_admin_success({.operation = AdminOperation::CompareReplicas});
  expect_admin_success({.operation = AdminOperation::CompareReplicas}, "km");
  EXPECT_EQ(superseded_payloads_.size(), 0U);
}

INSTANTIATE_TEST_SUITE_P(Milliseconds, MissedSplitTest, testing::Range(0, 2000, 250));

}  // namespace
}  // namespace hivegraph::kv
