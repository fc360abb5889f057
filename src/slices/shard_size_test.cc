#include "slices/testing/store_fixture.h"

namespace hivegraph::slices::testing {
namespace {

class ShardSizeTest : public StoreFixture {
 protected:
  void SetUp() override { ASSERT_EQ(node.start_node(), absl::OkStatus()); }

  std::string find_median_key(ShardRows& shard) {
    std::optional<std::string> key;
    EXPECT_EQ(node.repeat_read(shard, [&] { return (key = shard.find_median_key()).has_value(); }),
              absl::OkStatus());
    return key.value_or("");
  }
};

TEST_F(ShardSizeTest, FollowsAddedAndRemovedLinksWithoutReading) {
  ShardRows& shard = install_lists(/*list_count=*/10, /*link_count=*/1000);
  EXPECT_EQ(shard.estimate_size().row_bytes, 16 * 10'000);
  EXPECT_EQ(shard.estimate_size().uncertain_bytes, 0);
  change_links(shard, 0, 1000, 1500, /*is_deletion=*/false);
  change_links(shard, 1, 0, 200, /*is_deletion=*/true);
  EXPECT_EQ(shard.estimate_size().row_bytes, 16 * 10'300);
  EXPECT_EQ(shard.estimate_size().uncertain_bytes, 16 * 700);
  EXPECT_EQ(get_metrics().opened_slice_count, 0);
}

TEST_F(ShardSizeTest, RequestedRewriteCorrectsTheSizeOfOverwrittenRows) {
  ShardRows& shard = get_store().create_shard(first_id, {}, whole_range);
  for (int index = 0; index < 100; ++index) put_value(shard, "key", std::string(100, 'v'));
  EXPECT_GT(shard.estimate_size().uncertain_bytes, 10'000);
  shard.request_rewrites();
  settle_store();
  ASSERT_EQ(node.restart_node(), absl::OkStatus());
  const ShardSize size = get_store().find_shard(first_id)->estimate_size();
  EXPECT_NEAR(size.row_bytes, 110, 15);
  EXPECT_EQ(size.uncertain_bytes, 0);
}

TEST_F(ShardSizeTest, MedianKeyHalvesTheRowsOfBothFamilies) {
  ShardRows& shard = install_lists(/*list_count=*/1000, /*link_count=*/300);
  // These follow every list, and are a third of the shard.
  for (int index = 0; index < 2400; ++index) {
    put_value(shard, fmt::format("k{:04}", index), std::string(990, 'v'));
  }
  const auto half_bytes = static_cast<double>(shard.estimate_size().row_bytes) / 2;
  const ShardRows& right = get_store().split_at(first_id, find_median_key(shard), second_id);
  settle_store();
  EXPECT_NEAR(shard.estimate_size().row_bytes, half_bytes, half_bytes / 8);
  EXPECT_NEAR(right.estimate_size().row_bytes, half_bytes, half_bytes / 8);
}

TEST_F(ShardSizeTest, MedianKeyNeedsTwoRows) {
  ShardRows& shard = get_store().create_shard(first_id, {}, whole_range);
  EXPECT_EQ(find_median_key(shard), "");
  put_value(shard, "a", std::string(100'000, 'v'));
  EXPECT_EQ(find_median_key(shard), "");
  put_value(shard, "b", std::string(100'000, 'v'));
  EXPECT_EQ(find_median_key(shard), "b");
}

}  // namespace
}  // namespace hivegraph::slices::testing
