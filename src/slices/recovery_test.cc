// Recovery, and what the store does about damaged files.
#include "slices/testing/store_fixture.h"

namespace hivegraph::slices::testing {
namespace {

using ::testing::ElementsAre;

class SliceRecoveryTest : public StoreFixture {
 protected:
  void SetUp() override { ASSERT_EQ(node.start_node(), absl::OkStatus()); }

  // Leaves one base file and one delta file for the first shard, and a second shard without files.
  void save_shards() {
    change_links(install_lists(1000, 10), 0, 10, 20, /*is_deletion=*/false);
    get_store().create_shard(second_id, {}, whole_range);
    ASSERT_EQ(node.write_checkpoint(7), absl::OkStatus());
  }

  void record_damage() {
    get_store().set_damage_handler(
        [this](ShardId id, const absl::Status& /*status*/) { damaged_ids.push_back(id); });
  }

  void flip_bit(std::string_view name, size_t offset) {
    node.get_content(node.list_paths(name).at(0)).at(offset) ^= 1;
  }

  absl::Status scan_shard(ShardId id) {
    return node.scan_rows(*get_store().find_shard(id), RowFamily::Packed, whole_range).status();
  }

  std::vector<ShardId> damaged_ids;
};

TEST_F(SliceRecoveryTest, ChangedReactorCountIsAtomicAtEveryCrashPoint) {
  node.directory_options.redistribute_reactor_state =
      [](std::span<const Manifest> manifests, size_t /*reactor_index*/, size_t /*count*/) {
        return manifests[0].reactor_state;
      };
  ASSERT_EQ(node.restart_node(2), absl::OkStatus());
  for (uint16_t lane = 0; lane < 6; ++lane) {
    change_links(install_lists(10, 10, ShardId{lane + 1U}, Lane{lane}), 0, 10, 11 + lane, false);
  }
  ASSERT_EQ(
      node.run_task(get_store().write_checkpoint([] { return CheckpointState{100, "kept"}; })),
      absl::OkStatus());
  ASSERT_EQ(node.write_checkpoint(200, 1), absl::OkStatus());
  node.stop_node(/*loses_power=*/true);
  const simulation::DiskImage image = node.machine.disk.copy_image();

  bool has_crashed = true;
  for (size_t attempt = 0; has_crashed; ++attempt) {
    node.machine.disk.restore_image(image, simulation::RestoreLevel::Block);
    has_crashed = !node.start_node(3, attempt / 8).ok();
    node.stop_node(/*loses_power=*/attempt % 2 == 0);
    const size_t reactor_count = 1 + attempt / 2 % 4;
    ASSERT_EQ(node.start_node(reactor_count), absl::OkStatus()) << attempt;
    EXPECT_EQ(get_store().get_recovered_state().reactor_state, "kept");
    EXPECT_EQ(get_store().get_recovered_state().log_position, 100);
    // The shards of one delta file are now on several reactors, so one of them cannot release it.
    get_store().remove_shard(first_id);
    settle_store();
    for (uint16_t lane = 1; lane < 6; ++lane) {
      ShardRows* shard = node.stores[lane % reactor_count]->find_shard(ShardId{lane + 1U});
      ASSERT_NE(shard, nullptr) << attempt;
      EXPECT_EQ(shard->get_recovered_log_position(), lane % 2 == 0 ? 100 : 200);
      EXPECT_EQ(count_links(*shard, 0).value(), 11 + lane);
    }
    EXPECT_EQ(node.list_paths("manifest").size(), 2 * reactor_count);
    node.stop_node(/*loses_power=*/false);
  }
}

TEST(SliceCreationTest, SurvivesProcessCrashAndThenPowerLossAtAnyTwoPoints) {
  for (size_t attempt = 0; attempt < size_t{4} * 24 * 32; ++attempt) {
    TestNode node(attempt);
    std::ignore = node.start_node(1, attempt % 24);
    node.stop_node(/*loses_power=*/false);
    const bool is_saved =
        node.start_node(1, attempt / 24 % 32).ok() && node.write_checkpoint(7).ok();
    ASSERT_EQ(node.restart_node(), absl::OkStatus()) << attempt;
    if (is_saved) ASSERT_EQ(node.get_store().get_recovered_state().log_position, 7) << attempt;
  }
}

TEST_F(SliceRecoveryTest, ManifestSurvivesDamageOfEitherCopyButNotOfBoth) {
  save_shards();
  const auto flip_copy_bit = [&](std::string_view name, size_t copy_index, size_t offset) {
    node.get_content(node.list_paths(name).at(copy_index))[offset] ^= 1;
  };
  for (const size_t copy_index : {0, 1}) {
    for (const size_t offset : {0, 25, 40}) {
      flip_copy_bit("manifest", copy_index, offset);
      flip_copy_bit("layout", copy_index, offset);
      ASSERT_EQ(node.restart_node(), absl::OkStatus());
      EXPECT_EQ(get_store().get_recovered_state().log_position, 7);
    }
  }
  flip_copy_bit("manifest", 0, 40);
  flip_copy_bit("manifest", 1, 40);
  const std::vector<std::string> paths = node.list_paths();
  EXPECT_TRUE(absl::IsDataLoss(node.restart_node()));
  EXPECT_EQ(node.list_paths(), paths);
}

TEST_F(SliceRecoveryTest, ManifestAndLayoutSurviveTheLossOfEitherFile) {
  save_shards();
  for (const size_t copy_index : {0, 1, 0}) {
    for (const std::string_view name : {"manifest", "layout"}) {
      ASSERT_EQ(node.machine.disk.remove_path(node.list_paths(name).at(copy_index)),
                absl::OkStatus());
    }
    ASSERT_EQ(node.restart_node(), absl::OkStatus());
    EXPECT_EQ(get_store().get_recovered_state().log_position, 7);
    EXPECT_EQ(scan_shard(first_id), absl::OkStatus());
  }
}

TEST_F(SliceRecoveryTest, MissingManifestOrLayoutIsRefusedAndDeletesNothing) {
  save_shards();
  node.stop_node(/*loses_power=*/true);
  const simulation::DiskImage image = node.machine.disk.copy_image();
  for (const std::string_view name : {"manifest", "layout"}) {
    node.machine.disk.restore_image(image, simulation::RestoreLevel::Block);
    for (const std::string& path : node.list_paths(name)) {
      ASSERT_EQ(node.machine.disk.remove_path(path), absl::OkStatus());
    }
    const std::vector<std::string> paths = node.list_paths();
    EXPECT_TRUE(absl::IsDataLoss(node.start_node())) << name;
    EXPECT_EQ(node.list_paths(), paths);
    node.stop_node(/*loses_power=*/false);
  }
}

TEST_F(SliceRecoveryTest, MissingFileDamagesOnlyItsShard) {
  save_shards();
  ASSERT_EQ(node.machine.disk.remove_path(node.list_paths(".deltas").at(0)), absl::OkStatus());
  ASSERT_EQ(node.restart_node(), absl::OkStatus());
  EXPECT_TRUE(get_store().find_shard(first_id)->is_damaged());
  EXPECT_TRUE(absl::IsDataLoss(scan_shard(first_id)));
  EXPECT_EQ(scan_shard(second_id), absl::OkStatus());
}

TEST_F(SliceRecoveryTest, DamagedShardKeepsItsFilesUntilSnapshotReplacesIt) {
  save_shards();
  record_damage();
  const std::string base_path = node.list_paths(".base").at(0);
  // Each page is intact by itself, as after a misdirected write.
  std::string& content = node.get_content(base_path);
  std::swap_ranges(content.begin(), content.begin() + block_size_bytes,
                   content.begin() + block_size_bytes);
  EXPECT_TRUE(absl::IsDataLoss(scan_shard(first_id)));
  settle_store();
  EXPECT_THAT(damaged_ids, ElementsAre(first_id));

  ASSERT_EQ(node.restart_node(), absl::OkStatus());
  ShardRows& shard = *get_store().find_shard(first_id);
  EXPECT_TRUE(shard.is_damaged());
  change_links(shard, 1, 10, 50'000, /*is_deletion=*/false);
  settle_store();
  EXPECT_FALSE(get_store().is_overloaded());
  EXPECT_THAT(node.list_paths(".base"), ElementsAre(base_path));
  EXPECT_FALSE(
      node.scan_snapshot(shard.create_snapshot(), RowFamily::Packed, {"g\x80", "h"})->empty());

  EXPECT_EQ(&install_lists(10, 3), &shard);
  settle_store();
  EXPECT_EQ(count_links(shard, 0).value(), 3);
  EXPECT_THAT(node.list_paths(".base"), ElementsAre(::testing::Ne(base_path)));
}

TEST_F(SliceRecoveryTest, RewriteDoesNotCopyDamagedInput) {
  save_shards();
  record_damage();
  flip_bit(".base", 5000);
  change_links(*get_store().find_shard(first_id), 1, 10, 50'000, /*is_deletion=*/false);
  settle_store();
  EXPECT_THAT(damaged_ids, ElementsAre(first_id));
  EXPECT_EQ(get_metrics().rewrite_count, 0);
}

TEST_F(SliceRecoveryTest, ScrubFindsDamageThatNoReadReaches) {
  node.options.scrub_interval = 1min;
  for (const std::string_view name : {".base", ".deltas"}) {
    node.stop_node(/*loses_power=*/false);
    node.machine.disk.wipe_files();
    ASSERT_EQ(node.start_node(), absl::OkStatus());
    save_shards();
    record_damage();
    node.simulation.run_for(70s);
    EXPECT_THAT(damaged_ids, ElementsAre());
    flip_bit(name, 100);
    node.simulation.run_for(70s);
    EXPECT_THAT(std::exchange(damaged_ids, {}), ElementsAre(first_id));
  }
}

TEST_F(SliceRecoveryTest, DamageThatSnapshotFindsStopsShard) {
  save_shards();
  record_damage();
  node.get_content(node.list_paths(".base").at(0)).resize(block_size_bytes);
  const absl::Status status =
      node.transfer_snapshot(get_store().find_shard(first_id)->create_snapshot(), node).status();
  EXPECT_TRUE(absl::IsDataLoss(status));
  get_store().report_read_error(first_id, status);
  settle_store();
  EXPECT_THAT(damaged_ids, ElementsAre(first_id));
}

TEST_F(SliceRecoveryTest, KeepsFilesOfManifestWhoseReplacementFailedAfterRename) {
  install_lists(1000, 10);
  node.file_system.intercept = [&](DiskCall call, auto& /*path*/) -> std::optional<absl::Status> {
    if (call != DiskCall::SyncDirectory) return std::nullopt;
    return absl::ResourceExhaustedError("no space left on device");
  };
  EXPECT_TRUE(absl::IsResourceExhausted(node.write_checkpoint()));
  node.file_system.intercept = nullptr;
  get_store().remove_shard(first_id);
  ASSERT_EQ(node.wait_until_idle(), absl::OkStatus());
  ASSERT_EQ(node.restart_node(), absl::OkStatus());
  EXPECT_EQ(scan_shard(first_id), absl::OkStatus());
}

TEST_F(SliceRecoveryTest, OneWrongReadProvesNoDamage) {
  save_shards();
  node.file_system.intercept = [&](DiskCall call, auto& /*path*/) -> std::optional<absl::Status> {
    if (call == DiskCall::Read && node.file_system.read_count % 2 == 1) return absl::OkStatus();
    return std::nullopt;
  };
  EXPECT_EQ(scan_shard(first_id), absl::OkStatus());
}

TEST_F(SliceRecoveryTest, RecoveryRemovesUnfinishedFilesBeforeItNeedsSpace) {
  save_shards();
  install_lists(1000, 10, ShardId{3});
  node.file_system.intercept = [&](DiskCall call, auto& /*path*/) -> std::optional<absl::Status> {
    if (call != DiskCall::Replace || node.list_paths(".base").size() == 1) return std::nullopt;
    return absl::ResourceExhaustedError("no space left on device");
  };
  ASSERT_EQ(node.restart_node(), absl::OkStatus());
  EXPECT_THAT(get_store().list_shards(), ElementsAre(first_id, second_id));
}

}  // namespace
}  // namespace hivegraph::slices::testing
