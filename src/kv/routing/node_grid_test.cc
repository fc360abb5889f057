#include "kv/routing/node_grid.h"

#include <gtest/gtest.h>

#include <cmath>
#include <map>

namespace hivegraph::kv {
namespace {

TEST(NodeGridTest, ReachesEveryNodeInTwoHopsThroughFewPeers) {
  std::vector<NodeId> nodes;
  while (nodes.size() < 70) {
    nodes.push_back(NodeId{nodes.size() + 1});
    std::map<NodeId, NodeGrid> grids;
    for (const NodeId node : nodes) grids.try_emplace(node, nodes, node);
    for (const auto& [node, grid] : grids) {
      size_t peer_count = 0;
      for (const NodeId destination : nodes) {
        const NodeGrid::Proxies* proxies = grid.find_proxies(destination);
        peer_count += proxies == nullptr;
        if (proxies == nullptr) continue;
        for (const NodeId proxy : *proxies) {
          EXPECT_EQ(grid.find_proxies(proxy), nullptr);
          EXPECT_EQ(grids.at(proxy).find_proxies(destination), nullptr);
        }
      }
      EXPECT_LE(peer_count, 2 * std::sqrt(nodes.size()) + 1);
    }
  }
}

TEST(NodeGridTest, NodeOutsideTheGridUsesNoProxy) {
  const std::vector nodes = {NodeId{1}, NodeId{2}, NodeId{3}, NodeId{4}};
  for (const NodeId node : nodes) EXPECT_EQ(NodeGrid(nodes, NodeId{9}).find_proxies(node), nullptr);
}

}  // namespace
}  // namespace hivegraph::kv
