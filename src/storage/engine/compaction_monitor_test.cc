#include "storage/engine/compaction_monitor.h"

#include <gtest/gtest.h>

namespace hivegraph::storage {
namespace {

TEST(CompactionMonitorTest, SuppressesFullDiskButNotCorruption) {
  CompactionMonitor monitor(/*trigger_run_count=*/16, /*schedulers=*/{});
  rocksdb::Status error = rocksdb::Status::NoSpace();
  monitor.OnBackgroundError(rocksdb::BackgroundErrorReason::kCompaction, &error);
  EXPECT_TRUE(error.ok());
  EXPECT_EQ(monitor.wait_for_capacity(), absl::OkStatus());

  error = rocksdb::Status::Corruption();
  monitor.OnBackgroundError(rocksdb::BackgroundErrorReason::kCompaction, &error);
  EXPECT_TRUE(absl::IsInternal(monitor.wait_for_capacity()));
}

}  // namespace
}  // namespace hivegraph::storage
