// tests/integration/resharded_cluster_fixture.py describes the three old stores.
#include "legacy/upgrade.h"

#include <gmock/gmock.h>
#include <xxhash.h>

#include <filesystem>

#include "cluster/metadata.h"
#include "cluster/progress_files.h"
#include "cluster/record_file.h"
#include "kv/replica/log_record_format.h"
#include "kv/replica/untranslated_entries.h"
#include "legacy/log_translator.h"
#include "legacy/rocksdb_damage.h"
#include "legacy/testing/stored_rows.h"
#include "runtime/system_runtime.h"
#include "simulated_runtime/simulation.h"
#include "slices/testing/faulty_file_system.h"
#include "storage/key_ranges.h"
#include "storage/log/recovery.h"

namespace hivegraph::legacy {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

const std::string store_path = "/data/store";

// Everything that a node recovers from a converted store.
struct Contents {
  bool operator==(const Contents&) const = default;

  std::map<ShardId, std::string> replicas;
  std::string reactor_state;
  RowMap rows;
  std::vector<KeyRange> damaged_ranges;
  storage::LogPosition log_position = 0;
};

class OldStore {
 public:
  explicit OldStore(size_t node_index, uint64_t seed = 1) : simulation_(seed) {
    const std::string root = fmt::format("{}/node{}", FIXTURE_DIRECTORY, node_index);
    for (const auto& entry : std::filesystem::recursive_directory_iterator(root)) {
      const std::string path = "/data" + entry.path().string().substr(root.size());
      if (entry.is_directory()) {
        EXPECT_TRUE(disk.create_directories(path).ok());
        continue;
      }
      std::string content = get_system_file_system().read_file(entry.path()).value();
      if (path.ends_with(".segment")) shrink_segment(content);
      // The log rebuilds this file from the size of its segments.
      if (!path.ends_with("/FORMAT")) write_file(path, content);
    }
    EXPECT_TRUE(storage::SegmentDirectory::open_directory(disk, {store_path + "/log"}).ok());
    disk.enable_directory_syncs();
  }

  // With `mutation_count`, the process crashes after that many disk mutations.
  absl::Status upgrade_store(std::optional<size_t> mutation_count = {}) {
    simulation::SimulatedRuntime runtime(machine_);
    if (mutation_count) {
      runtime.crash_after_disk_mutations(*mutation_count, {.loses_unsynced_writes = false});
    }
    absl::Status status = upgrade_data_directory(runtime, "/data", options);
    runtime.crash({.loses_unsynced_writes = false});
    return status;
  }

  Contents read_contents(const std::string& path = store_path) {
    simulation::SimulatedRuntime runtime(machine_, /*reactor_count=*/2);
    const auto directory =
        slices::SliceDirectory::open(runtime, kv::create_directory_options(path + "/slices", {}))
            .value();
    state = kv::read_checkpoints(*directory, 2).value();
    Contents contents{.reactor_state = encode(state.reactor_state)};
    const auto segments = storage::SegmentDirectory::open_directory(disk, {path + "/log"}).value();
    contents.log_position =
        storage::recover_log(
            segments, [&](std::string_view record) { return kv::replay_log_record(record, state); })
            .value()
            .end_position;
    for (const auto& [shard, stored] : state.replicas) {
      contents.replicas[shard] = encode(stored.record) + stored.machine_state;
      const std::vector<KeyRange> ranges = read_image_rows(*directory, stored.rows, contents.rows);
      EXPECT_EQ(stored.rows.is_damaged, !ranges.empty());
      std::ranges::copy(ranges, std::back_inserter(contents.damaged_ranges));
    }
    runtime.crash({.loses_unsynced_writes = false});
    return contents;
  }

  // Also expects all other keys of the old engine to be readable.
  std::vector<KeyRange> find_engine_damage() {
    simulation::SimulatedRuntime runtime(machine_);
    const auto engine = open_engine_reader(disk, store_path).value();
    const std::vector<KeyRange> damaged_ranges = engine->find_damage({runtime, 1}).value();
    std::vector<KeyRange> intact_ranges = {{"", "z"}};
    for (const KeyRange& range : damaged_ranges) storage::subtract_range(intact_ranges, range);
    for (const KeyRange& range : intact_ranges) {
      EXPECT_EQ(engine->scan_values(range, [](auto, auto) { return absl::OkStatus(); }),
                absl::OkStatus());
    }
    runtime.crash({.loses_unsynced_writes = false});
    return damaged_ranges;
  }

