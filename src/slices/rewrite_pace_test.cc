// How much rewrites copy, and how writes wait for them.
#include "slices/testing/store_fixture.h"

namespace hivegraph::slices::testing {
namespace {

class RewritePaceTest : public StoreFixture {
 protected:
  void start_store(const SliceStoreOptions& options) {
    node.options = options;
    ASSERT_EQ(node.start_node(), absl::OkStatus());
  }
};

TEST_F(RewritePaceTest, WritesFollowTheStepsOfSlowRewritesWithBoundedDeltas) {
  start_store(node.options);
  const RowShape shape{40'000, 20, 200};
  ShardRows& shard = install_values(shape);
  node.machine.disk.set_latency({20ms, 20ms});
  Duration max_wait{};
  for (size_t index = 0; index < 30'000; ++index) {
    put_value(shard, shape.create_key(mix_bits(index) % shape.row_count), std::string(200, 'w'));
    if (index % 10 != 0) continue;
    const Duration start_time = node.simulation.get_elapsed_time();
    node.simulation.run_for(10us);
    while (get_store().must_wait_for_rewrites()) node.simulation.run_for(1ms);
    max_wait = std::max(max_wait, node.simulation.get_elapsed_time() - start_time);
    ASSERT_LT(get_store().get_usage().delta_bytes, 5 * mebibyte);
  }
  EXPECT_GT(get_store().get_backlog(), 0.5);
  ASSERT_GT(get_metrics().rewrite_count, 5);
  EXPECT_LT(max_wait, node.simulation.get_elapsed_time() / get_metrics().rewrite_count / 2);
}

TEST_F(RewritePaceTest, RewritesCopyNewLargeValuesLessThanThreeTimes) {
  start_store({.memory_bytes = 256 * mebibyte,
               .max_slice_bytes = 2 * mebibyte,
               .min_delta_budget_bytes = 512 * kibibyte});
  ShardRows& shard = get_store().create_shard(first_id, {}, whole_range);
  constexpr size_t row_count = 2000;
  const std::string value(32'000, 'v');
  for (size_t index = 0; index < row_count; ++index) {
    put_value(shard, fmt::format("{:016x}", mix_bits(index)), value);
    node.simulation.run_for(50ms);
    serve_store();
  }
  EXPECT_LT(get_metrics().written_base_bytes, 3 * row_count * value.size());
}

TEST_F(RewritePaceTest, TinySlicesCollectDeltasBeyondTheirBases) {
  start_store({});
  constexpr size_t shard_count = 1000;
  const auto get_key = [](size_t index) { return fmt::format("{:04}", index); };
  for (size_t index = 0; index < shard_count; ++index) {
    get_store().create_shard(ShardId{index + 1}, {}, {get_key(index), get_key(index + 1)});
  }
  constexpr size_t round_count = 6;
  for (size_t round = 0; round < round_count; ++round) {
    for (size_t index = 0; index < shard_count; ++index) {
      put_value(*get_store().find_shard(ShardId{index + 1}), get_key(index),
                std::string(10'000, 'v'));
    }
    settle_store();
    EXPECT_LE(get_store().get_usage().delta_bytes, shard_count * 16 * kibibyte * 3 / 2);
  }
  EXPECT_LT(get_metrics().rewrite_count, shard_count * round_count / 2);
}

TEST_F(RewritePaceTest, PrefixLoadsItsFewPagesAtOnceAndTellsWhetherItHasRows) {
  node.options.prefetches_pages = false;
  start_store(node.options);
  const RowShape shape{1000, 10, 100};
  ShardRows& shard = install_values(shape);
  const auto load_prefix = [&](std::string_view prefix) {
    std::optional<storage::PrefixState> state;
    EXPECT_EQ(
        node.repeat_read(
            shard, [&] { return (state = shard.load_prefix(prefix, 32 * kibibyte)).has_value(); }),
        absl::OkStatus());
    return state;
  };
  using enum storage::PrefixState;
  EXPECT_EQ(load_prefix("kk"), Unknown);
  EXPECT_EQ(get_metrics().loaded_page_count, 0);
  EXPECT_EQ(load_prefix("kk000003"), Unknown);
  EXPECT_EQ(get_metrics().miss_count, 1);
  for (size_t index = 300; index < 400; ++index)
    EXPECT_TRUE(shard.find_row(shape.create_key(index)));

  EXPECT_EQ(load_prefix("kk00000300a"), Empty);
  put_value(shard, "kk00000300ab", "new");
  EXPECT_EQ(load_prefix("kk00000300a"), Unknown);
}

}  // namespace
}  // namespace hivegraph::slices::testing
