#include "storage/engine/point_lookup.h"

#include <gmock/gmock.h>

#include <deque>

#include "runtime/temporary_directory.h"
#include "storage/engine/patch_operator.h"
#include "storage/engine/table_catalog.h"
#include "storage/engine/table_factory.h"
#include "storage/patch.h"

namespace hivegraph::storage {
namespace {

constexpr size_t key_count = 200;

std::string make_key(size_t index) { return fmt::format("k{:05}", index); }

// Builds one table in which snapshots have kept all versions of each key.
class PointLookupTest : public testing::Test {
 protected:
  void SetUp() override {
    rocksdb::Options options;
    options.create_if_missing = true;
    options.compression = rocksdb::kNoCompression;
    options.table_factory = create_table_factory(64 * mebibyte, error_latch_);
    options.merge_operator = create_patch_operator(registry_);
    rocksdb::DB* handle = nullptr;
    ASSERT_TRUE(rocksdb::DB::Open(options, directory_.get_path("database"), &handle).ok());
    database_.reset(handle);
    std::deque<rocksdb::ManagedSnapshot> snapshots;
    for (const char letter : {'a', 'b', 'c'}) {
      for (size_t index = 0; index < key_count; ++index) {
        const std::string inserted(200 + index, letter);
        expected_values_[index].insert(0, inserted);
        ByteBuffer patch;
        append_splice(Splice(0, 0, inserted), patch);
        ASSERT_TRUE((letter == 'a' ? handle->Put({}, make_key(index), inserted)
                                   : handle->Merge({}, make_key(index), patch.view()))
                        .ok());
      }
      snapshots.emplace_back(handle);
    }
    ASSERT_TRUE(
        handle->DeleteRange({}, handle->DefaultColumnFamily(), make_key(50), make_key(60)).ok());
    std::fill(&expected_values_[50], &expected_values_[60], "");
    ASSERT_TRUE(handle->Put({}, make_key(55), expected_values_[55] = "new").ok());
    ASSERT_TRUE(handle->Flush({}).ok());
  }

  void expect_all_values(size_t max_memory_bytes, size_t max_open_file_count) {
    TableCatalog catalog(max_memory_bytes, max_open_file_count);
    catalog.update_tables(*database_);
    ASSERT_TRUE(catalog.get_tables()->get_tables().at(0).metadata->index_layout.has_tags);
    for (size_t index = 0; index < key_count; ++index) {
      const std::string key = make_key(index);
      PointLookup lookup(catalog.get_tables(), key);
      ASSERT_EQ(lookup.read_value(), expected_values_[index]) << key;
    }
  }

  const TemporaryDirectory directory_;
  ErrorLatch error_latch_;
  DamageRegistry registry_;
  std::unique_ptr<rocksdb::DB> database_;
  std::array<std::string, key_count> expected_values_;
};

TEST_F(PointLookupTest, CombinesVersionsAcrossBlocks) { expect_all_values(mebibyte, 1); }

TEST_F(PointLookupTest, ReadsTableWithoutMemoryOrDescriptor) { expect_all_values(0, 0); }

}  // namespace
}  // namespace hivegraph::storage
