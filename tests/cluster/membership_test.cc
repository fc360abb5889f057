#include <gtest/gtest-spi.h>

#include "cluster/cluster_fixture.h"
#include "cluster/metadata.h"
#include "cluster/record_file.h"

namespace hivegraph::cluster {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class MembershipTest : public ClusterFixture {
 protected:
  void create_cluster_with_wiped_seed() {
    options_.join_addresses = {"node0:1"};
    create_cluster(3);
    put_all_keys("value");
    crash_node(0);
    nodes_[0].machine.disk.wipe_files();
  }

  void expect_one_cluster() {
    ASSERT_TRUE(simulation_.run_until([&] {
      return std::ranges::all_of(nodes_,
                                 [](const TestNode& node) { return node.node->is_serving(); });
    }));
    for (const TestNode& node : nodes_) {
      EXPECT_EQ(node.node->get_view(0).cluster_id, nodes_[0].node->get_view(0).cluster_id);
    }
    EXPECT_TRUE(wait_until_healthy(20s));
  }

  std::vector<ShardId> list_dependent_shards(size_t index) {
    return administer<absl::StatusOr<std::vector<ShardId>>>(
               0, &Administration::list_dependent_shards, get_address(index))
        .value();
  }
};

TEST_F(MembershipTest, InitializationNamesTheDomainsFoundUntilThereAreEnough) {
  nodes_per_domain_ = 2;
  add_nodes(4);
  const absl::Status status = initialize_cluster(0);
  EXPECT_TRUE(absl::IsUnavailable(status));
  EXPECT_THAT(status.ToString(), HasSubstr("domain0, domain1"));

  add_nodes(1);
  ASSERT_EQ(initialize_cluster(3), absl::OkStatus());
  EXPECT_EQ(get_status().nodes.size(), 5);
  EXPECT_TRUE(absl::IsAlreadyExists(initialize_cluster(1)));
}

TEST_F(MembershipTest, ResumesWhenEveryNodeHasANewPeerAddress) {
  constexpr size_t node_count = 6;
  create_cluster(node_count);
  put_all_keys("old");
  std::vector<std::string> addresses;
  for (size_t index = 0; index < node_count; ++index) {
    crash_node(index);
    addresses.push_back(nodes_[index].machine.host + ":9");
  }
  for (size_t index = 0; index < node_count; ++index) {
    NodeOptions& options = nodes_[index].options;
    options.peer_listen_address = options.peer_address = addresses[index];
    options.join_addresses = addresses;
    start_node(index);
    simulation_.run_for(2s);
  }
  ASSERT_TRUE(wait_until_healthy(20s));
  expect_all_keys("old", node_count - 1);
  const auto has_new_addresses = [&](const ClusterStatus& status) {
    return std::ranges::equal(status.nodes, addresses, {},
                              [](const NodeStatus& node) { return node.record.peer_address; });
  };
  EXPECT_TRUE(wait_for_status(has_new_addresses, 10s));
}

TEST_F(MembershipTest, ConcurrentInitializationsCreateOneCluster) {
  add_nodes(6);
  std::function<void(size_t)> start_initialization = [&](size_t index) {
    nodes_[index].node->get_administration(0).initialize_cluster(
        3, [&, index](const absl::Status& status) {
          if (absl::IsUnavailable(status)) start_initialization(index);
        });
  };
  for (size_t index = 0; index < nodes_.size(); ++index) start_initialization(index);
  expect_one_cluster();
}

TEST_F(MembershipTest, InitializationCompletesTheClusterOfAnInterruptedRun) {
  add_nodes(5);
  nodes_[0].node->get_administration(0).initialize_cluster(3, [](const absl::Status&) {});
  for (size_t index = 1; index < nodes_.size(); ++index) {
    simulation_.get_network().set_link_delay("node0", nodes_[index].machine.host, {100ms, 100ms});
  }
  ASSERT_TRUE(simulation_.run_until([&] { return nodes_[0].node->get_view(0).cluster_id != 0; }));
  for (size_t index = 0; index < nodes_.size(); ++index) crash_node(index);
  for (size_t index = 1; index < nodes_.size(); ++index) start_node(index);

  ASSERT_EQ(initialize_cluster(1), absl::OkStatus());
  start_node(0);
  expect_one_cluster();
}

// An expected failure: up to the wait, this is also the start of a new cluster at that address.
TEST_F(MembershipTest, KnownIssueWipedNodeDoesNotRejoinWhenItIsTheOnlyJoinAddress) {
  create_cluster_with_wiped_seed();
  start_node(0);
  const bool has_rejoined =
      simulation_.run_until([&] { return nodes_[0].node->is_serving(); }, 60s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_rejoined), "has_rejoined");
  expect_all_keys("value", 1);
}

