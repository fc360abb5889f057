// What the store loads, writes and keeps in memory.
#include "slices/testing/store_fixture.h"

namespace hivegraph::slices::testing {
namespace {

using ::testing::ElementsAre;

class SliceStoreTest : public StoreFixture {
 protected:
  void SetUp() override { ASSERT_EQ(node.start_node(), absl::OkStatus()); }
};

TEST_F(SliceStoreTest, FollowerAppliesSavesAndRestartsWithoutReadingRows) {
  ShardRows& shard = install_lists(5000, 10);
  const uint64_t read_count = node.file_system.read_count;
  for (uint64_t list = 0; list < 2000; ++list) change_links(shard, list, 9, 11, list % 2 == 0);
  settle_store();
  EXPECT_EQ(node.file_system.read_count, read_count);
  EXPECT_EQ(get_store().get_usage().open_bytes + get_store().get_usage().unsaved_bytes, 0);

  node.file_system.intercept = [](DiskCall call, const std::string& path) {
    EXPECT_FALSE(call == DiskCall::Read && (path.ends_with(".base") || path.ends_with(".deltas")));
    return std::nullopt;
  };
  ASSERT_EQ(node.restart_node(), absl::OkStatus());
  settle_store();
  node.file_system.intercept = nullptr;
  EXPECT_EQ(count_links(*get_store().find_shard(first_id), 0).value(), 9);
  EXPECT_EQ(count_links(*get_store().find_shard(first_id), 1).value(), 11);
}

TEST_F(SliceStoreTest, FollowerCachesNothingThroughRewrites) {
  ShardRows& shard = install_lists(5000, 10);
  for (uint64_t list = 0; list < 5000; ++list) {
    change_links(shard, list, 10, 20, /*is_deletion=*/false);
    serve_store();
  }
  EXPECT_GT(get_metrics().rewrite_count, 2);
  EXPECT_EQ(get_metrics().loaded_page_count + get_metrics().opened_slice_count, 0);
  EXPECT_EQ(get_store().get_cache().get_resident_bytes(), 0);
}

TEST_F(SliceStoreTest, LeaderPrefetchesFirstPagesButNotTailOfLongList) {
  ShardRows& lists = install_lists(20'000, 10);
  ShardRows& hub = install_lists(1, 150'000, second_id);
  lists.set_role(ShardRole::Leader);
  hub.set_role(ShardRole::Leader);
  settle_store();
  for (uint64_t list = 0; list < 21'000; list += 7) {
    ASSERT_EQ(read_links(lists, list, 100).value().size(), list < 20'000 ? 10 : 0);
  }
  EXPECT_EQ(read_links(hub, 0, 4000).value().size(), 4000);
  EXPECT_EQ(get_metrics().loaded_page_count, 0);
  EXPECT_LT(get_store().get_cache().get_used_bytes(),
            lists.estimate_size().base_bytes + 128 * kibibyte);
}

TEST_F(SliceStoreTest, RewritesKeepCachedPagesOfFullCache) {
  ShardRows& shard = install_lists(40'000, 10);
  get_store().set_memory_limit(3 * mebibyte);
  shard.set_role(ShardRole::Leader);
  const auto count_misses_of_hot_lists = [&] {
    const uint64_t miss_count = get_metrics().miss_count;
    for (uint64_t list = 0; list < 100; ++list) EXPECT_TRUE(read_links(shard, list, 100).ok());
    return get_metrics().miss_count - miss_count;
  };
  settle_store();
  EXPECT_GT(count_misses_of_hot_lists(), 20);
  uint64_t miss_count = 0;
  for (uint64_t list = 0; list < 40'000; ++list) {
    change_links(shard, list, 10, 11, /*is_deletion=*/false);
    if (list % 200 != 0) continue;
    serve_store();
    miss_count += count_misses_of_hot_lists();
  }
  settle_store();
  EXPECT_GT(get_metrics().written_base_bytes, shard.estimate_size().base_bytes);
  EXPECT_LT(miss_count + count_misses_of_hot_lists(), 20);
}

TEST_F(SliceStoreTest, SplitAndMergeCopyNothingAndKeepCachedPages) {
  ShardRows& left = install_lists(20'000, 10);
  left.set_role(ShardRole::Leader);
  change_links(left, 7, 10, 12, /*is_deletion=*/false);
  settle_store();
  node.machine.disk.set_stalled(true);
  const size_t cached_bytes = get_store().get_cache().get_used_bytes();
  ShardRows& right = get_store().split_at(first_id, "g\x80", second_id);
  EXPECT_NEAR(left.estimate_size().base_bytes, right.estimate_size().base_bytes, 100'000);
  ShardRows& owner = create_prefix(7) < "g\x80" ? left : right;
  EXPECT_EQ(count_links(owner, 7).value(), 12);
  get_store().merge_shards(second_id, first_id);
  EXPECT_EQ(right.get_range(), whole_range);
  EXPECT_EQ(count_links(right, 7).value(), 12);
  EXPECT_EQ(get_store().get_cache().get_used_bytes(), cached_bytes);
  EXPECT_EQ(get_metrics().written_base_bytes, 0);
}

TEST_F(SliceStoreTest, SplitBetweenInputsOfRewriteAbandonsIt) {
  ShardRows& left = install_lists(1000, 10);
  get_store().split_at(first_id, "g\x80", second_id);
  get_store().merge_shards(first_id, second_id);
  ASSERT_EQ(node.wait_until([&] { return node.list_paths(".base").size() > 1; }), absl::OkStatus());
  ASSERT_EQ(get_metrics().rewrite_count, 0);
  ShardRows& right = get_store().split_at(first_id, "g\x80", second_id);
  settle_store();
  EXPECT_EQ(node.scan_rows(left, RowFamily::Packed, whole_range).value().size() +
                node.scan_rows(right, RowFamily::Packed, whole_range).value().size(),
            10'000);
}

TEST_F(SliceStoreTest, SpaceOfRemovedHalfReturns) {
  install_lists(10'000, 10);
  const uint64_t disk_bytes = node.get_disk_bytes(".base");
  get_store().split_at(first_id, "g\x40", second_id);
  get_store().remove_shard(second_id);
  settle_store();
  EXPECT_LT(node.get_disk_bytes(".base"), disk_bytes / 3);
}

TEST_F(SliceStoreTest, SpaceOfDeletedLargeValuesReturns) {
  ShardRows& shard = get_store().create_shard(first_id, {}, whole_range);
  storage::MutationBatch deletions;
  for (uint64_t index = 0; index < 200; ++index) {
    put_value(shard, create_prefix(index), std::string(64 * kibibyte, 'v'));
    if (index >= 20) deletions.delete_row(RowFamily::General, create_prefix(index));
    serve_store();
  }
  settle_store();
  shard.apply_batch(deletions);
  node.simulation.run_for(40s);
  EXPECT_TRUE(get_store().is_checkpoint_due());
  settle_store();
  EXPECT_LT(node.get_disk_bytes(), 2 * mebibyte);
  EXPECT_LE(shard.get_slice_count(), 5);
  EXPECT_EQ(find_value(shard, create_prefix(19)).value().size(), 64 * kibibyte);
}

TEST_F(SliceStoreTest, DeletionsOfAbsentKeysSeldomRewriteLargeValues) {
  ShardRows& shard = get_store().create_shard(first_id, {}, whole_range);
  for (uint64_t index = 0; index < 20; ++index) {
    put_value(shard, create_prefix(index), std::string(64 * kibibyte, 'v'));
  }
  settle_store();
  const uint64_t rewrite_count = get_metrics().rewrite_count;
  for (uint64_t index = 100; index < 1000; ++index) {
    storage::MutationBatch batch;
    batch.delete_row(RowFamily::General, create_prefix(index));
    shard.apply_batch(batch);
    node.simulation.run_for(100ms);
  }
  EXPECT_LE(get_metrics().rewrite_count, rewrite_count + shard.get_slice_count());
}

TEST_F(SliceStoreTest, ReadsBehindUnfoldedRemovalsLoadEachPageOnceInBothOrders) {
  ShardRows& shard = install_lists(1, 100'000);
  shard.set_role(ShardRole::Leader);
  node.machine.disk.set_free_bytes(0);  // No rewrite can start.
  settle_store();
  change_links(shard, 0, 0, 45'000, /*is_deletion=*/true);
  change_links(shard, 0, 55'000, 100'000, /*is_deletion=*/true);
  EXPECT_EQ(get_metrics().loaded_page_count, 0);
  for (int repetition = 0; repetition < 3; ++repetition) {
    EXPECT_THAT(read_links(shard, 0, 2).value(), ElementsAre(45'000, 45'001));
    EXPECT_THAT(read_links(shard, 0, 2, KeyOrder::Descending).value(), ElementsAre(54'999, 54'998));
  }
  EXPECT_EQ(get_metrics().rewrite_count, 0);
  EXPECT_LE(get_metrics().loaded_page_count, count_blocks(shard.estimate_size().base_bytes));
  EXPECT_LT(get_metrics().miss_count, 20);
}

TEST_F(SliceStoreTest, ReadsThatSkipEmptyPagesTriggerRewrite) {
  ShardRows& shard = install_lists(1, 100'000);
  shard.set_role(ShardRole::Leader);
  change_links(shard, 0, 0, 6000, /*is_deletion=*/true);
  settle_store();
  EXPECT_EQ(get_metrics().rewrite_count, 0);
  for (int index = 0; index < 10'000; ++index)
    ASSERT_EQ(read_links(shard, 0, 1).value().at(0), 6000);
  settle_store();
  EXPECT_EQ(get_metrics().rewrite_count, 1);
}

TEST_F(SliceStoreTest, CountWithCursorFinishesBesideContinualRemovalsAndCachesFewPages) {
  ShardRows& shard = install_lists(1, 400'000);
  const std::string prefix = create_prefix(0);
  for (uint64_t index = 0; index < 400'000; index += 200)
    change_links(shard, 0, index, index + 1, true);
  CountCursor cursor;
  std::optional<uint64_t> count;
  const auto remove_and_count = [&] {
    // Deleting a link again changes no count, but its page must be read again.
    for (uint64_t index = 0; index < 400'000; index += 20'000) {
      change_links(shard, 0, index, index + 1, /*is_deletion=*/true);
    }
    return (count = shard.continue_count({prefix, min_suffix, max_suffix}, cursor)).has_value();
  };
  ASSERT_EQ(node.repeat_read(shard, remove_and_count), absl::OkStatus());
  EXPECT_EQ(count, 398'000);
  EXPECT_LT(get_store().get_cache().get_used_bytes(), shard.estimate_size().base_bytes / 20);
}

// Otherwise each count of a list that is being loaded merges all of its new rows again.
TEST_F(SliceStoreTest, CountFoldsPageWithManyDeltas) {
  ShardRows& shard = install_lists(1, 10);
  shard.set_role(ShardRole::Leader);
  settle_store();
  change_links(shard, 0, 10, 1000, /*is_deletion=*/false);
  for (int repetition = 0; repetition < 2; ++repetition) {
    EXPECT_EQ(count_links(shard, 0).value(), 1000);
    EXPECT_EQ(get_metrics().folded_page_count, 1);
  }
}

TEST_F(SliceStoreTest, OneScanFoldsEveryEmptiedPageThatItPasses) {
  struct KeyCollector final : RowSink {
    bool add_row(std::string_view key, std::string_view /*value*/) override {
      keys.emplace_back(key);
      return true;
    }
    std::vector<std::string> keys;
  } collector;
  const RowShape shape{.row_count = 200, .key_size_bytes = 12, .value_size_bytes = 400};
  ShardRows& shard = install_values(shape);
  shard.set_role(ShardRole::Leader);
  settle_store();
  storage::MutationBatch batch;
  for (size_t index = 0; index + 1 < shape.row_count; ++index) {
    batch.delete_row(RowFamily::General, shape.create_key(index));
  }
  shard.apply_batch(batch);
  EXPECT_EQ(shard.scan_rows(RowFamily::General, KeyBounds::get_unbounded(), KeyOrder::Ascending,
                            collector),
            ShardRows::ScanEnd::EndOfRange);
  EXPECT_EQ(collector.keys, std::vector{shape.create_key(shape.row_count - 1)});
  EXPECT_EQ(get_metrics().folded_page_count + 1, get_metrics().prefetched_page_count);
}

TEST_F(SliceStoreTest, SamplesDivideRowsEvenly) {
  for (const uint64_t link_count : {40, 1000, 200'000}) {
    ShardRows& shard = install_lists(3, link_count);
    change_links(shard, 1, link_count, link_count + link_count / 50, /*is_deletion=*/false);
    const uint64_t total = link_count + link_count / 50;
    const std::string prefix = create_prefix(1);
    const storage::PackedRange range{prefix, min_suffix, max_suffix};
    std::optional<std::vector<storage::RowSample>> samples;
    ASSERT_EQ(node.repeat_read(shard,
                               [&] { return (samples = shard.sample_rows(range, 3)).has_value(); }),
              absl::OkStatus());
    EXPECT_EQ(shard.estimate_row_count(range), total);
    ASSERT_EQ(samples->size(), 3);
    for (uint64_t index = 0; index < 3; ++index) {
      const uint64_t rank = (*samples)[index].preceding_row_count;
      EXPECT_NEAR(rank, static_cast<double>(total * (index + 1)) / 4,
                  static_cast<double>(total) / 100);
      EXPECT_GT((*samples)[index].suffix, create_link_suffix(rank - 1));
      EXPECT_LE((*samples)[index].suffix, create_link_suffix(rank));
    }
  }
}

TEST_F(SliceStoreTest, StaysWithinMemoryLimitWithLongKeysAndLargeValues) {
  constexpr size_t memory_bytes = 4 * mebibyte;
  get_store().set_memory_limit(memory_bytes);
  ShardRows& shard = get_store().create_shard(first_id, {}, whole_range);
  shard.set_role(ShardRole::Leader);
  const auto create_key = [](uint64_t index) {
    return std::string(4080, 'k') + create_prefix(index);
  };
  const auto create_value = [](uint64_t index) {
    return std::string(index % 100 == 0 ? 64 * kibibyte : 4000, static_cast<char>(index));
  };
  for (uint64_t index = 0; index < 2500; ++index) {
    put_value(shard, create_key(index), create_value(index));
    serve_store();
    const uint64_t read_index = mix_bits(index) % (index + 1);
    ASSERT_EQ(find_value(shard, create_key(read_index)).value(), create_value(read_index));
    ASSERT_LE(get_store().get_memory_bytes(), memory_bytes + 128 * kibibyte) << index;
  }
  EXPECT_GT(get_metrics().closed_slice_count, 0);
}

TEST_F(SliceStoreTest, CountsListWithMoreSlicesThanMayStayOpen) {
  node.options.max_slice_bytes = 64 * kibibyte;
  node.options.max_open_slice_count = 4;
  ASSERT_EQ(node.restart_node(), absl::OkStatus());
  ShardRows& shard = install_lists(1, 100'000);
  EXPECT_GT(shard.get_slice_count(), 15);
  EXPECT_EQ(count_links(shard, 0).value(), 100'000);
}

TEST_F(SliceStoreTest, SlicesBeyondDescriptorLimitStayOpen) {
  node.options.max_slice_bytes = 64 * kibibyte;
  node.directory_options.max_open_base_count = 2;
  ASSERT_EQ(node.restart_node(), absl::OkStatus());
  ShardRows& shard = install_lists(1, 100'000);
  EXPECT_EQ(read_links(shard, 0, 100'000).value().size(), 100'000);
  EXPECT_GT(get_store().get_usage().open_slice_count, 15);
  EXPECT_EQ(get_metrics().closed_slice_count, 0);
  EXPECT_EQ(node.directory->reserve_descriptor(), nullptr);
  get_store().remove_shard(first_id);
  EXPECT_NE(node.directory->reserve_descriptor(), nullptr);
}

TEST_F(SliceStoreTest, CompletesOperationWhoseValuesFillMostOfCache) {
  ShardRows& shard = get_store().create_shard(first_id, {}, whole_range);
  for (uint64_t index = 0; index < 200; ++index) {
    put_value(shard, create_prefix(index), std::string(64 * kibibyte, 'v'));
    serve_store();
  }
  settle_store();
  const auto find_all_values = [&] {
    for (uint64_t index = 0; index < 100; ++index) {
      if (!shard.find_row(create_prefix(index))) return false;
    }
    return true;
  };
  EXPECT_EQ(node.repeat_read(shard, find_all_values), absl::OkStatus());
  EXPECT_LT(get_metrics().loaded_page_count, 120);
}

TEST_F(SliceStoreTest, ReadsValueThatExceedsCache) {
  ShardRows& shard = get_store().create_shard(first_id, {}, whole_range);
  put_value(shard, "key", std::string(mebibyte, 'v'));
  settle_store();
  get_store().set_memory_limit(256 * kibibyte);
  EXPECT_EQ(find_value(shard, "key").value(), std::string(mebibyte, 'v'));
}

TEST_F(SliceStoreTest, RarelyWrittenShardBoundsItsChunksAndDeltaFiles) {
  ShardRows& quiet_shard = install_lists(50'000, 10);
  ShardRows& busy_shard = get_store().create_shard(second_id, {}, whole_range);
  uint64_t max_delta_file_bytes = 0;
  for (uint64_t round = 0; round < 300; ++round) {
    change_links(quiet_shard, 0, 10 + round, 11 + round, /*is_deletion=*/false);
    if (round < 150) change_links(busy_shard, 0, 0, 4000, round % 2 == 0);
    ASSERT_EQ(node.write_checkpoint(), absl::OkStatus());
    node.simulation.run_for(1s);
    max_delta_file_bytes = std::max(max_delta_file_bytes, node.get_disk_bytes(".deltas"));
    ASSERT_LT(node.list_paths(".deltas").size(), 80);
  }
  EXPECT_LT(max_delta_file_bytes, 3 * mebibyte);
  EXPECT_EQ(count_links(quiet_shard, 0).value(), 310);
}

TEST_F(SliceStoreTest, AppliesAndServesCachedRowsWhileDiskHangs) {
  ShardRows& shard = install_lists(1000, 10);
  shard.set_role(ShardRole::Leader);
  settle_store();
  node.machine.disk.set_stalled(true);
  std::optional<absl::Status> checkpoint_status;
  spawn_task(get_store().write_checkpoint([] { return CheckpointState{}; }),
             [&](absl::Status status) { checkpoint_status = status; });
  uint64_t link_count = 10;
  for (; !get_store().is_overloaded(); link_count += 100) {
    change_links(shard, 0, link_count, link_count + 100, /*is_deletion=*/false);
    node.simulation.run_for(10ms);
    ASSERT_EQ(count_links(shard, 0).value(), link_count + 100);
    ASSERT_LE(get_store().get_memory_bytes(), node.options.memory_bytes);
  }
  EXPECT_EQ(checkpoint_status, std::nullopt);
  node.machine.disk.set_stalled(false);
  settle_store();
  EXPECT_EQ(checkpoint_status, absl::OkStatus());
  EXPECT_FALSE(get_store().is_overloaded());
  EXPECT_EQ(count_links(shard, 0).value(), link_count);
}

TEST_F(SliceStoreTest, RewritesWaitForSpaceUnlessTheyFreeIt) {
  ShardRows& growing_shard = install_lists(1000, 10);
  ShardRows& shrinking_shard = install_lists(1, 50'000, second_id);
  node.machine.disk.set_free_bytes(node.directory_options.disk_reserve_bytes - mebibyte);
  change_links(growing_shard, 0, 10, 30'000, /*is_deletion=*/false);
  settle_store();
  EXPECT_TRUE(get_store().is_waiting_for_space());
  EXPECT_EQ(get_metrics().rewrite_count, 0);
  change_links(shrinking_shard, 0, 0, 20'000, /*is_deletion=*/true);
  settle_store();
  EXPECT_EQ(shrinking_shard.estimate_size().delta_bytes, 0);
  EXPECT_GT(growing_shard.estimate_size().delta_bytes, 0);
  node.machine.disk.set_free_bytes(simulation::SimulatedDisk::capacity_bytes);
  settle_store();
  EXPECT_EQ(growing_shard.estimate_size().delta_bytes, 0);
}

TEST_F(SliceStoreTest, ShardBuilderRejectsBadRowsAndLeavesNoFile) {
  {
    ShardBuilder builder(*node.directory, {"b", "y"});
    EXPECT_TRUE(absl::IsInvalidArgument(builder.add_row(RowFamily::General, "a", "v")));
    EXPECT_TRUE(absl::IsInvalidArgument(builder.add_row(RowFamily::General, "c", "")));
    EXPECT_TRUE(absl::IsInvalidArgument(
        builder.add_row(RowFamily::General, std::string(max_key_size_bytes + 1, 'c'), "v")));
    EXPECT_EQ(builder.add_row(RowFamily::General, "d", std::string(mebibyte, 'v')),
              absl::OkStatus());
    EXPECT_TRUE(absl::IsInvalidArgument(builder.add_row(RowFamily::General, "d", "v")));
    EXPECT_EQ(builder.add_row(RowFamily::Packed, "c", ""), absl::OkStatus());
    EXPECT_EQ(node.list_paths(".base").size(), 1);
  }
  settle_store();
  EXPECT_EQ(node.list_paths(".base").size(), 0);
}

TEST_F(SliceStoreTest, SnapshotReceiverRejectsDamagedRepeatedAndForeignPieces) {
  ShardRows& shard = install_lists(1000, 10);
  SnapshotEncoder encoder(*node.directory, shard.create_snapshot(), 16 * kibibyte);
  shard.set_state(absl::Cord("later"));
  change_links(shard, 0, 0, 5, /*is_deletion=*/true);
  SnapshotEncoder later_encoder(*node.directory, shard.create_snapshot(), 16 * kibibyte);
  TestNode receiver(2);
  ASSERT_EQ(receiver.start_node(), absl::OkStatus());
  SnapshotDecoder decoder(*receiver.directory);
  std::ignore = later_encoder.read_piece();
  while (!encoder.is_done()) {
    const std::string piece = encoder.read_piece().value();
    std::string damaged_piece = piece;
    damaged_piece[piece.size() / 2] ^= 1;
    EXPECT_TRUE(absl::IsInvalidArgument(decoder.add_piece(damaged_piece)));
    EXPECT_TRUE(absl::IsInvalidArgument(decoder.add_piece("")));
    ASSERT_EQ(decoder.add_piece(piece), absl::OkStatus());
    EXPECT_TRUE(absl::IsInvalidArgument(decoder.add_piece(piece)));
    if (!later_encoder.is_done()) {
      EXPECT_TRUE(absl::IsInvalidArgument(decoder.add_piece(later_encoder.read_piece().value())));
    }
  }
  receiver.get_store().install_slices(decoder.take_image());
  ASSERT_EQ(receiver.write_checkpoint(), absl::OkStatus());
  ASSERT_EQ(receiver.restart_node(), absl::OkStatus());
  ShardRows& copy = *receiver.get_store().find_shard(first_id);
  EXPECT_EQ(copy.get_state(), "state");
  EXPECT_EQ(receiver.scan_rows(copy, RowFamily::Packed, whole_range).value().size(), 10'000);
}

}  // namespace
}  // namespace hivegraph::slices::testing
