// The bounds of what RocksDbEngine holds in memory.
#include "storage/patch.h"
#include "storage/testing/engine_fixture.h"

#include <rocksdb/perf_context.h>

namespace hivegraph::storage {
namespace {

using EngineMemoryTest = RocksDbEngineTest;

TEST_F(EngineMemoryTest, BoundsPatchChainOfOneKey) {
  constexpr size_t batch_count = 120;
  engine_.reset();
  // With this much memory, the patches cause no compaction that includes the oldest table.
  engine_ = open_rocksdb_engine({directory_, 64 * mebibyte, 1h}).value();
  write_rows(0, 1000, 10'000);
  const std::string key = make_key(0);
  std::string expected_value(10'000, 'v');
  for (size_t index = 0; index < batch_count; ++index) {
    ByteBuffer patch;
    while (patch.size() < 48 * kibibyte) append_splice(Splice(index, 1, "p"), patch);
    expected_value[index] = 'p';
    const auto batch = engine_->create_batch();
    ASSERT_EQ(batch->patch(key, patch.view()), absl::OkStatus());
    ASSERT_EQ(batch->commit(), absl::OkStatus());
  }
  rocksdb::get_perf_context()->Reset();
  const auto check_first_row = [&](std::string_view /*key*/, std::string_view value) {
    EXPECT_TRUE(value == expected_value);
    return false;
  };
  ASSERT_EQ(engine_->create_snapshot()->scan({key, key + '\0'}, check_first_row), absl::OkStatus());
  EXPECT_THAT(rocksdb::get_perf_context()->block_read_byte,
              testing::AllOf(testing::Ge(expected_value.size()), testing::Lt(mebibyte)));
}

// The parameter is the number of consecutive keys that share a long prefix.
class LongKeyMemoryTest : public RocksDbEngineTest, public testing::WithParamInterface<size_t> {};

INSTANTIATE_TEST_SUITE_P(GroupSizes, LongKeyMemoryTest, testing::Values(2, 7, 1000));

TEST_P(LongKeyMemoryTest, BoundsIndexesAndFindsAllKeys) {
  constexpr size_t memory_bytes = 512 * kibibyte;
  constexpr size_t rows_per_batch = 20;
  engine_.reset();
  engine_ = open_rocksdb_engine({directory_, memory_bytes, 1h}).value();
  // Each value fills a block, so each key has an index entry.
  const std::string value(50'000, 'v');
  std::vector<std::string> keys;
  while (keys.size() < 20 * rows_per_batch) {
    const auto batch = engine_->create_batch();
    for (size_t index = 0; index < rows_per_batch; ++index) {
      keys.push_back(make_key(keys.size() / GetParam()) + std::string(4000, 'p') +
                     make_key(keys.size()));
      ASSERT_EQ(batch->put(keys.back(), value), absl::OkStatus());
    }
    ASSERT_EQ(batch->commit(), absl::OkStatus());
  }
  EXPECT_TRUE(load_values(*engine_, keys).value() == std::vector(keys.size(), value));
  EXPECT_EQ(load_values(*engine_, {keys.back() + 'x'}).value().front(), "");
  EXPECT_LE(engine_->get_statistics().memory_bytes, memory_bytes);
}

}  // namespace
}  // namespace hivegraph::storage
