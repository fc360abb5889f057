// Rewrites of several slices whose shard splits between them, and then merges again.
#include "slices/testing/store_fixture.h"

namespace hivegraph::slices::testing {
namespace {

class InterruptedRewriteTest : public StoreFixture {
 protected:
  static constexpr RowShape shape{4000, 20, 200};

  // The two halves are small enough that a rewrite combines them after their merge.
  void install_half(ShardId id, const KeyRange& range) {
    ShardBuilder builder(*node.directory, range, StoreLimits(node.options).slice);
    const std::string value(shape.value_size_bytes, 'v');
    for (size_t index = 0; index < shape.row_count; ++index) {
      const std::string key = shape.create_key(index);
      if (!KeyBounds{range.start, range.end}.contains(key)) continue;
      ASSERT_EQ(builder.add_row(RowFamily::General, key, value), absl::OkStatus());
    }
    get_store().install_slices(builder.finish(id, {}, "state").value());
  }

  // Returns the row count after the rewrite. Without `split_duration`, the shard does not split.
  size_t run_rewrite(Duration split_delay, std::optional<Duration> split_duration) {
    node.stop_node(/*loses_power=*/false);
    node.machine.disk.wipe_files();
    EXPECT_EQ(node.start_node(), absl::OkStatus());
    const std::string middle_key = shape.create_key(shape.row_count / 2);
    install_half(first_id, {whole_range.start, middle_key});
    install_half(second_id, {middle_key, whole_range.end});
    node.machine.disk.set_latency({10ms, 10ms});
    get_store().merge_shards(first_id, second_id);
    node.simulation.run_for(split_delay);
    if (split_duration) {
      get_store().split_at(first_id, middle_key, second_id);
      node.simulation.run_for(*split_duration);
      get_store().merge_shards(first_id, second_id);
    }
    settle_store();
    ShardRows& shard = *get_store().find_shard(first_id);
    EXPECT_EQ(shard.get_slices(RowFamily::General).size(), 1);
    return node.scan_rows(shard, RowFamily::General, whole_range)->size();
  }
};

TEST_F(InterruptedRewriteTest, KeepsAllRowsWithoutSplit) {
  EXPECT_EQ(run_rewrite(0ms, std::nullopt), shape.row_count);
}

TEST_F(InterruptedRewriteTest, KeepsAllRowsIfMergeRevertsSplitBetweenInputs) {
  for (Duration split_delay{}; split_delay < 300ms; split_delay += 7ms) {
    for (const Duration split_duration : {4ms, 12ms}) {
      EXPECT_EQ(run_rewrite(split_delay, split_duration), shape.row_count)
          << "split after " << split_delay / 1ms << " ms for " << split_duration / 1ms << " ms";
    }
  }
}

}  // namespace
}  // namespace hivegraph::slices::testing
