#include "storage/engine/compaction_runner.h"

#include <gtest/gtest.h>
#include <rocksdb/listener.h>

namespace hivegraph::storage {
namespace {

rocksdb::Status filter_compaction_error(rocksdb::Status error) {
  rocksdb::Options options;
  configure_compactions(options);
  for (const auto& listener : options.listeners) {
    listener->OnBackgroundError(rocksdb::BackgroundErrorReason::kCompaction, &error);
  }
  return error;
}

TEST(CompactionRunnerTest, SuppressesFullDiskButNotCorruption) {
  EXPECT_TRUE(filter_compaction_error(rocksdb::Status::NoSpace()).ok());
  EXPECT_TRUE(filter_compaction_error(rocksdb::Status::Corruption()).IsCorruption());
}

}  // namespace
}  // namespace hivegraph::storage
