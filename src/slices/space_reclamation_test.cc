// The disk space of deleted and overwritten rows returns.
#include "slices/rewrite.h"
#include "slices/testing/store_fixture.h"

namespace hivegraph::slices::testing {
namespace {

class SpaceReclamationTest : public StoreFixture {
 protected:
  void SetUp() override { ASSERT_EQ(node.start_node(), absl::OkStatus()); }

  // Replaces the value of each row of `shape`, or deletes it if `value` is empty.
  static void change_values(ShardRows& shard, const RowShape& shape, std::string_view value) {
    storage::MutationBatch batch;
    for (size_t index = 0; index < shape.row_count; ++index) {
      batch.add_mutation({RowFamily::General, value.empty(), shape.create_key(index), value});
    }
    shard.apply_batch(batch);
  }

  uint64_t get_settled_disk_bytes() {
    node.simulation.run_for(10min);
    settle_store();
    return node.get_disk_bytes();
  }

  static constexpr RowShape large_values{400, 8, 64 * kibibyte};
};

TEST_F(SpaceReclamationTest, DeletionsFreeSpaceWithinDiskReserveWhateverTheKeySize) {
  for (const size_t key_size_bytes : {20, 100}) {
    const RowShape shape{20'000, key_size_bytes, 30};
    node.machine.disk.set_free_bytes(0);  // No rewrite can start.
    change_values(install_values(shape), shape, "");
    // The receiver of a snapshot and a restarted node must estimate the output alike.
    TestNode receiver(2, node.options);
    ASSERT_EQ(receiver.start_node(), absl::OkStatus());
    const ShardImage image =
        node.transfer_snapshot(get_store().find_shard(first_id)->create_snapshot(), receiver)
            .value();
    EXPECT_TRUE(would_shrink(image.slices[RowFamily::General].front()));
    ASSERT_EQ(node.write_checkpoint(), absl::OkStatus());
    ASSERT_EQ(node.restart_node(), absl::OkStatus());
    node.machine.disk.set_free_bytes(node.directory_options.disk_reserve_bytes - mebibyte);
    EXPECT_LT(get_settled_disk_bytes(), 64 * kibibyte) << "key_size_bytes " << key_size_bytes;
    EXPECT_FALSE(get_store().is_overloaded());
  }
}

TEST_F(SpaceReclamationTest, DeltaFilesShrinkWhileRewritesStayUrgent) {
  node.machine.disk.set_latency({20ms, 20ms});
  ShardRows& quiet = get_store().create_shard(first_id, {}, {"a", "b"});
  const std::string value(kibibyte, 'v');
  std::vector<ShardRows*> busy_shards;
  for (const char prefix : {'b', 'c', 'd', 'e', 'f', 'g', 'h', 'i'}) {
    busy_shards.push_back(&get_store().create_shard(ShardId(prefix), {},
                                                    {{prefix}, {static_cast<char>(prefix + 1)}}));
  }
  uint64_t max_disk_bytes = 0;
  // The quiet shard has a chunk in every delta file.
  for (size_t round = 0; round < 400; ++round) {
    put_value(quiet, "a", "v");
    for (ShardRows* shard : busy_shards) {
      for (size_t index = 0; index < 8; ++index) {
        put_value(*shard, shard->get_range().start + std::to_string(index), value);
      }
    }
    ASSERT_EQ(node.write_checkpoint(), absl::OkStatus());
    while (get_store().is_overloaded()) node.simulation.run_for(1ms);
    max_disk_bytes = std::max(max_disk_bytes, node.get_disk_bytes());
  }
  EXPECT_GT(get_store().get_backlog(), 0.5);
  EXPECT_LT(max_disk_bytes, 4 * mebibyte);  // Of 26 MiB that were written.
}

TEST_F(SpaceReclamationTest, DeletingLinksOfDeltasFreesSpaceWithinDiskReserve) {
  node.machine.disk.set_free_bytes(node.directory_options.disk_reserve_bytes - mebibyte);
  ShardRows& shard = get_store().create_shard(first_id, {}, whole_range);
  for (const bool is_deletion : {false, true}) {
    change_links(shard, 0, 0, 20'000, is_deletion);
    ASSERT_EQ(node.write_checkpoint(), absl::OkStatus());
  }
  node.simulation.run_for(1min);
  EXPECT_EQ(get_metrics().rewrite_count, 1);
  EXPECT_LT(get_settled_disk_bytes(), 64 * kibibyte);
}

TEST_F(SpaceReclamationTest, DeletingLargeValuesFreesSpace) {
  change_values(install_values(large_values), large_values, "");
  EXPECT_LT(get_settled_disk_bytes(), 2 * mebibyte);
}

TEST_F(SpaceReclamationTest, OverwritingLargeValuesFreesSpace) {
  change_values(install_values(large_values), large_values, "v");
  EXPECT_LT(get_settled_disk_bytes(), 2 * mebibyte);
}

// The deltas stay below every budget, and the pages are not large.
TEST_F(SpaceReclamationTest, OverwritingValuesBelowOneKibibyteFreesSpace) {
  constexpr RowShape shape{10'000, 8, 500};
  change_values(install_values(shape), shape, "v");
  EXPECT_LT(get_settled_disk_bytes(), mebibyte);
}

TEST_F(SpaceReclamationTest, DeletingLargeValuesAmongSmallOnesFreesSpace) {
  ShardBuilder builder(*node.directory, whole_range, StoreLimits(node.options).slice);
  for (size_t index = 0; index < large_values.row_count; ++index) {
    const std::string key = large_values.create_key(index);
    ASSERT_TRUE(
        builder.add_row(RowFamily::General, key, std::string(large_values.value_size_bytes, 'v'))
            .ok());
    for (char suffix = '1'; suffix <= '9'; ++suffix) {
      ASSERT_TRUE(builder.add_row(RowFamily::General, key + suffix, "v").ok());
    }
  }
  change_values(get_store().install_slices(builder.finish(first_id, {}, "").value()), large_values,
                "");
  EXPECT_LT(get_settled_disk_bytes(), 2 * mebibyte);
}

TEST_F(SpaceReclamationTest, SmallRowsBesideLargeOnesCauseEverFewerRewrites) {
  ShardRows& shard = install_values({16, 8, 64 * kibibyte});
  for (int minute = 0; minute < 100; ++minute) {
    for (int index = 0; index < 16; ++index) put_value(shard, "counter", "v");
    node.simulation.run_for(1min);
  }
  // After 0, 3, 9, 21, 45 and 93 minutes.
  EXPECT_EQ(get_metrics().rewrite_count, 6);
}

}  // namespace
}  // namespace hivegraph::slices::testing
