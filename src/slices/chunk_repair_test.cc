#include "slices/testing/store_fixture.h"

namespace hivegraph::slices::testing {
namespace {

// A follower with a base, and with one delta file that holds the values of "a" and "z".
class ChunkRepairTest : public StoreFixture {
 protected:
  void SetUp() override {
    node.options.scrub_interval = 1h;
    ASSERT_EQ(node.start_node(), absl::OkStatus());
    ShardRows& shard = install_values({100, 8, 100});
    for (const char* key : {"a", "z"}) put_value(shard, key, value);
    settle_store();
    get_store().set_repair_filter([](ShardId id) { return id != unselected_id; });
  }

  void damage_block(std::string_view suffix, size_t index) {
    node.get_content(node.list_paths(suffix).at(0))
        .replace(index * block_size_bytes, block_size_bytes, block_size_bytes, '?');
  }

  ShardRows& get_shard(ShardId id = first_id) { return *get_store().find_shard(id); }

  // A restarted store has no repair filter, so it needs intact files.
  void expect_values_after_restart(ShardId right_id = first_id) {
    settle_store();
    ASSERT_EQ(node.restart_node(), absl::OkStatus());
    EXPECT_EQ(find_value(get_shard(), "a").value_or("error"), value);
    EXPECT_EQ(find_value(get_shard(right_id), "z").value_or("error"), value);
  }

  static constexpr ShardId unselected_id{3};
  const std::string value = std::string(2 * block_size_bytes, 'v');
};

TEST_F(ChunkRepairTest, ReadRepairsChunk) {
  damage_block(".deltas", 0);
  EXPECT_EQ(find_value(get_shard(), "a").value_or("error"), value);
  expect_values_after_restart();
}

TEST_F(ChunkRepairTest, ScrubRepairsChunk) {
  damage_block(".deltas", 1);
  node.simulation.run_for(2h);
  expect_values_after_restart();
}

TEST_F(ChunkRepairTest, RewritesOfSplitHalvesRepairTheirSharedChunk) {
  damage_block(".deltas", 2);
  get_store().split_at(first_id, "m", second_id);
  node.simulation.run_for(10s);
  EXPECT_EQ(get_metrics().rewrite_count, 2);
  expect_values_after_restart(second_id);
}

TEST_F(ChunkRepairTest, TwoDamagedBlocksDamageShard) {
  damage_block(".deltas", 0);
  damage_block(".deltas", 2);
  EXPECT_FALSE(find_value(get_shard(), "a").ok());
  EXPECT_TRUE(get_shard().is_damaged());
}

TEST_F(ChunkRepairTest, DamagedPageIsFoundAfterRepair) {
  damage_block(".deltas", 0);
  damage_block(".base", 1);
  EXPECT_EQ(find_value(get_shard(), "a").value_or("error"), value);
  node.simulation.run_for(10s);
  EXPECT_TRUE(get_shard().is_damaged());
}

TEST_F(ChunkRepairTest, UnselectedShardIsDamaged) {
  damage_block(".deltas", 0);
  get_store().split_at(first_id, "m", unselected_id);
  get_store().remove_shard(first_id);
  EXPECT_FALSE(find_value(get_shard(unselected_id), "z").ok());
  EXPECT_TRUE(get_shard(unselected_id).is_damaged());
}

}  // namespace
}  // namespace hivegraph::slices::testing