  Contents upgrade_and_read() {
    EXPECT_EQ(upgrade_store(), absl::OkStatus());
    return read_contents();
  }

  // By path. Without the files of an unfinished conversion.
  RowMap read_files(const std::string& path = store_path) const {
    RowMap files;
    for (auto& [name, inode] : disk.copy_image()) {
      if (name.starts_with(path) && !name.starts_with(path + "/conversion")) {
        files[name.substr(path.size())] = std::move(inode.content);
      }
    }
    return files;
  }

  bool has_file(const std::string& name) const {
    return disk.get_identity(store_path + "/" + name).ok();
  }
  void write_file(const std::string& path, std::string_view content) const {
    EXPECT_EQ(disk.write_file(path, content), absl::OkStatus());
  }
  std::string& get_content(const std::string& name) const {
    return disk.open_inode(store_path + "/" + name).value()->content;
  }
  uint32_t get_version() const { return load_value<uint32_t>(get_content("identity").data()); }
  void set_version(uint32_t version) const {
    const std::string path = store_path + "/identity";
    const std::string identity = cluster::read_record_payload(disk, path).value();
    EXPECT_EQ(cluster::write_record_file(disk, path, identity, version), absl::OkStatus());
  }

 private:
  // Creating segments of the original size would take most of the time.
  static void shrink_segment(std::string& content) {
    constexpr size_t size_bytes = 4 * mebibyte;
    EXPECT_EQ(content.find_first_not_of('\0', size_bytes), std::string::npos);
    content.resize(size_bytes);
  }

  simulation::Simulation simulation_;
  simulation::Machine& machine_ = simulation_.add_machine("node");

