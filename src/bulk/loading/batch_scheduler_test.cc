#include "bulk/loading/batch_scheduler.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <atomic>
#include <set>
#include <thread>

namespace hivegraph::bulk {
namespace {

TEST(BatchSchedulerTest, AdvancesAllStreamsTogetherInAnOrderThatDependsOnTheSeed) {
  std::set<std::vector<size_t>> orders;
  for (const uint64_t seed : {1, 2}) {
    BatchScheduler scheduler({.batch_count = 100, .stream_count = 10, .random_seed = seed});
    scheduler.set_router([](size_t, size_t) { return "node"; });
    std::vector<size_t> order;
    while (const auto assignment = scheduler.take_batch()) {
      EXPECT_EQ(assignment->batch_index % 10, order.size() / 10);
      order.push_back(assignment->batch_index);
      scheduler.complete_batch(*assignment);
    }
    EXPECT_EQ(std::set(order.begin(), order.end()).size(), 100);
    orders.insert(order);
  }
  EXPECT_EQ(orders.size(), 2);
}

TEST(BatchSchedulerTest, SendsTheBatchesOfOtherNodesWhileOneStalls) {
  BatchScheduler scheduler({.batch_count = 1000, .stream_count = 20, .max_batches_per_node = 2});
  scheduler.set_router([](size_t index, size_t) { return index < 500 ? "stalled" : "healthy"; });
  std::vector<BatchScheduler::Assignment> stalled_batches;
  for (size_t healthy_count = 0; healthy_count < 500;) {
    const BatchScheduler::Assignment assignment = scheduler.take_batch().value();
    if (assignment.address == "stalled") {
      stalled_batches.push_back(assignment);
    } else {
      scheduler.complete_batch(assignment);
      ++healthy_count;
    }
  }
  EXPECT_EQ(stalled_batches.size(), 2);
  // The other streams of that node follow its leaders.
  scheduler.set_router([](size_t, size_t) { return "successor"; });
  EXPECT_EQ(scheduler.take_batch().value().address, "successor");
}

TEST(BatchSchedulerTest, GivesEachBatchToOneOfManyThreads) {
  std::vector<std::atomic<int>> counts(5000);
  BatchScheduler scheduler({.batch_count = counts.size(), .stream_count = 7});
  scheduler.set_router([](size_t index, size_t) { return std::to_string(index % 3); });
  {
    std::vector<std::jthread> threads(8);
    for (std::jthread& thread : threads) {
      thread = std::jthread([&] {
        while (const auto assignment = scheduler.take_batch()) {
          ++counts[assignment->batch_index];
          scheduler.complete_batch(*assignment);
        }
      });
    }
  }
  EXPECT_TRUE(std::ranges::all_of(counts, [](const auto& count) { return count == 1; }));
}

}  // namespace
}  // namespace hivegraph::bulk