TEST_F(MembershipTest, WipedSeedNodeRejoinsOnceItListsAMember) {
  create_cluster_with_wiped_seed();
  nodes_[0].options.join_addresses.emplace_back("node1:1");
  start_node(0);

  expect_one_cluster();
  EXPECT_TRUE(absl::IsAlreadyExists(initialize_cluster(0)));
  expect_all_keys("value");
}

TEST_F(MembershipTest, NodeWithARetiredStoreRejoinsWhenItIsTheOnlyJoinAddress) {
  options_.join_addresses = {"node0:1"};
  create_cluster(3);
  put_all_keys("value");
  crash_node(0);
  ASSERT_EQ(nodes_[0].machine.disk.remove_path("/data/store/slices"), absl::OkStatus());
  start_node(0);

  expect_one_cluster();
  EXPECT_TRUE(absl::IsAlreadyExists(initialize_cluster(0)));
  expect_all_keys("value");
}

TEST_F(MembershipTest, NameIsVisibleOnAnotherNodeAfterARefresh) {
  create_cluster(3);
  for (const std::string name : {"second", "second", "third"}) {
    ASSERT_EQ(administer<absl::Status>(1, &Administration::create_name, name), absl::OkStatus());
  }
  ASSERT_EQ(administer<absl::Status>(2, &Administration::refresh_view), absl::OkStatus());
  EXPECT_THAT(nodes_[2].node->get_view(1).names, ElementsAre("first", "second", "third"));
}

TEST_F(MembershipTest, UpdateSpreadsWhenItsWriterNeverHearsTheReply) {
  create_cluster(5);
  ASSERT_EQ(administer<absl::Status>(4, &Administration::refresh_view), absl::OkStatus());
  for (const size_t index : {0, 1, 2, 3}) {
    simulation_.get_network().set_link_blocked(nodes_[index].machine.host, "node4", true);
  }
  EXPECT_TRUE(absl::IsUnknown(administer<absl::Status>(4, &Administration::create_name, "second")));
  EXPECT_THAT(nodes_[3].node->get_view(0).names, ElementsAre("first", "second"));
}

TEST_F(MembershipTest, ShardsDependOnANodeOnlyWhileAnotherIsDown) {
  create_cluster(3);
  EXPECT_THAT(list_dependent_shards(1), IsEmpty());

  nodes_[2].node->shut_down();
  ASSERT_TRUE(simulation_.run_until([&] { return !nodes_[2].node; }, 3s));
  const ClusterStatus status = get_status();
  EXPECT_FALSE(status.nodes[2].is_live);
  EXPECT_EQ(status.unavailable_shard_count, 0);
  EXPECT_EQ(status.under_replicated_shard_count, status.shards.size());
  EXPECT_EQ(list_dependent_shards(1).size(), status.shards.size());
}

TEST_F(MembershipTest, RepeatedCreationOfANameDoesNotSendTheOtherNames) {
  create_cluster(3);
  const auto create_name = [this](int index) {
    ASSERT_EQ(
        administer<absl::Status>(0, &Administration::create_name, fmt::format("{:064}", index)),
        absl::OkStatus());
  };
  for (int index = 0; index < 200; ++index) create_name(index);
  simulation_.run_for(3s);
  const uint64_t sent_bytes = nodes_[0].node->get_transport_statistics().sent_size_bytes;
  create_name(0);
  EXPECT_LT(nodes_[0].node->get_transport_statistics().sent_size_bytes - sent_bytes, 200 * 64);
}