 public:
  simulation::SimulatedDisk& disk = machine_.disk;
  ConversionOptions options;
  kv::RecoveredState state;  // Of the last read_contents().
};

const Contents& get_expected_contents(size_t node_index) {
  static const std::array contents = {OldStore(0).upgrade_and_read(),
                                      OldStore(1).upgrade_and_read(),
                                      OldStore(2).upgrade_and_read()};
  return contents.at(node_index);
}

// Returns the keys of `expected` that `actual` lacks outside its damaged ranges, or has wrong.
std::vector<std::string> list_wrong_keys(const Contents& actual, const Contents& expected) {
  RowMap intact_rows = expected.rows;
  std::erase_if(intact_rows, [&](const auto& row) {
    return storage::contains_key(actual.damaged_ranges, row.first);
  });
  RowMap difference;
  std::ranges::set_symmetric_difference(intact_rows, actual.rows,
                                        std::inserter(difference, difference.end()));
  std::vector<std::string> keys;
  for (const auto& [key, value] : difference) keys.push_back(key);
  return keys;
}

TEST(UpgradeTest, NodesWithDifferentCheckpointsAndTailsTranslateEachEntryAlike) {
  std::map<std::pair<ShardId, raft::Position>, std::string> payloads;
  std::map<ShardId, std::set<raft::Index>> base_indexes;
  std::map<ShardId, std::set<size_t>> last_indexes;
  std::multiset<kv::ControlKind> control_kinds;
  size_t compared_count = 0;
  for (const size_t node_index : {0, 1, 2}) {
    OldStore store(node_index);
    EXPECT_THAT(store.upgrade_and_read().damaged_ranges, IsEmpty());
    EXPECT_FALSE(store.has_file("engine") || store.has_file("changes") ||
                 store.has_file("conversion") || store.has_file("unconverted"));
    for (const auto& [shard, stored] : store.state.replicas) {
      const raft::PersistentState& raft = stored.record.raft;
      EXPECT_FALSE(raft.hard_state.is_damaged);
      base_indexes[shard].insert(raft.base.index);
      if (!raft.entries.empty()) last_indexes[shard].insert(raft.entries.back().position.index);
      for (const raft::Entry& entry : raft.entries) {
        if (entry.kind != raft::EntryKind::Command) continue;
        const kv::EntryPayload payload = kv::parse_entry_payload(*entry.payload);
        ASSERT_NE(payload.kind, kv::PayloadKind::LegacyCommands);
        if (payload.kind == kv::PayloadKind::Control) {
          control_kinds.insert(decode_trusted<kv::ControlCommand>(payload.body).kind);
        }
        const auto [first, is_new] = payloads.try_emplace({shard, entry.position}, *entry.payload);
        ASSERT_EQ(first->second, std::string_view(*entry.payload));
        compared_count += static_cast<size_t>(!is_new);
      }
    }
  }
  const auto differs = [](const auto& entry) { return entry.second.size() > 1; };
  EXPECT_GT(compared_count, 500);
  EXPECT_GT(std::ranges::count_if(base_indexes, differs), 5);
  EXPECT_GT(std::ranges::count_if(last_indexes, differs), 5);
  EXPECT_GT(control_kinds.count(kv::ControlKind::Split), 10);
  EXPECT_GT(control_kinds.count(kv::ControlKind::CommitMerge), 3);
}

// An offline replay applies each prefix of the log.
TEST(UpgradeTest, EntriesOfARightShardFollowItsSplitAndPrecedeItsMerge) {
  OldStore store(1);
  ASSERT_EQ(store.upgrade_store(), absl::OkStatus());
  std::set<ShardId> written_shards;
  std::set<ShardId> absorbed_shards;
  const auto check_write = [&](const kv::LogRecord& write) {
    EXPECT_FALSE(absorbed_shards.contains(write.name.shard));
    written_shards.insert(write.name.shard);
    for (const raft::Entry& entry : write.entries) {
      const std::optional<RangeChange> change = find_range_change(entry);
      if (!change) continue;
      EXPECT_EQ(written_shards.contains(change->right_shard), change->is_merge);
      if (change->is_merge) absorbed_shards.insert(change->right_shard);
    }
    return absl::OkStatus();
  };
  const auto segments =
      storage::SegmentDirectory::open_directory(store.disk, {store_path + "/log"});
  ASSERT_TRUE(storage::recover_log(segments.value(), [&](std::string_view record) {
                return kv::visit_log_records(record, check_write);
              }).ok());
  EXPECT_FALSE(absorbed_shards.empty());
}

TEST(UpgradeTest, ResultIsEqualIfEachShardNeedsAPassOfItsOwn) {
  OldStore store(1);
  store.options.memory_bytes = 1;
  store.options.slice_limits.max_base_bytes = 4 * kibibyte;
  EXPECT_TRUE(store.upgrade_and_read() == get_expected_contents(1));
}

// The parameter selects every fourth mutation, so that the parts can run concurrently.
using UpgradeCrashTest = testing::TestWithParam<size_t>;
INSTANTIATE_TEST_SUITE_P(Part, UpgradeCrashTest, testing::Range<size_t>(0, 4));

TEST_P(UpgradeCrashTest, PowerLossBeforeAnyMutationLeavesTheOldStoreOrTheWholeNewOne) {
  const RowMap old_files = OldStore(1).read_files();
  for (size_t count = GetParam();; count += 4) {
    SCOPED_TRACE(fmt::format("mutation_count {}", count));
    OldStore store(1, /*seed=*/count);
    if (store.upgrade_store(count).ok()) {
      EXPECT_GT(count, 100);
      return;
    }
    store.disk.lose_unsynced_writes();
    if (store.get_version() == 6) {
      RowMap files = store.read_files();
      std::erase_if(files, [](const auto& file) { return file.first.ends_with(".tmp"); });
      ASSERT_TRUE(files == old_files);
    }
    store.upgrade_store(count % 16).IgnoreError();
    store.disk.lose_unsynced_writes();
    ASSERT_EQ(store.upgrade_store(), absl::OkStatus());
    store.disk.lose_unsynced_writes();
    ASSERT_EQ(store.get_version(), cluster::store_format_version);
    ASSERT_FALSE(store.has_file("engine") || store.has_file("conversion"));
    ASSERT_TRUE(store.read_contents() == get_expected_contents(1));
  }
}

TEST(UpgradeTest, RepeatedCrashesKeepTheConvertedShards) {
  size_t required_count = 100;
  while (!OldStore(0).upgrade_store(required_count).ok()) required_count += 20;
  OldStore store(0);
  store.options.progress_interval = 0s;
  for (int attempt = 0; !store.upgrade_store(required_count - 40).ok(); ++attempt) {
    ASSERT_LT(attempt, 10);
    store.disk.lose_unsynced_writes();
  }
  EXPECT_TRUE(store.read_contents() == get_expected_contents(0));
}

TEST(UpgradeTest, DiscardsTheShardsThatItConvertedFromAnotherCheckpoint) {
  OldStore earlier_store(1);
  earlier_store.options.progress_interval = 0s;
  ASSERT_FALSE(earlier_store.upgrade_store(100).ok());
  OldStore store(0);
  const std::string path = store_path + "/conversion/slices";
  ASSERT_TRUE(store.disk.create_directories(path).ok());
  const RowMap files = earlier_store.read_files(path + "/");
  ASSERT_GT(files.size(), 4);
  for (const auto& [name, content] : files)
    store.write_file(fmt::format("{}/{}", path, name), content);
  EXPECT_TRUE(store.upgrade_and_read() == get_expected_contents(0));
}

TEST(UpgradeTest, SmallDiskIsRefusedBeforeAnyMutation) {
  OldStore store(1);
  store.disk.set_free_bytes(store.options.disk_reserve_bytes + mebibyte);
  const RowMap files = store.read_files();
  EXPECT_THAT(store.upgrade_store().ToString(),
              testing::ContainsRegex("needs [0-9]+ MiB of free disk space, but there are 65 MiB"));
  EXPECT_TRUE(store.read_files() == files);
  EXPECT_FALSE(store.has_file("conversion"));
  store.disk.set_free_bytes(100 * mebibyte);
  EXPECT_TRUE(store.upgrade_and_read() == get_expected_contents(1));
}

TEST(UpgradeTest, UnreleasedAndUnknownVersionsAreRefusedBeforeAnyMutation) {
  for (const auto& [version, message] : {std::pair(7, "an unreleased form of store version 7"),
                                         std::pair(8, "has store format version 8")}) {
    OldStore store(1);
    store.set_version(version);
    EXPECT_THAT(store.upgrade_store(/*mutation_count=*/0).ToString(), HasSubstr(message));
  }
}

// Expects an exact conversion or else damaged replicas. Returns whether there are any.
bool upgrade_damaged_store(OldStore& store, size_t node_index) {
  const RowMap old_files = store.read_files(store_path + "/engine");
  const Contents contents = store.upgrade_and_read();
  EXPECT_FALSE(store.has_file("invalid"));
  EXPECT_THAT(list_wrong_keys(contents, get_expected_contents(node_index)), IsEmpty());
  if (contents.damaged_ranges.empty()) {
    EXPECT_TRUE(contents == get_expected_contents(node_index));
    return false;
  }
  EXPECT_TRUE(store.read_files(store_path + "/unconverted/engine") == old_files);
  OldStore intact_store(node_index);
  intact_store.upgrade_and_read();
  for (const auto& [shard, stored] : store.state.replicas) {
    const raft::PersistentState& raft = stored.record.raft;
    const auto& all_entries = intact_store.state.replicas.at(shard).record.raft.entries;
    EXPECT_EQ(raft.entries.size(), all_entries.size());
    const size_t count =
        std::ranges::find_if(raft.entries, kv::is_untranslated) - raft.entries.begin();
    EXPECT_TRUE(encode(std::span(raft.entries).first(count)) ==
                encode(std::span(all_entries).first(count)));
    if (count == raft.entries.size()) continue;
    EXPECT_EQ(raft.hard_state.is_damaged, stored.record.state.has_value());
  }
  return true;
}

TEST(UpgradeTest, DamagedOrMissingTableCostsOnlyItsKeys) {
  size_t damaged_count = 0;
  for (const auto& [name, content] : OldStore(2).read_files(store_path + "/engine")) {
    if (!name.ends_with(".sst")) continue;
    for (const size_t offset : {size_t{0}, content.size() / 2, content.size() - 1, SIZE_MAX}) {
      SCOPED_TRACE(fmt::format("offset {} of {}", offset, name));
      OldStore store(2);
      if (offset == SIZE_MAX) {
        ASSERT_TRUE(store.disk.remove_path(fmt::format("{}/engine{}", store_path, name)).ok());
      } else {
        store.get_content("engine" + name)[offset] ^= 1;
      }
      damaged_count += static_cast<size_t>(upgrade_damaged_store(store, 2));
    }
  }
  EXPECT_GT(damaged_count, 10);
}

const std::string large_table_name = "000013.sst";  // Of node 2.

std::vector<KeyRange> find_damage_at(std::initializer_list<size_t> offsets,
                                     const DamageRecord& record = {}) {
  OldStore store(2);
  for (const size_t offset : offsets) store.get_content("engine/" + large_table_name)[offset] ^= 1;
  const std::string payload = encode(record);
  store.write_file(store_path + "/engine/DAMAGED_RANGES",
                   std::string(view_bytes(XXH3_64bits(payload.data(), payload.size()))) + payload);
  return store.find_engine_damage();
}

TEST(UpgradeTest, TwoDamagedBlocksDoNotCostTheKeysBetweenThem) {
  const std::vector<KeyRange> ranges = find_damage_at({0, 90'000});
  EXPECT_EQ(ranges, (std::vector{find_damage_at({0}).at(0), find_damage_at({90'000}).at(0)}));
  EXPECT_LT(ranges.front().end, ranges.back().start);
}

TEST(UpgradeTest, RecordedDamageCostsNoKeyThatTheOldEngineHasReplaced) {
  const DamageRecord lost_block{{{large_table_name, /*is_unreadable=*/false, {0}}}};
  EXPECT_THAT(find_damage_at({0}, lost_block), IsEmpty());
  EXPECT_EQ(find_damage_at({0, 90'000}, lost_block), find_damage_at({90'000}));
  EXPECT_THAT(find_damage_at({0}, {{{large_table_name, /*is_unreadable=*/true}}}), IsEmpty());
  const std::vector<KeyRange> unreplaced_ranges = {{"g", "h"}};
  EXPECT_EQ(find_damage_at({0}, {lost_block.findings, unreplaced_ranges}), unreplaced_ranges);
}

TEST(UpgradeTest, DamagedPageCostsOnlyItsShards) {
  size_t damaged_count = 0;
  for (size_t offset = 0; offset < OldStore(0).get_content("engine/pages").size();
       offset += 100'000) {
    SCOPED_TRACE(fmt::format("offset {}", offset));
    OldStore store(0);
    store.get_content("engine/pages")[offset] ^= 1;
    damaged_count += static_cast<size_t>(upgrade_damaged_store(store, 0));
  }
  EXPECT_GT(damaged_count, 0);
}

TEST(UpgradeTest, IgnoresTornManifestRecordButNotALostOne) {
  const auto get_manifest = [](const OldStore& store) -> std::string& {
    const std::string& name = store.get_content("engine/CURRENT");
    return store.get_content("engine/" + name.substr(0, name.find('\n')));
  };
  OldStore torn_store(2);
  get_manifest(torn_store) += get_manifest(torn_store).substr(0, 20);
  EXPECT_TRUE(torn_store.upgrade_and_read() == get_expected_contents(2));

  OldStore truncated_store(2);
  get_manifest(truncated_store).resize(100);
  ASSERT_EQ(truncated_store.upgrade_store(), absl::OkStatus());
  EXPECT_TRUE(truncated_store.has_file("invalid") && truncated_store.has_file("engine"));
}

TEST(UpgradeTest, OneFailedOrWrongReadNeverOmitsAValue) {
  using slices::testing::DiskCall;
  for (const size_t node_index : {0, 2}) {
    OldStore store(node_index);
    slices::testing::FaultyFileSystem file_system(store.disk);
    simulation::Simulation simulation(1);
    simulation::SimulatedRuntime runtime(simulation.add_machine("other"));
    const auto read_values = [&]() -> absl::StatusOr<RowMap> {
      file_system.read_count = 0;
      ASSIGN_OR_RETURN(const auto engine, open_engine_reader(file_system, store_path));
      ASSIGN_OR_RETURN(const auto damaged_ranges, engine->find_damage({runtime, 1}));
      EXPECT_THAT(damaged_ranges, IsEmpty());
      RowMap values;
      RETURN_IF_ERROR(engine->scan_values({"a", "z"}, [&](auto key, auto value) {
        values.emplace(key, value);
        return absl::OkStatus();
      }));
      return values;
    };
    const RowMap expected_values = read_values().value();
    for (uint64_t failed_count = file_system.read_count; failed_count > 0; --failed_count) {
      for (const absl::Status& status : {absl::InternalError("I/O error"), absl::OkStatus()}) {
        file_system.intercept = [&](DiskCall call, const std::string& /*path*/) {
          const bool fails = call == DiskCall::Read && file_system.read_count == failed_count;
          return fails ? std::optional(status) : std::nullopt;
        };
        const absl::StatusOr<RowMap> values = read_values();
        ASSERT_TRUE(!values.ok() || *values == expected_values) << failed_count << status;
        ASSERT_TRUE(status.ok() || !absl::IsDataLoss(values.status())) << failed_count;
      }
    }
  }
}

TEST(UpgradeTest, RemovesTheUntranslatedEntriesThatARecoveryHasPooled) {
  OldStore store(1);
  ASSERT_TRUE(store.disk.create_directories(store_path + "/pooled-entries").ok());
  store.write_file(store_path + "/pooled-entries/1", "entries of store version 6");
  ASSERT_EQ(store.upgrade_store(), absl::OkStatus());
  EXPECT_FALSE(store.has_file("pooled-entries"));
}

TEST(UpgradeTest, ReadsDamagedChangeFileFromItsCopy) {
  OldStore store(1);
  std::ranges::fill(store.get_content("changes/0"), 0);
  EXPECT_TRUE(store.upgrade_and_read() == get_expected_contents(1));
}

TEST(UpgradeTest, StoreWithDamagedLogIsInvalidatedAndKeepsItsRowsForARecovery) {
  OldStore store(1);
  store.get_content("log/0000000001.segment")[100] ^= 1;
  const Contents contents = store.upgrade_and_read();
  EXPECT_THAT(store.get_content("invalid"), HasSubstr("has a damaged frame"));
  EXPECT_TRUE(contents.rows == get_expected_contents(1).rows);
}

TEST(UpgradeTest, StoreWithOutdatedManifestIsInvalidatedAndKeepsItsFiles) {
  OldStore store(0);
  std::string& sequence_file = store.get_content("log/ENGINE_SEQUENCE");
  const uint64_t commit_count = load_value<uint64_t>(sequence_file.data()) + 1;
  store_value(store_value(sequence_file.data(), commit_count), ~commit_count);
  const RowMap files = store.read_files(store_path + "/engine");
  ASSERT_EQ(store.upgrade_store(), absl::OkStatus());
  EXPECT_THAT(store.get_content("invalid"), HasSubstr("is older than its log"));
  EXPECT_TRUE(store.read_files(store_path + "/engine") == files);
}

TEST(UpgradeTest, ConvertsRetiredStoreOnceThereIsSpace) {
  OldStore store(1);
  ASSERT_TRUE(store.disk.rename_path(store_path, "/data/retired-1").ok());
  store.disk.set_free_bytes(mebibyte);
  ASSERT_EQ(store.upgrade_store(), absl::OkStatus());
  store.disk.set_free_bytes(100 * mebibyte);
  ASSERT_EQ(store.upgrade_store(), absl::OkStatus());
  const Contents contents = store.read_contents("/data/retired-1");
  EXPECT_TRUE(contents.rows == get_expected_contents(1).rows);
  EXPECT_TRUE(contents.replicas == get_expected_contents(1).replicas);
}

TEST(UpgradeTest, NeitherRaisesNorClearsTheSignsOfARestore) {
  for (const std::string name : {"", "log/0000000001.segment", "sentinel", "progress"}) {
    SCOPED_TRACE(name);
    OldStore store(2);
    const cluster::DataDirectory directory(store.disk, "/data");
    const auto open_progress = [&] {
      return cluster::ProgressFiles::open_files(store.disk, directory).value();
    };
    const cluster::ProgressRecord record = open_progress().get_loaded_record();
    do {
      ASSERT_EQ(open_progress().save_record(record), absl::OkStatus());
    } while (open_progress().get_loaded_record().sequence % 2 == 0);
    if (!name.empty()) store.write_file(directory.get_path(name), store.get_content(name));
    ASSERT_EQ(open_progress().are_files_original(), name.empty());
    const auto segments =
        storage::SegmentDirectory::open_directory(store.disk, {store_path + "/log"}).value();
    const storage::LogPosition position =
        storage::recover_log(segments, [](auto) { return absl::OkStatus(); }).value().end_position;

    EXPECT_EQ(store.upgrade_and_read().log_position, position);
    EXPECT_EQ(open_progress().are_files_original(), name.empty());
  }
}

TEST(UpgradeTest, OnlyAStoreThatWasCopiedBelowClusterVersion5HasPresumedLosses) {
  const auto has_presumed_loss = [](size_t node_index, rpc::ClusterVersion version) {
    OldStore store(node_index);
    cluster::Metadata metadata;
    EXPECT_TRUE(
        metadata.apply_update({.settings = cluster::ClusterSettings{7, 3, {}, version}}, 0).ok());
    EXPECT_TRUE(cluster::write_record_file(store.disk, store_path + "/metadata",
                                           encode(metadata.list_all_changes()))
                    .ok());
    store.upgrade_and_read();
    EXPECT_EQ(store.state.reactor_state.is_store_copy, node_index == 1);
    return store.state.replicas.begin()->second.record.state.value().has_presumed_loss;
  };
  EXPECT_TRUE(has_presumed_loss(1, 4));
  EXPECT_FALSE(has_presumed_loss(1, 5));
  EXPECT_FALSE(has_presumed_loss(2, 4));
}

}  // namespace
}  // namespace hivegraph::legacy
