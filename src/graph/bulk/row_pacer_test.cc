#include "graph/bulk/row_pacer.h"

#include <gtest/gtest.h>

namespace hivegraph::graph {
namespace {

constexpr MonotonicTime start_time(1h);
constexpr size_t batch_size_bytes = 250'000;

TEST(RowPacerTest, QueuesConcurrentBatchesUpToItsDelay) {
  RowPacer pacer;
  MonotonicTime end_time = start_time;
  size_t batch_count = 0;
  while (const auto interval = pacer.reserve_interval(batch_size_bytes, 0.125, 0, start_time)) {
    EXPECT_EQ(interval->start_time, end_time);
    end_time += interval->duration;
    ++batch_count;
  }
  // Each takes 120 ms.
  EXPECT_EQ(batch_count, 17);
  EXPECT_TRUE(pacer.reserve_interval(batch_size_bytes, 0.125, 0, end_time).has_value());
}

TEST(RowPacerTest, SlowsWithTheBacklogAndNeverStops) {
  const auto get_duration = [](double backlog) {
    const auto interval = RowPacer().reserve_interval(batch_size_bytes, 0.125, backlog, start_time);
    return interval ? interval->duration : Duration::max();
  };
  EXPECT_EQ(get_duration(0.4), 2 * get_duration(0));
  EXPECT_EQ(get_duration(1), RowPacer::max_delay);
}

}  // namespace
}  // namespace hivegraph::graph
