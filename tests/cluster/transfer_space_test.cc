// Replicas that are sent to a node with little free disk space.
#include "base/containers.h"
#include "cluster/cluster_fixture.h"
#include "cluster/shard_operations.h"
#include "kv/disk_reserve.h"

namespace hivegraph::cluster {
namespace {

using testing::HasSubstr;

class TransferSpaceTest : public ClusterFixture {
 protected:
  void SetUp() override {
    options_.is_balancing_enabled = false;
    options_.dead_node_timeout = 1s;
    options_.store.snapshot_bytes_per_second = mebibyte;
    create_cluster(3);
    add_nodes(1);
    ASSERT_TRUE(wait_until_stable(30s));
  }

  // Stores 1.5 MiB.
  void fill_prefix(char prefix) {
    for (int index = 0; index < 96; ++index) {
      ASSERT_EQ(put_value(0, prefix + std::to_string(index), std::string(16 * kibibyte, 'x')),
                absl::OkStatus());
    }
  }

  uint64_t get_reserve_bytes() const {
    return kv::compute_disk_reserve_bytes(options_.store, 0,
                                          simulation::SimulatedDisk::capacity_bytes);
  }

  void set_free_bytes(size_t index, uint64_t free_bytes) {
    nodes_[index].machine.disk.set_free_bytes(free_bytes);
    simulation_.run_for(2s);
  }