TEST_F(MembershipTest, RepeatedDecommissionOfARemovedNodeSucceeds) {
  create_cluster(4);
  decommission_node(3);
  EXPECT_EQ(
      administer<absl::StatusOr<uint64_t>>(0, &Administration::decommission_node, get_address(3)),
      absl::StatusOr<uint64_t>(0));
}

TEST_F(MembershipTest, RefusesToDecommissionBelowTheReplicationFactor) {
  create_cluster(3);
  const auto result =
      administer<absl::StatusOr<uint64_t>>(0, &Administration::decommission_node, get_address(1));
  EXPECT_THAT(result.status().ToString(), HasSubstr("2 failure domains would remain"));
}

TEST_F(MembershipTest, ShardsFailOverAndNodesRestartWithoutTheMetadataShard) {
  create_cluster(7);
  put_all_keys("value");
  ASSERT_THAT(list_voter_indexes(find_shard("m")), ElementsAre(0, 1, 2));
  const std::string key = "\x40x";
  ASSERT_THAT(list_voter_indexes(find_shard("k" + key)), ElementsAre(3, 4, 5));

  for (const size_t index : {0, 1, 3, 6}) crash_node(index);
  start_node(6);
  ASSERT_TRUE(simulation_.run_until([&] { return nodes_[6].node->is_serving(); }, 4s));
  EXPECT_EQ(get_value(6, key).value_or("error"), "value");
  EXPECT_EQ(put_value(6, key, "new"), absl::OkStatus());
  EXPECT_FALSE(get_status(6).shards.back().is_available);
}

TEST_F(MembershipTest, DirectoryOfSeveralPagesSurvivesRestartAndMoves) {
  options_.is_balancing_enabled = false;
  options_.store.checkpoint_interval = 1s;
  create_cluster(3);
  const ShardId shard = find_shard("k\x01").id;
  for (int number = 1600; number > 1000; --number) {
    ASSERT_EQ(administer<absl::Status>(0, &Administration::split_shard, shard,
                                       fmt::format("k\x01{}", number)),
              absl::OkStatus());
  }
  simulation_.run_for(3s);
  const size_t shard_count = get_status().shards.size();
  for (size_t index = 0; index < 3; ++index) crash_node(index);
  for (size_t index = 0; index < 3; ++index) start_node(index);
  add_nodes(1);
  ASSERT_TRUE(simulation_.run_until([&] { return nodes_[3].node->is_serving(); }, 20s));
  ASSERT_EQ(administer<absl::Status>(3, &Administration::move_replica, find_shard("m").id,
                                     get_address(0), get_address(3)),
            absl::OkStatus());
  simulation_.run_for(3s);

  // The node rebuilds this file from its replica's state.
  crash_node(3);
  simulation::SimulatedDisk& disk = nodes_[3].machine.disk;
  ASSERT_EQ(disk.remove_path("/data/store/metadata"), absl::OkStatus());
  start_node(3);
  const auto page = read_record_file<ChangePage>(disk, "/data/store/metadata").value();
  Metadata metadata;
  for (const SharedChange& change : page.changes) metadata.apply_change(change);
  EXPECT_EQ(metadata.get_routes().list_routes().size(), shard_count);
  EXPECT_TRUE(metadata.list_all_voters().contains(nodes_[3].node->get_id()));
}

TEST_F(MembershipTest, RecoveryRebuildsShardsFromTheSurvivingNode) {
  create_cluster(3);
  put_all_keys("value");
  simulation_.run_for(1s);
  for (const size_t index : {1, 2}) {
    crash_node(index);
    nodes_[index].machine.disk.wipe_files();
    start_node(index);
  }
  simulation_.run_for(10s);
  const ClusterStatus status = get_status();
  ASSERT_EQ(status.unavailable_shard_count, status.shards.size());

  const auto shards = administer<absl::StatusOr<std::vector<kv::ShardDescriptor>>>(
      0, &Administration::recover_shards, list_node_names());
  ASSERT_EQ(shards.status(), absl::OkStatus());
  EXPECT_EQ(shards->size(), status.shards.size());
  expect_one_cluster();
  expect_all_keys("value", 2);
}

}  // namespace
}  // namespace hivegraph::cluster
