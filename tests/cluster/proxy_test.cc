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

}  // namespace
}  // namespace hivegraph::cluster
