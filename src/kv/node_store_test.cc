// Admission and evaluation of requests.
#include "base/codec.h"
#include "kv/testing/node_store_fixture.h"

namespace hivegraph::kv {
namespace {

TEST_F(NodeStoreTest, RefusesInteractiveWritesOnlyForInteractiveBacklogAndNearTheirDeadline) {
  options_.raft_log_size_bytes = 4 * mebibyte;  // The queue limit is 256 KiB.
  start_cluster();
  put_rows(1);
  const std::string value(32 * kibibyte, 'v');
  uint64_t nonce = 0;
  const auto write_behind_backlog = [&](Priority priority, Duration timeout) {
    return wait_for_result<bool>([&](TestNode& client, MonotonicTime deadline, auto on_done) {
      const ClusterTime expiry = client.transport->get_endpoint(0).get_cluster_time() + 5s;
      for (int count = 0; count < 12; ++count) {
        client.get_store().get_router().send_request(
            "ka", encode(KeyValueRequest{expiry, ++nonce, {.key = "ka", .value = value}}),
            {RequestKind::Write, priority, deadline}, [](const auto&) {});
      }
      client.service->write_value({.key = "b", .value = "1"},
                                  client.runtime.get_reactor(0).get_time() + timeout, on_done);
    });
  };
  EXPECT_EQ(write_behind_backlog(Priority::Critical, 400ms).status(), absl::OkStatus());
  EXPECT_TRUE(
      absl::IsResourceExhausted(write_behind_backlog(Priority::Interactive, 400ms).status()));
  EXPECT_EQ(write_behind_backlog(Priority::Interactive, 5s).status(), absl::OkStatus());
}

TEST_F(NodeStoreTest, FailsReadsWhoseResultExceedsTheirCredit) {
  start_cluster();
  ASSERT_TRUE(write_value({.key = "key", .value = std::string(1000, 'v')}).ok());
  const auto read_with_credit = [&](bool is_scan, size_t credit_bytes) {
    return wait_for_result<bool>([&](TestNode& client, MonotonicTime deadline, auto on_done) {
      auto report_result = [on_done](const auto& result) {
        on_done(result.ok() ? absl::StatusOr<bool>(true) : result.status());
      };
      if (is_scan)
        return client.service->scan_range("", "", 5, deadline, report_result, credit_bytes);
      client.service->get_value("key", deadline, report_result, credit_bytes);
    });
  };
  for (const bool is_scan : {false, true}) {
    EXPECT_EQ(read_with_credit(is_scan, 999).status(), create_credit_error());
    EXPECT_EQ(read_with_credit(is_scan, 1100).status(), absl::OkStatus());
  }
}

TEST_F(NodeStoreTest, EvaluatesWriteConditions) {
  using enum KeyValueOperation;
  start_cluster();
  EXPECT_FALSE(write_value({Delete, "key"}).value());
  EXPECT_FALSE(write_value({CompareAndSwap, "key", "new", ""}).value());
  EXPECT_TRUE(write_value({PutIfAbsent, "key", ""}).value());
  EXPECT_FALSE(write_value({PutIfAbsent, "key", "other"}).value());
  EXPECT_TRUE(write_value({CompareAndSwap, "key", "new", ""}).value());
  EXPECT_TRUE(write_value({Delete, "key"}).value());
  expect_all_rows();
}

TEST_F(NodeStoreTest, IdleKeyValueShardsDropExpiredOutcomes) {
  std::vector<StateMachine*> state_machines;
  options_.key_spaces[user_key_prefix] = [&](Shard& shard) {
    std::unique_ptr<StateMachine> state_machine = create_key_value_state_machine(shard);
    state_machines.push_back(state_machine.get());
    return state_machine;
  };
  start_cluster();
  put_rows(500);
  expect_admin_success({.operation = AdminOperation::Split, .split_key = "km"});
  simulation_.run_for(10s);
  ASSERT_EQ(state_machines.size(), 6);
  for (StateMachine* state_machine : state_machines) {
    EXPECT_LE(state_machine->save_state().size(), 2 * kibibyte);
  }
  expect_all_rows();
}

TEST_F(NodeStoreTest, RefusesWritesWithoutMajorityAndRecovers) {
  start_cluster();
  put_rows(5);
  nodes_[1].reset();
  nodes_[2].reset();
  simulation_.run_for(100ms);
  EXPECT_TRUE(absl::IsUnavailable(write_value({.key = "refused"}).status()));
  start_node(2);
  simulation_.run_for(2s);
  put_rows(5);
  expect_all_rows();
}

}  // namespace
}  // namespace hivegraph::kv