  absl::Status move_first_shard() {
    return administer<absl::Status>(0, &Administration::move_replica, find_shard("k").id,
                                    get_address(2), get_address(3));
  }
};

// The simulated free space is constant, so all replicas arrive in the end.
TEST_F(TransferSpaceTest, ConcurrentRepairsTogetherFitInTheHeadroom) {
  for (const char prefix : {'\x01', '\x41', '\x81', '\xc1'}) fill_prefix(prefix);
  set_free_bytes(3, get_reserve_bytes() + (3 * mebibyte));
  crash_node(2);
  const NodeId target = nodes_[3].node->get_id();
  uint64_t max_incoming_bytes = 0;
  const auto is_repaired = [&](const ClusterStatus& status) {
    uint64_t incoming_bytes = 0;
    for (const ShardReport& report : status.shards) {
      const kv::ShardDescriptor& shard = report.status.route.descriptor;
      if (shard.configuration.find_member(target) && !contains(list_voters(shard), target)) {
        incoming_bytes += report.status.size_bytes;
      }
    }
    max_incoming_bytes = std::max(max_incoming_bytes, incoming_bytes);
    return status.under_replicated_shard_count == 0;
  };
  ASSERT_TRUE(wait_for_status(is_repaired, 120s));
  EXPECT_GT(max_incoming_bytes, mebibyte);
  EXPECT_LT(max_incoming_bytes, 3 * mebibyte);
}

TEST_F(TransferSpaceTest, ManualMoveMustFitInTheHeadroom) {
  fill_prefix('\x01');
  set_free_bytes(3, get_reserve_bytes() + mebibyte);
  EXPECT_THAT(move_first_shard().ToString(), HasSubstr("disk space"));
}

TEST_F(TransferSpaceTest, RefusedMoveKeepsTheReservationOfARunningOne) {
  for (const char prefix : {'\x01', '\x81'}) fill_prefix(prefix);
  set_free_bytes(3, (2 * get_reserve_bytes()) + (5 * mebibyte / 2));
  std::optional<absl::Status> first_status;
  nodes_[0].node->get_administration(0).move_replica(
      find_shard("k").id, get_address(2), get_address(3),
      [&](const absl::Status& status) { first_status = status; });
  simulation_.run_for(50ms);
  EXPECT_FALSE(move_first_shard().ok());
  EXPECT_THAT(administer<absl::Status>(0, &Administration::move_replica, find_shard("k\x81").id,
                                       get_address(2), get_address(3))
                  .ToString(),
              HasSubstr("disk space"));
  ASSERT_TRUE(simulation_.run_until([&] { return first_status.has_value(); }, 30s));
  EXPECT_EQ(first_status, absl::OkStatus());
}

TEST_F(TransferSpaceTest, ReservationBypassesABrokenLinkToTheTarget) {
  fill_prefix('\x01');
  ASSERT_EQ(administer<absl::Status>(0, &Administration::move_replica, find_shard("k").id,
                                     get_address(0), get_address(3)),
            absl::OkStatus());
  add_nodes(1);
  ASSERT_TRUE(wait_until_stable(30s));
  simulation_.get_network().set_link_blocked("node0", "node4", true);
  simulation_.get_network().set_link_blocked("node4", "node0", true);
  const auto move_replica = [this] {
    return administer<absl::Status>(0, &Administration::move_replica, find_shard("k").id,
                                    get_address(3), get_address(4));
  };
  set_free_bytes(4, get_reserve_bytes() + mebibyte);
  EXPECT_THAT(move_replica().ToString(), HasSubstr("disk space"));
  set_free_bytes(4, simulation::SimulatedDisk::capacity_bytes);
  EXPECT_EQ(move_replica(), absl::OkStatus());
}

TEST_F(TransferSpaceTest, MergeMovesNoReplicaToANodeWithoutHeadroom) {
  ASSERT_EQ(administer<absl::Status>(0, &Administration::split_shard, find_shard("k").id, "k\x10"),
            absl::OkStatus());
  fill_prefix('\x11');
  ASSERT_EQ(move_first_shard(), absl::OkStatus());
  set_free_bytes(3, get_reserve_bytes() * 7 / 4);
  EXPECT_THAT(
      administer<absl::Status>(0, &Administration::merge_shard, find_shard("k").id).ToString(),
      HasSubstr("disk space"));
  EXPECT_THAT(list_voter_indexes(find_shard("k\x11")), testing::ElementsAre(0, 1, 2));
}

TEST_F(TransferSpaceTest, SnapshotStopsWhileHalfOfTheReserveIsUsed) {
  fill_prefix('\x01');
  nodes_[0].node->get_administration(0).move_replica(find_shard("k").id, get_address(2),
                                                     get_address(3), [](const absl::Status&) {});
  simulation_.run_for(500ms);
  const auto has_replica = [this] {
    return !nodes_[3].node->get_store(0).list_replicas().empty() ||
           !nodes_[3].node->get_store(1).list_replicas().empty();
  };
  nodes_[3].machine.disk.set_free_bytes(get_reserve_bytes() / 4);
  EXPECT_FALSE(simulation_.run_until(has_replica, 20s));
  nodes_[3].machine.disk.set_free_bytes(simulation::SimulatedDisk::capacity_bytes);
  EXPECT_TRUE(simulation_.run_until(has_replica, 20s));
}

TEST_F(TransferSpaceTest, FullNodeTakesASnapshotThatFreesSpace) {
  decommission_node(3);  // It would take the full node's replicas.
  fill_prefix('\x01');
  ASSERT_TRUE(wait_until_healthy(10s));
  nodes_[2].machine.disk.set_free_bytes(get_reserve_bytes() / 4);
  damage_rows(2, find_shard("k").range);
  simulation_.run_for(10s);
  ASSERT_EQ(get_status().under_replicated_shard_count, 1);
  for (int index = 0; index < 48; ++index) {
    const std::string key = '\x01' + std::to_string(index);
    const auto result = await_result<absl::StatusOr<bool>>([&](auto on_done) {
      nodes_[0].service->write_value({.operation = kv::KeyValueOperation::Delete, .key = key},
                                     nodes_[0].runtime->get_reactor(0).get_time() + 5s, on_done);
    });
    ASSERT_EQ(result.status(), absl::OkStatus());
  }
  EXPECT_TRUE(wait_until_healthy(30s));
}

}  // namespace
}  // namespace hivegraph::cluster
