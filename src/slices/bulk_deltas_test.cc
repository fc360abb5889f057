#include <numeric>

#include "slices/testing/store_fixture.h"

namespace hivegraph::slices::testing {
namespace {

class BulkDeltasTest : public StoreFixture {
 protected:
  void SetUp() override { ASSERT_EQ(node.start_node(), absl::OkStatus()); }

  // Loads `run_count` interleaved runs of list 0 that together have the links below `end_index`.
  void load_runs(ShardRows& shard, uint64_t first_index, uint64_t end_index, uint64_t run_count) {
    for (uint64_t run = 0; run < run_count; ++run) {
      storage::MutationBatch batch;
      batch.mark_bulk_load();
      for (uint64_t index = first_index + run; index < end_index; index += run_count) {
        batch.put_row(RowFamily::Packed, create_prefix(0) + create_link_suffix(index));
      }
      shard.apply_batch(batch);
      serve_store();
    }
  }
};

TEST_F(BulkDeltasTest, AreRewrittenOnceAfterTheLoadAndNeverIndexed) {
  ShardRows& shard = install_lists(/*list_count=*/1, /*link_count=*/1000);
  shard.set_role(ShardRole::Leader);
  node.simulation.run_for(5s);
  ASSERT_GT(get_store().get_usage().open_slice_count, 0);

  // These exceed the ordinary budget three times, and repeat the links of the base.
  load_runs(shard, 0, 30'000, /*run_count=*/7);
  node.simulation.run_for(1s);
  EXPECT_EQ(get_metrics().rewrite_count, 0);
  EXPECT_EQ(get_store().get_usage().indexed_delta_bytes, 0);
  EXPECT_EQ(get_store().get_backlog(), 0);

  node.simulation.run_for(10s);
  EXPECT_EQ(get_metrics().rewrite_count, 1);
  EXPECT_EQ(get_store().get_usage().delta_bytes, 0);
  EXPECT_TRUE(shard.is_warm());
  std::vector<uint64_t> expected_indexes(30'000);
  std::iota(expected_indexes.begin(), expected_indexes.end(), 0);
  EXPECT_EQ(read_links(shard, 0, SIZE_MAX).value(), expected_indexes);
}

TEST_F(BulkDeltasTest, StayBoundedDuringALongLoad) {
  ShardRows& shard = install_lists(/*list_count=*/1, /*link_count=*/1);
  for (uint64_t index = 0; index < 600'000; index += 10'000) {
    load_runs(shard, index, index + 10'000, /*run_count=*/3);
    EXPECT_LE(get_store().get_usage().max_slice_delta_bytes, node.options.memory_bytes / 8);
  }
  EXPECT_EQ(count_links(shard, 0).value(), 600'000);
}

TEST_F(BulkDeltasTest, LeaveASliceOpenWhileItIsRead) {
  ShardRows& shard = install_lists(/*list_count=*/2, /*link_count=*/10);
  shard.set_role(ShardRole::Leader);
  ASSERT_EQ(count_links(shard, 1).value(), 10);
  const uint64_t opened_count = get_metrics().opened_slice_count;
  // Sweeps fall between a read and the next batch.
  for (uint64_t index = 10; index < 100; index += 10) {
    node.simulation.run_for(700ms);
    load_runs(shard, index, index + 10, /*run_count=*/2);
    EXPECT_EQ(count_links(shard, 0).value(), index + 10);
  }
  EXPECT_EQ(get_metrics().opened_slice_count, opened_count);
}

TEST_F(BulkDeltasTest, OfAClosedSliceAreRewrittenOnRequest) {
  ShardRows& shard = install_lists(/*list_count=*/1, /*link_count=*/1);
  load_runs(shard, 0, 30'000, /*run_count=*/2);
  EXPECT_TRUE(shard.request_bulk_rewrites());
  node.simulation.run_for(1s);
  EXPECT_EQ(get_metrics().rewrite_count, 1);
  EXPECT_FALSE(shard.request_bulk_rewrites());
}

}  // namespace
}  // namespace hivegraph::slices::testing
