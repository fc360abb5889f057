#include "storage/engine/key_filter.h"

#include <gtest/gtest.h>

#include "runtime/temporary_directory.h"

namespace hivegraph::storage {
namespace {

TEST(KeyFilterTest, GrowsWithInsertedKeys) {
  constexpr size_t key_count = 100'000;
  const TemporaryDirectory directory;
  rocksdb::Options options;
  options.create_if_missing = true;
  rocksdb::DB* handle = nullptr;
  ASSERT_TRUE(rocksdb::DB::Open(options, directory.get_path("engine"), &handle).ok());
  const std::unique_ptr<rocksdb::DB> database(handle);
  KeyFilter filter(*database, mebibyte, /*base_size_bytes=*/4 * kibibyte);
  while (filter.is_scanning()) std::this_thread::sleep_for(1ms);

  KeyFilter::Inserter inserter(filter);
  for (size_t index = 0; index < key_count; ++index) inserter.add_key(std::to_string(index));
  inserter.flush_keys();
  size_t false_positive_count = 0;
  for (size_t index = 0; index < key_count; ++index) {
    ASSERT_TRUE(filter.may_contain(std::to_string(index)));
    false_positive_count += filter.may_contain(std::to_string(key_count + index)) ? 1 : 0;
  }
  EXPECT_LT(false_positive_count, key_count / 25);
}

}  // namespace
}  // namespace hivegraph::storage
