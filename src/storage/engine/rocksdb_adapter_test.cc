#include "storage/engine/rocksdb_adapter.h"

#include <gtest/gtest.h>
#include <sys/statvfs.h>

namespace hivegraph::storage {
namespace {

TEST(RocksDbAdapterTest, AvailableBytesExcludeReservedBlocks) {
  const std::string directory = testing::TempDir();
  struct statvfs usage{};
  ASSERT_EQ(statvfs(directory.c_str(), &usage), 0);
  const uint64_t reserved_bytes = (usage.f_bfree - usage.f_bavail) * usage.f_frsize;
  if (reserved_bytes < 256 * mebibyte) GTEST_SKIP() << directory << " has too few reserved blocks";
  // The tolerance allows for the writes of other processes.
  EXPECT_NEAR(read_available_bytes(directory), usage.f_bavail * usage.f_frsize,
              reserved_bytes / 2.0);
}

}  // namespace
}  // namespace hivegraph::storage
