#include <gtest/gtest.h>

#include <random>

#include "slices/key_prefetcher.h"
#include "slices/testing/store_fixture.h"

namespace hivegraph::slices::testing {
namespace {

using PackedReaderTest = StoreFixture;

// The suffixes include the least and the greatest, and neighbors across the two fields.
std::string draw_suffix(std::mt19937_64& random) {
  const std::array<uint64_t, 4> lows{0, 1, UINT64_MAX - 1, UINT64_MAX};
  const uint64_t high = random() % 16 == 0 ? (uint64_t{1} << 48) - 1 : random() % 500;
  return create_suffix(high, lows[random() % lows.size()]);
}

// The lists pass through deltas, leaves, folded images and several pages of a base.
TEST_F(PackedReaderTest, AscendingReadsMatchAModelWhileKeysArePrefetched) {
  constexpr uint64_t list_count = 6;
  ASSERT_EQ(node.start_node(), absl::OkStatus());
  ShardRows& shard = install_lists(/*list_count=*/0, /*link_count=*/0);
  shard.set_role(ShardRole::Leader);
  RowMap model;
  std::mt19937_64 random(1);
  for (int round = 0; round < 400; ++round) {
    storage::MutationBatch batch;
    for (uint64_t count = random() % 100; count > 0; --count) {
      const std::string key = create_prefix(random() % list_count) + draw_suffix(random);
      const bool is_deletion = random() % 3 == 0;
      batch.add_mutation({RowFamily::Packed, is_deletion, key});
      model[key] = "";
      if (is_deletion) model.erase(key);
    }
    shard.apply_batch(batch);
    serve_store();

    std::array<std::string, 8> prefixes;
    for (std::string& prefix : prefixes) {
      prefix = create_prefix(random() % (list_count + 1));
      ASSERT_TRUE(
          node.repeat_read(
                  shard,
                  [&] { return shard.count_rows({prefix, min_suffix, max_suffix}).has_value(); })
              .ok());
    }
    KeyPrefetcher prefetcher;
    for (const std::string& prefix : prefixes) prefetcher.add_key(shard, prefix, /*is_read=*/true);
    prefetcher.start_pipeline();
    for (const std::string& prefix : prefixes) {
      prefetcher.advance_pipeline();
      const auto [first, last] =
          std::minmax<std::string>({draw_suffix(random), draw_suffix(random)});
      const size_t limit = random() % 2 == 0 ? 1 + (random() % 120) : SIZE_MAX;
      std::string expected;
      for (const auto& [key, value] :
           select_rows(model, prefix + first, prefix + last + '\0', KeyOrder::Ascending, limit)) {
        expected += key.substr(prefix.size());
      }
      ByteBuffer output;
      ASSERT_EQ(shard.read_rows({prefix, first, last}, KeyOrder::Ascending, limit, output),
                expected.size() / packed_suffix_size_bytes)
          << round;
      ASSERT_EQ(output.view(), expected) << round;
    }
  }
  EXPECT_GT(get_metrics().folded_page_count, 0);
  EXPECT_GT(get_metrics().rewrite_count, 0);
}

}  // namespace
}  // namespace hivegraph::slices::testing
