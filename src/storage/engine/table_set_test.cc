#include "storage/engine/table_set.h"

#include <gmock/gmock.h>

#include <random>

#include "runtime/temporary_directory.h"
#include "storage/rocksdb_engine.h"

namespace hivegraph::storage {
namespace {

TEST(TableSetTest, YieldsExactlyTheTablesThatSpanKeyInTheirOrder) {
  std::mt19937 random(1);
  const auto make_key = [](size_t index) { return fmt::format("{:03}", index); };
  std::vector<Table> tables(60);
  for (Table& table : tables) {
    const size_t start = 1 + (random() % 100);
    table.smallest_key = make_key(start);
    table.largest_key = make_key(start + (random() % (1 + (random() % 40))));
  }
  const TableSet table_set(tables);
  for (size_t index = 0; index < 150; ++index) {
    const std::string key = make_key(index);
    TableSet::Cursor cursor(table_set, key);
    for (const Table& table : table_set.get_tables()) {
      if (table.smallest_key <= key && key <= table.largest_key) {
        ASSERT_EQ(cursor.find_next_table(), &table) << key;
      }
    }
    ASSERT_EQ(cursor.find_next_table(), nullptr) << key;
  }
}

TEST(TableSetTest, ExcludesAbsentKeyUnderRangeDeletion) {
  const TemporaryDirectory directory;
  const auto engine = open_rocksdb_engine({.directory = directory.get_path("engine")}).value();
  for (int round = 0; round < 2; ++round) {
    const auto batch = engine->create_batch();
    ASSERT_EQ(batch->delete_range({"a", "z"}), absl::OkStatus());
    for (const char* key : {"b", "y"}) ASSERT_EQ(batch->put(key, "value"), absl::OkStatus());
    ASSERT_EQ(batch->commit(), absl::OkStatus());
  }
  EXPECT_FALSE(engine->may_contain("m"));
  EXPECT_TRUE(engine->may_contain("y"));
}

}  // namespace
}  // namespace hivegraph::storage
