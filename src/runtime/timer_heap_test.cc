#include "runtime/timer_heap.h"

#include <gtest/gtest.h>

#include <array>
#include <map>
#include <random>

namespace hivegraph {
namespace {

TEST(TimerHeapTest, PopsNodesInTheOrderOfAMultimap) {
  std::array<TimerHeap::Node, 100> nodes;
  TimerHeap heap;
  std::multimap<MonotonicTime, TimerHeap::Node*> expected;
  std::mt19937_64 random(1);  // NOLINT(cert-msc32-c, cert-msc51-cpp)
  for (int step = 0; step < 20'000; ++step) {
    TimerHeap::Node& node = nodes[random() % nodes.size()];
    const size_t erased_count =
        std::erase_if(expected, [&](const auto& entry) { return entry.second == &node; });
    ASSERT_EQ(node.is_in_heap(), erased_count == 1);
    if (node.is_in_heap() && random() % 4 == 0) {
      heap.erase_node(node);
    } else {
      const MonotonicTime deadline(Duration(random() % 30));
      heap.set_deadline(node, deadline);
      expected.emplace(deadline, &node);
    }
    if (expected.empty() || random() % 4 != 0) continue;
    ASSERT_EQ(heap.get_first_deadline(), expected.begin()->first);
    ASSERT_EQ(&heap.pop_node(), expected.extract(expected.begin()).mapped());
  }
}

TEST(TimerHeapTest, NodeCanOutliveTheHeap) {
  TimerHeap::Node node;
  TimerHeap().set_deadline(node, MonotonicTime{});
  EXPECT_FALSE(node.is_in_heap());
}

}  // namespace
}  // namespace hivegraph
