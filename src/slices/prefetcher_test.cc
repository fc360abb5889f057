#include "slices/testing/store_fixture.h"

namespace hivegraph::slices::testing {
namespace {

class PrefetcherTest : public StoreFixture {
 protected:
  void SetUp() override { ASSERT_EQ(node.start_node(), absl::OkStatus()); }
};

TEST_F(PrefetcherTest, ShardIsWarmOnceItsLeaderHasPrefetchedIt) {
  ShardRows& shard = install_lists(/*list_count=*/1000, /*link_count=*/100);
  shard.set_role(ShardRole::Leader);
  EXPECT_FALSE(shard.is_warm());
  settle_store();
  EXPECT_TRUE(shard.is_warm());
  for (uint64_t list = 0; list < 1000; ++list) ASSERT_TRUE(read_links(shard, list, 10).ok());
  EXPECT_EQ(get_metrics().miss_count, 0);
  shard.set_role(ShardRole::Follower);
  EXPECT_FALSE(shard.is_warm());
}

TEST_F(PrefetcherTest, NewLeaderDisplacesThePagesThatAScanOfALongListHasCached) {
  constexpr uint64_t link_count = 2'000'000;
  ShardRows& hub = install_lists(/*list_count=*/1, link_count);
  hub.set_role(ShardRole::Leader);
  const std::string prefix = create_prefix(0);
  for (uint64_t index = 0; index < link_count; index += 1000) {
    const std::string suffix = create_link_suffix(index);
    ByteBuffer output;
    const auto read_page = [&] {
      return hub.read_rows({prefix, suffix, max_suffix}, KeyOrder::Ascending, 1000, output)
          .has_value();
    };
    ASSERT_EQ(node.repeat_read(hub, read_page), absl::OkStatus());
  }
  ASSERT_FALSE(get_store().get_cache().has_room_for(64 * kibibyte));

  ShardRows& shard = install_lists(/*list_count=*/1000, /*link_count=*/100, second_id);
  shard.set_role(ShardRole::Leader);
  settle_store();
  const uint64_t miss_count = get_metrics().miss_count;
  for (uint64_t list = 0; list < 1000; ++list) ASSERT_TRUE(read_links(shard, list, 10).ok());
  EXPECT_EQ(get_metrics().miss_count, miss_count);
}

}  // namespace
}  // namespace hivegraph::slices::testing
