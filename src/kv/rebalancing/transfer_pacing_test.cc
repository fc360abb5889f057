// How moves and repairs share a reactor with interactive requests.
#include "kv/testing/node_store_fixture.h"
#include "runtime/core_scheduler.h"

namespace hivegraph::kv {
namespace {

class TransferPacingTest : public NodeStoreTest {
 protected:
  void SetUp() override {
    start_cluster();
    put_rows(10);
  }
  void TearDown() override { request_timer_.reset(); }

  void start_requests(size_t node_index) {
    Reactor& reactor = nodes_[node_index]->runtime.get_reactor(0);
    request_timer_ = reactor.create_timer([this, &reactor] {
      reactor.defer(Phase::Process, [] { ++routed_interactive_request_count; });
      request_timer_->schedule_after(1ms);
    });
    request_timer_->schedule_after(0s);
    simulation_.run_for(100ms);
  }

  void replace_third_voter() {
    expect_admin_success({.operation = AdminOperation::ChangeReplicas,
                          .nodes = {get_node_id(0), get_node_id(1), get_node_id(3)}});
  }

  // Returns the share that the leader's snapshots have beyond that of a class without a backlog.
  double measure_extra_snapshot_share() {
    start_requests(0);
    Reactor& reactor = nodes_[0]->runtime.get_reactor(0);
    const auto get_share = [&](WorkClass work_class) {
      return reactor.get_scheduler().get_cpu_share(work_class, reactor.get_time());
    };
    return get_share(WorkClass::Snapshot) - get_share(WorkClass::Maintenance);
  }

  std::unique_ptr<Timer> request_timer_;
};

TEST_F(TransferPacingTest, MoveHasNoGuaranteedShare) {
  replace_third_voter();
  EXPECT_NEAR(measure_extra_snapshot_share(), 0, 0.005);
}

TEST_F(TransferPacingTest, RepairHasAGuaranteedShare) {
  nodes_[2].reset();
  simulation_.run_for(2s);
  replace_third_voter();
  EXPECT_NEAR(measure_extra_snapshot_share(), 0.04, 0.01);
}

TEST_F(TransferPacingTest, RemovalsBesideRequestsShareACheckpoint) {
  constexpr std::array shard_keys = {"k", "kc", "ke", "kg"};
  for (const char* key : std::span(shard_keys).subspan(1)) {
    expect_admin_success({.operation = AdminOperation::Split, .split_key = key}, key);
  }
  simulation_.run_for(2 * options_.checkpoint_interval);
  start_requests(2);
  const uint64_t initial_count = get_statistics(2).checkpoint_count;
  for (const char* key : shard_keys) {
    expect_admin_success({.operation = AdminOperation::ChangeReplicas,
                          .nodes = {get_node_id(0), get_node_id(1), get_node_id(3)}},
                         key);
  }
  simulation_.run_for(5s);
  EXPECT_EQ(get_statistics(2).replica_count, 0);
  EXPECT_LE(get_statistics(2).checkpoint_count - initial_count, 2);
  expect_all_rows();
}

}  // namespace
}  // namespace hivegraph::kv
