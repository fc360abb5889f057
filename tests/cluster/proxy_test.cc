#include "cluster/cluster_fixture.h"

namespace hivegraph::cluster {
namespace {

using ProxyTest = ClusterFixture;

TEST_F(ProxyTest, EveryNodeServesWhileProxiesAndLeadersAreDown) {
  constexpr size_t node_count = 12;
  options_.max_direct_node_count = 1;
  nodes_per_domain_ = 3;
  create_cluster(node_count);
  put_all_keys("before", node_count - 1);
  for (size_t index = 0; index < nodes_per_domain_; ++index) crash_node(index);
  expect_all_keys("before", node_count - 2);
  put_all_keys("after", node_count - 1);
  for (size_t index = nodes_per_domain_; index < node_count; ++index) {
    expect_all_keys("after", index);
  }
}

// The parameter is `max_direct_node_count`.
class BrokenLinkTest : public ClusterFixture, public testing::WithParamInterface<size_t> {
 protected:
  static constexpr size_t node_count = 9;

  BrokenLinkTest() {
    options_.max_direct_node_count = GetParam();
    nodes_per_domain_ = 3;
    create_cluster(node_count);
    put_all_keys("before");
  }

  void block_link(size_t first_index, size_t second_index) {
    const std::string& first = nodes_[first_index].machine.host;
    const std::string& second = nodes_[second_index].machine.host;
    simulation_.get_network().set_link_blocked(first, second, true);
    simulation_.get_network().set_link_blocked(second, first, true);
  }

  void expect_service_from_nodes(size_t serving_node_count) {
    for (size_t index = 0; index < serving_node_count; ++index) {
      const std::string value = std::to_string(index);
      put_all_keys(value, index);
      expect_all_keys(value, (index + 1) % serving_node_count);
    }
  }
};

TEST_P(BrokenLinkTest, EveryNodeServesWhileOneLinkIsBlocked) {
  for (size_t index = 1; index < node_count; ++index) {
    block_link(0, index);
    expect_service_from_nodes(node_count);
    simulation_.get_network().heal_partitions();
  }
}

TEST_P(BrokenLinkTest, EveryNodeServesWhenThirdNodeCrashesLater) {
  // These nodes are in one failure domain and share no shard, so each shard keeps a majority.
  block_link(0, 1);
  expect_service_from_nodes(node_count);
  for (size_t index = 2; index < node_count; ++index) {
    simulation_.run_for(6s);
    crash_node(index);
    expect_service_from_nodes(2);
    start_node(index);
  }
}

INSTANTIATE_TEST_SUITE_P(DirectAndTwoHops, BrokenLinkTest, testing::Values(64, 1));

}  // namespace
}  // namespace hivegraph::cluster
