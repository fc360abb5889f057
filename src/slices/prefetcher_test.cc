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

TEST_F(PrefetcherTest, PagesOfASliceThatIsReadPrecedeTheOpeningOfOthers) {
  constexpr uint64_t idle_shard_count = 200;
  for (uint64_t index = 1; index <= idle_shard_count; ++index) {
    install_lists(/*list_count=*/1, /*link_count=*/1, ShardId{index});
  }
  ShardRows& busy = install_lists(/*list_count=*/1000, /*link_count=*/100, ShardId{1000});
  node.machine.disk.set_latency({2ms, 2ms});
  for (const ShardId id : get_store().list_shards()) {
    get_store().find_shard(id)->set_role(ShardRole::Leader);
  }
  ASSERT_TRUE(read_links(busy, 0, 10).ok());
  ASSERT_EQ(node.wait_until([&] { return get_metrics().prefetched_page_count > 200; }),
            absl::OkStatus());
  EXPECT_LT(get_metrics().opened_slice_count, idle_shard_count / 2);
}

// A new leader of about 7,000 pages receives a read of each list.
class ColdLeaderTest : public StoreFixture {
 protected:
  static constexpr uint64_t list_count = 4000;

  // Returns the time until all reads have completed.
  Duration read_all_lists(Duration disk_latency) {
    node.options.memory_bytes = 128 * mebibyte;
    EXPECT_EQ(node.start_node(), absl::OkStatus());
    ShardRows& shard = install_lists(list_count, /*link_count=*/500);
    node.machine.disk.set_latency({disk_latency, disk_latency});
    shard.set_role(ShardRole::Leader);
    const Reactor& reactor = node.runtime->get_reactor(0);
    const MonotonicTime start_time = reactor.get_time();
    uint64_t completed_count = 0;
    std::function<void(uint64_t)> read_list = [&](uint64_t list) {
      const std::string prefix = create_prefix(list);
      ByteBuffer output;
      const auto row_count =
          shard.read_rows({prefix, min_suffix, max_suffix}, KeyOrder::Ascending, 10, output);
      if (!row_count) return shard.wait_for_load([&, list] { read_list(list); });
      EXPECT_EQ(row_count, 10);
      EXPECT_EQ(output.view().substr(0, packed_suffix_size_bytes), create_link_suffix(0));
      ++completed_count;
    };
    for (uint64_t list = 0; list < list_count; ++list) read_list(list);
    EXPECT_EQ(node.wait_until([&] { return completed_count == list_count; }), absl::OkStatus());
    return reactor.get_time() - start_time;
  }
};

TEST_F(ColdLeaderTest, QueuedLoadsTakeThePagesThatThePrefetchHasRead) {
  // Loading each list would take 2 s.
  EXPECT_LT(read_all_lists(/*disk_latency=*/2ms), 500ms);
  EXPECT_LT(get_metrics().loaded_page_count, list_count / 5);
}

TEST_F(ColdLeaderTest, SaturatedDiskReceivesFewLoadsDuringThePrefetch) {
  read_all_lists(/*disk_latency=*/20ms);
  // The first 256 are submitted before any has shown the saturation.
  EXPECT_LT(get_metrics().loaded_page_count, 400);
}

}  // namespace
}  // namespace hivegraph::slices::testing
