#include "rpc/link_assignment.h"

#include <gmock/gmock.h>

#include <array>
#include <deque>

namespace hivegraph::rpc {
namespace {

TEST(LinkAssignmentTest, BothNodesSelectSameReactorAndLinksAreSpreadEvenly) {
  constexpr size_t node_count = 24;
  constexpr size_t reactor_count = 8;
  constexpr NodeId removed_node{99};
  const auto get_node = [](size_t index) { return NodeId{index + 1}; };
  std::deque<LinkAssignment> assignments;
  for (size_t index = 0; index < node_count; ++index) {
    LinkAssignment& assignment = assignments.emplace_back(get_node(index));
    if (index % 2 == 0) assignment.add_node(removed_node);
    for (size_t offset = 0; offset < node_count; ++offset) {
      assignment.add_node(get_node((index + offset) % node_count));
    }
    assignment.remove_node(removed_node);
    ASSERT_EQ(assignment.get_peer_count(), node_count - 1);
  }

  for (size_t index = 0; index < node_count; ++index) {
    std::array<int, reactor_count> link_counts{};
    for (size_t peer = 0; peer < node_count; ++peer) {
      if (peer == index) continue;
      const size_t selected =
          assignments[index].select_reactor_index(get_node(peer), reactor_count);
      EXPECT_EQ(assignments[peer].select_reactor_index(get_node(index), reactor_count), selected);
      ++link_counts[selected];
    }
    EXPECT_THAT(link_counts, testing::Each(testing::AnyOf(2, 3)));
  }
}

}  // namespace
}  // namespace hivegraph::rpc
