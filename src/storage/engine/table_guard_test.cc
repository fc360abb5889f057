#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>

#include "runtime/temporary_directory.h"
#include "storage/rocksdb_engine.h"

namespace hivegraph::storage {
namespace {

absl::Status write_value(Engine& engine, std::string_view key) {
  const auto batch = engine.create_batch();
  RETURN_IF_ERROR(batch->put(key, std::string(200, 'v')));
  return batch->commit();
}

// RocksDB holds its mutex while it searches the tables for keys that a new table overlaps.
TEST(TableGuardTest, RecordsDamageThatAnIngestionFinds) {
  const TemporaryDirectory directory;
  const RocksDbOptions options{.directory = directory.get_path("engine")};
  ASSERT_EQ(write_value(*open_rocksdb_engine(options).value(), "key"), absl::OkStatus());
  for (const auto& entry : std::filesystem::directory_iterator(options.directory)) {
    if (entry.path().extension() != ".sst") continue;
    ASSERT_TRUE(std::fstream(entry.path()).seekp(50).put('x').flush());
  }
  const auto engine = open_rocksdb_engine(options).value();
  ASSERT_TRUE(engine->get_damaged_ranges().empty());

  EXPECT_EQ(write_value(*engine, "key"), absl::OkStatus());
  EXPECT_EQ(engine->get_damaged_ranges().size(), 1);
}

}  // namespace
}  // namespace hivegraph::storage
