#include "base/inlined_queue.h"

#include <gtest/gtest.h>

#include <deque>

#include "base/mix_bits.h"

namespace hivegraph {
namespace {

TEST(InlinedQueueTest, MatchesDequeAndReleasesElementsWhileGrowingAndShrinking) {
  InlinedQueue<std::shared_ptr<uint64_t>, 2> actual;
  std::deque<std::shared_ptr<uint64_t>> expected;
  for (uint64_t step = 0; step < 4000; ++step) {
    const uint64_t choice = mix_bits(step) % 10;
    const bool is_growing = step % 400 < 150;
    if (expected.empty() || choice < (is_growing ? 7 : 3)) {
      actual.push_back(expected.emplace_back(std::make_shared<uint64_t>(step)));
    } else if (choice == 9) {
      actual.pop_back();
      ASSERT_EQ(expected.back().use_count(), 1);
      expected.pop_back();
    } else {
      actual.pop_front();
      ASSERT_EQ(expected.front().use_count(), 1);
      expected.pop_front();
    }
    ASSERT_EQ(actual.size(), expected.size());
    for (size_t index = 0; index < expected.size(); ++index)
      ASSERT_EQ(actual[index], expected[index]);
  }
}

}  // namespace
}  // namespace hivegraph
