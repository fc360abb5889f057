#include "storage/log/sync_pacer.h"

#include <gtest/gtest.h>

#include <vector>

namespace hivegraph::storage {
namespace {

constexpr Duration sync_cpu_time = 100us;
constexpr Duration sync_duration = 200us;
constexpr int sync_count = 10'000;

// Returns the share of two cores that syncs take, if their batches repeat `record_counts`.
double measure_cpu_share(const std::vector<size_t>& record_counts) {
  SyncPacer pacer(/*core_count=*/2);
  const MonotonicTime start_time(1000s);
  MonotonicTime now = start_time;
  for (int index = 0; index < sync_count; ++index) {
    now += sync_duration;
    pacer.record_cost(sync_cpu_time, 4 * kibibyte);
    now += pacer.record_sync(now, record_counts[index % record_counts.size()]);
  }
  return 0.5 * sync_count * sync_cpu_time / (now - start_time);
}

TEST(SyncPacerTest, LimitsCpuShareOfConcurrentWriters) {
  EXPECT_NEAR(measure_cpu_share({4}), 0.05, 0.002);
}

TEST(SyncPacerTest, LimitsCpuShareWhenMostBatchesHaveOneRecord) {
  EXPECT_NEAR(measure_cpu_share({1, 1, 1, 2}), 0.05, 0.002);
}

TEST(SyncPacerTest, NeverDelaysSequentialWriter) {
  EXPECT_DOUBLE_EQ(measure_cpu_share({1}), 0.5 * sync_cpu_time / sync_duration);
}

}  // namespace
}  // namespace hivegraph::storage
