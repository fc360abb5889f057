#include "storage/engine/compaction_pacer.h"

#include <gtest/gtest.h>

namespace hivegraph::storage {
namespace {

class CompactionPacerTest : public testing::Test {
 protected:
  void commit_each_second(uint64_t size_bytes, int second_count) {
    for (int index = 0; index < second_count; ++index) pacer_.record_commit(size_bytes, now_ += 1s);
  }

  CompactionPacer::Time now_;
  CompactionPacer pacer_{/*trigger_run_count=*/16, now_};
};

TEST_F(CompactionPacerTest, DividesWriteRateAmongCompactions) {
  commit_each_second(CompactionPacer::urgent_bytes_per_second / 2, 600);
  EXPECT_NEAR(pacer_.compute_urgency({}, 1), 0.5, 0.01);
  EXPECT_NEAR(pacer_.compute_urgency({}, 2), 0.25, 0.01);

  pacer_.record_commit(kibibyte, now_ + 300s);
  EXPECT_NEAR(pacer_.compute_urgency({}, 1), 0, 0.01);
}

TEST_F(CompactionPacerTest, IgnoresBurstUnlessItLeavesBacklog) {
  commit_each_second(20 * CompactionPacer::urgent_bytes_per_second, 3);
  EXPECT_LT(pacer_.compute_urgency({.sorted_run_count = 16}, 1), 0.1);
  EXPECT_GE(pacer_.compute_urgency({.sorted_run_count = 40}, 2), 1);
}

}  // namespace
}  // namespace hivegraph::storage
