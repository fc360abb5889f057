// How RocksDbEngine handles damaged files and failed reads.
#include <fcntl.h>
#include <fstream>
#include "storage/engine/compaction_policy.h"
#include "storage/key_ranges.h"
#include "storage/patch.h"
#include "storage/testing/engine_fixture.h"

namespace hivegraph::storage {
namespace {

class EngineDamageTest : public RocksDbEngineTest {
 protected:
  using Model = std::map<std::string, std::string>;

  void SetUp() override { ASSERT_EQ(open_engine(), absl::OkStatus()); }

  absl::Status open_engine() {
    engine_.reset();
    ASSIGN_OR_RETURN(engine_, open_rocksdb_engine(options_));
    return absl::OkStatus();
  }

  void write_model_rows(size_t row_count, size_t value_size) {
    write_rows(0, row_count, value_size);
    for (size_t index = 0; index < row_count; ++index)
      model_[make_key(index)].assign(value_size, 'v');
  }

  // Leaves one sorted run of several tables, and the engine closed.
  void write_compacted_run() {
    write_model_rows(1000, 1001);
    write_model_rows(1000, 1000);
    ASSERT_NO_FATAL_FAILURE(compact_tables());
    ASSERT_GT(engine_->get_statistics().file_count, 2);
    engine_.reset();
  }

  void compact_tables() {
    options_.idle_interval = 5ms;
    ASSERT_EQ(open_engine(), absl::OkStatus());
    for (int attempt = 0; engine_->get_statistics().sorted_run_count > 1; ++attempt) {
      ASSERT_LT(attempt, 3000);
      std::this_thread::sleep_for(10ms);
    }
    options_.idle_interval = 1h;
    ASSERT_EQ(open_engine(), absl::OkStatus());
  }

  std::vector<std::string> list_files(std::string_view name_part) const {
    std::vector<std::string> paths;
    for (const auto& entry : fs::directory_iterator(directory_)) {
      if (entry.path().filename().string().find(name_part) != std::string::npos) {
        paths.push_back(entry.path());
      }
    }
    std::erase_if(paths, [](const std::string& path) { return path.ends_with(".trash"); });
    std::ranges::sort(paths);
    return paths;
  }

  static void flip_bit(const std::string& path, size_t offset, size_t bit_index) {
    std::fstream file(path);
    const int byte = file.seekg(offset).get();
    ASSERT_TRUE(file.seekp(offset).put(static_cast<char>(byte ^ (1 << bit_index))).flush());
  }

  void save_files() {
    engine_.reset();
    fs::copy(directory_, saved_directory_, fs::copy_options::recursive);
  }

  void restore_files() {
    engine_.reset();
    fs::remove_all(directory_);
    fs::copy(saved_directory_, directory_, fs::copy_options::recursive);
  }

  // A scan ends at the first damaged range.
  void find_all_damage() {
    for (bool has_failed = true; std::exchange(has_failed, false);) {
      for (const KeyRange& range : list_intact_ranges()) {
        has_failed |= absl::IsDataLoss(
            engine_->create_snapshot()->scan(range, [](auto, auto) { return true; }));
      }
    }
  }

  std::vector<KeyRange> list_intact_ranges() const {
    std::vector<KeyRange> ranges = {{"a", "z"}};
    for (const KeyRange& range : engine_->get_damaged_ranges()) subtract_range(ranges, range);
    return ranges;
  }

  // Checks that each key either is in a damaged range and fails, or reads as in the model.
  size_t count_damaged_keys() {
    find_all_damage();
    const auto snapshot = engine_->create_snapshot();
    const std::vector<KeyRange> damaged_ranges = engine_->get_damaged_ranges();
    for (const KeyRange& range : list_intact_ranges()) {
      EXPECT_TRUE(scan_rows(*snapshot, range) ==
                  Rows(model_.lower_bound(range.start), model_.lower_bound(range.end)));
    }
    const auto expect_intact = [&](std::string_view key, std::string_view /*value*/) {
      EXPECT_FALSE(contains_key(damaged_ranges, key));
      return true;
    };
    EXPECT_EQ(absl::IsDataLoss(snapshot->scan({"a", "z"}, expect_intact)), !damaged_ranges.empty());

    std::vector<std::string> intact_keys;
    std::vector<std::string> expected_values;
    for (const auto& [key, value] : model_) {
      EXPECT_TRUE(engine_->may_contain(key)) << key;
      if (contains_key(damaged_ranges, key)) {
        EXPECT_TRUE(absl::IsDataLoss(read_values(*engine_, {key}).status())) << key;
      } else {
        intact_keys.push_back(key);
        expected_values.push_back(value);
      }
      if (HasFailure()) return 0;
    }
    const auto values = load_values(*engine_, intact_keys);
    EXPECT_TRUE(values.ok() && *values == expected_values) << values.status();
    return model_.size() - intact_keys.size();
  }

  void replace_damaged_ranges() {
    const auto batch = engine_->create_batch();
    const std::vector<KeyRange> ranges = engine_->get_damaged_ranges();
    for (const KeyRange& range : ranges) ASSERT_TRUE(batch->delete_range(range).ok());
    for (const auto& [key, value] : model_) {
      if (contains_key(ranges, key)) ASSERT_TRUE(batch->put(key, value).ok());
    }
    ASSERT_EQ(batch->commit(), absl::OkStatus());
  }

  RocksDbOptions options_{.directory = directory_,
                          .memory_bytes = 4 * mebibyte,
                          .idle_interval = 1h,
                          .option_overrides = "target_file_size_base=200000",
                          .sequence_path = temporary_directory_.get_path("sequence")};
  const std::string saved_directory_ = temporary_directory_.get_path("saved");
  Model model_;
};

TEST_F(EngineDamageTest, ConfinesDamagedFirstBlockOfTableToItsKeysUntilReplaced) {
  ASSERT_NO_FATAL_FAILURE(write_compacted_run());
  flip_bit(list_files(".sst").at(1), 100, 0);
  for (int open_count = 0; open_count < 2; ++open_count) {
    ASSERT_EQ(open_engine(), absl::OkStatus());
    EXPECT_THAT(count_damaged_keys(), testing::AllOf(testing::Gt(0), testing::Lt(10)));
  }
  auto old_snapshot = engine_->create_snapshot();
  replace_damaged_ranges();
  EXPECT_EQ(count_damaged_keys(), 0);
  EXPECT_TRUE(absl::IsDataLoss(old_snapshot->scan({"a", "z"}, [](auto, auto) { return true; })));
  old_snapshot.reset();
  ASSERT_EQ(open_engine(), absl::OkStatus());
  EXPECT_EQ(count_damaged_keys(), 0);
}

TEST_F(EngineDamageTest, ReadsKeysThatTheReplacementOfADamagedBlockLacks) {
  ASSERT_NO_FATAL_FAILURE(write_compacted_run());
  flip_bit(list_files(".sst").at(1), 100, 0);
  ASSERT_EQ(open_engine(), absl::OkStatus());
  ASSERT_GT(count_damaged_keys(), 0);
  const std::vector<KeyRange> ranges = engine_->get_damaged_ranges();
  std::vector<std::string> keys;
  std::vector<std::string> expected_values;
  for (const auto& [key, value] : model_) {
    keys.push_back(key);
    expected_values.push_back(contains_key(ranges, key) ? "" : value);
  }
  std::erase_if(model_, [&](const auto& row) { return contains_key(ranges, row.first); });
  replace_damaged_ranges();
  const auto values = read_values(*engine_, keys);
  ASSERT_EQ(values.status(), absl::OkStatus());
  EXPECT_TRUE(*values == expected_values);
}

TEST_F(EngineDamageTest, KeepsReplacementWhenDamagedBlockBecomesReadable) {
  ASSERT_NO_FATAL_FAILURE(write_compacted_run());
  options_.maintenance_delay = 1h;
  const std::string path = list_files(".sst").at(1);
  flip_bit(path, 100, 0);
  ASSERT_EQ(open_engine(), absl::OkStatus());
  ASSERT_GT(count_damaged_keys(), 0);
  for (auto& [key, value] : model_) {
    if (contains_key(engine_->get_damaged_ranges(), key)) value = "replaced";
  }
  replace_damaged_ranges();
  flip_bit(path, 100, 0);
  EXPECT_EQ(count_damaged_keys(), 0);
}

TEST_F(EngineDamageTest, CompactsDamagedAndMissingTablesUnderPatches) {
  ASSERT_NO_FATAL_FAILURE(write_compacted_run());
  const std::vector<std::string> tables = list_files(".sst");
  flip_bit(tables.at(1), 100, 0);
  fs::remove(tables.at(2));
  ASSERT_EQ(open_engine(), absl::OkStatus());
  const size_t damaged_count = count_damaged_keys();
  EXPECT_THAT(damaged_count, testing::AllOf(testing::Gt(100), testing::Lt(250)));

  const std::string inserted(500, 'p');
  ByteBuffer patch;
  append_splice(Splice(900, 0, inserted), patch);
  auto batch = engine_->create_batch();
  for (auto& [key, value] : model_) {
    value.insert(900, inserted);
    ASSERT_TRUE(batch->patch(key, patch.view()).ok());
  }
  ASSERT_EQ(std::exchange(batch, nullptr)->commit(), absl::OkStatus());
  ASSERT_NO_FATAL_FAILURE(compact_tables());
  EXPECT_FALSE(fs::exists(tables[1]));
  EXPECT_EQ(count_damaged_keys(), damaged_count);
  replace_damaged_ranges();
  EXPECT_EQ(count_damaged_keys(), 0);
}

TEST_F(EngineDamageTest, KeepsCompactingBesideRangeThatIsNeverRepaired) {
  ASSERT_NO_FATAL_FAILURE(write_compacted_run());
  const std::vector<std::string> tables = list_files(".sst");
  flip_bit(tables.at(1), 100, 0);
  fs::remove(tables.at(2));
  options_.idle_interval = 5ms;
  ASSERT_EQ(open_engine(), absl::OkStatus());
  const size_t damaged_count = count_damaged_keys();
  // Each commit goes to level 0, and its merge takes a level.
  for (int commit_count = 0; commit_count < 2 * level_count; ++commit_count) {
    write_model_rows(1000, 1000);
    ASSERT_LT(engine_->get_statistics().sorted_run_count, 2 * max_run_count) << commit_count;
  }
  ASSERT_NO_FATAL_FAILURE(compact_tables());
  EXPECT_LT(engine_->get_statistics().disk_size_bytes, 2 * mebibyte);
  EXPECT_EQ(count_damaged_keys(), damaged_count);
}

TEST_F(EngineDamageTest, ReclaimsDeletedRowsBesideMissingTable) {
  for (const size_t value_size : {1001, 1000}) write_model_rows(8000, value_size);
  ASSERT_NO_FATAL_FAILURE(compact_tables());
  engine_.reset();
  fs::remove(list_files(".sst").at(0));
  options_.idle_interval = 5ms;
  ASSERT_EQ(open_engine(), absl::OkStatus());
  write_rows(2000, 8000, /*value_size=*/0);
  EXPECT_TRUE(wait_for_disk_size_below(4 * mebibyte));
}

TEST_F(EngineDamageTest, ReadsNoWrongRowAfterBitFlipInAnyPartOfTable) {
  write_model_rows(6000, 2);
  // The second table gets partitions. It has values, patches, deletions and a range deletion.
  options_.memory_bytes = 16 * kibibyte;
  ASSERT_EQ(open_engine(), absl::OkStatus());
  ByteBuffer patch;
  append_splice(Splice(2, 0, "p"), patch);
  auto batch = engine_->create_batch();
  for (size_t index = 0; index < 5000; ++index) {
    std::string& value = model_[make_key(index)];
    value = std::array{"new", "vvp", ""}[index % 3];
    ASSERT_TRUE((index % 3 == 1 ? batch->patch(make_key(index), patch.view())
                                : batch->put(make_key(index), value))
                    .ok());
  }
  ASSERT_TRUE(batch->delete_range({make_key(5500), "y"}).ok());
  ASSERT_EQ(std::exchange(batch, nullptr)->commit(), absl::OkStatus());
  std::erase_if(model_,
                [](const auto& row) { return row.second.empty() || row.first >= make_key(5500); });
  options_.memory_bytes = 4 * mebibyte;
  save_files();

  std::vector<std::string> deleted_keys;
  for (size_t index = 0; index < 6000; ++index) {
    if (!model_.contains(make_key(index))) deleted_keys.push_back(make_key(index));
  }
  std::set<size_t> damaged_counts;
  for (const std::string& path : list_files(".sst")) {
    // The parts of a table shrink toward its end.
    const size_t size_bytes = fs::file_size(path);
    for (size_t distance = 1; distance <= size_bytes; distance += 7 + (distance / 2)) {
      SCOPED_TRACE(fmt::format("{} bytes before the end of {}", distance, path));
      restore_files();
      flip_bit(path, size_bytes - distance, distance % 8);
      fs::remove(options_.sequence_path);
      ASSERT_EQ(open_engine(), absl::OkStatus());
      // Scans skip the blocks below the range deletion, so only these lookups find their damage.
      for (const std::string& key : deleted_keys) {
        const auto values = read_values(*engine_, {key});
        ASSERT_TRUE(values.ok() ? values->front().empty() : absl::IsDataLoss(values.status()))
            << key;
      }
      damaged_counts.insert(count_damaged_keys());
      replace_damaged_ranges();
      ASSERT_EQ(count_damaged_keys(), 0);
      const auto deleted_values = read_values(*engine_, deleted_keys);
      ASSERT_EQ(deleted_values.status(), absl::OkStatus());
      EXPECT_THAT(*deleted_values, testing::Each(""));
      ASSERT_FALSE(HasFailure());
    }
  }
  // A filter costs no key, a data block its own, and other metadata the whole table.
  EXPECT_THAT(damaged_counts, testing::IsSupersetOf({size_t{0}, model_.size()}));
  EXPECT_LT(*damaged_counts.upper_bound(0), 500);
}

TEST_F(EngineDamageTest, ConfinesTruncatedTableOrOverwrittenFooterToItsRange) {
  ASSERT_NO_FATAL_FAILURE(write_compacted_run());
  save_files();
  const std::string path = list_files(".sst").at(1);
  const std::string original = file_system_.read_file(path).value();
  std::vector<std::string> contents = {"", original.substr(0, 50), original.substr(0, 5000)};
  for (size_t offset = original.size() - 53; offset < original.size() - 42; ++offset) {
    // The largest varint, and one that does not end within its maximum size.
    contents.emplace_back(original).replace(offset, 10, std::string(9, '\xff') + '\1');
    contents.emplace_back(original).replace(offset, 10, 10, '\x80');
  }
  for (const std::string& content : contents) {
    restore_files();
    ASSERT_TRUE(file_system_.write_file(path, content).ok());
    ASSERT_EQ(open_engine(), absl::OkStatus());
    const size_t damaged_count = count_damaged_keys();
    EXPECT_LT(damaged_count, 250);
    if (content.size() < original.size()) EXPECT_GT(damaged_count, 100);
  }
}

TEST_F(EngineDamageTest, FindsDamageInLookupWhileOpen) {
  ASSERT_NO_FATAL_FAILURE(write_compacted_run());
  ASSERT_EQ(open_engine(), absl::OkStatus());
  flip_bit(list_files(".sst").at(0), 100, 0);
  EXPECT_TRUE(absl::IsDataLoss(load_values(*engine_, {make_key(50), make_key(0)}).status()));
  EXPECT_THAT(count_damaged_keys(), testing::AllOf(testing::Gt(0), testing::Lt(10)));
}

TEST_F(EngineDamageTest, ReportsFailedSystemCallAsInternalError) {
  options_.option_overrides = "target_file_size_base=50000";
  ASSERT_NO_FATAL_FAILURE(write_compacted_run());
  const auto open_and_scan = [this] {
    RETURN_IF_ERROR(open_engine());
    return engine_->create_snapshot()->scan({"a", "z"}, [](auto, auto) { return true; });
  };
  // RocksDB opens some of the tables at once, and the others on their first read.
  for (const std::string& path : list_files(".sst")) {
    fs::rename(path, saved_directory_);
    fs::create_directory(path);  // Reads fail with EISDIR.
    EXPECT_EQ(open_and_scan().code(), absl::StatusCode::kInternal);
    fs::remove(path);
    fs::create_symlink(path, path);  // open() and stat() fail with ELOOP.
    EXPECT_EQ(open_and_scan().code(), absl::StatusCode::kInternal);
    fs::rename(saved_directory_, path);
  }
  ASSERT_EQ(open_engine(), absl::OkStatus());
  EXPECT_EQ(count_damaged_keys(), 0);
}

TEST_F(EngineDamageTest, StoresNoCompactionThatFailedToReadTable) {
  ASSERT_NO_FATAL_FAILURE(write_compacted_run());
  const fs::path path = fs::canonical(list_files(".sst").at(1));
  ASSERT_EQ(open_engine(), absl::OkStatus());
  write_model_rows(500, 999);
  // No compaction starts while the disk is full.
  const auto free_bytes = std::make_shared<std::atomic<uint64_t>>(0);
  options_.get_free_disk_bytes = [free_bytes] { return free_bytes->load(); };
  options_.idle_interval = 5ms;
  ASSERT_EQ(open_engine(), absl::OkStatus());
  // Reads of the open table fail with EISDIR from now on.
  const int replacement = open(directory_.c_str(), O_RDONLY | O_CLOEXEC);
  for (const auto& entry : fs::directory_iterator("/proc/self/fd")) {
    if (std::error_code error; fs::read_symlink(entry, error) == path) {
      dup2(replacement, std::stoi(entry.path().filename()));
    }
  }
  close(replacement);
  *free_bytes = 1024 * mebibyte;
  for (int attempt = 0; read_values(*engine_, {make_key(0)}).ok(); ++attempt) {
    ASSERT_LT(attempt, 3000);
    std::this_thread::sleep_for(10ms);
  }
  std::this_thread::sleep_for(100ms);  // Lets the compaction reach its end.
  EXPECT_TRUE(absl::IsInternal(
      engine_->create_snapshot()->scan({"a", "z"}, [](auto, auto) { return true; })));
  EXPECT_TRUE(engine_->may_contain("absent"));
  ASSERT_EQ(open_engine(), absl::OkStatus());
  EXPECT_EQ(count_damaged_keys(), 0);
}

TEST_F(EngineDamageTest, RefusesManifestWithAnyFlippedByteAndKeepsTables) {
  options_.sequence_path.clear();  // As in a store of format version 1.
  for (const size_t value_size : {1, 2}) write_rows(0, 1, value_size);
  engine_.reset();
  const std::vector<std::string> tables = list_files(".sst");
  for (const std::string& path : {list_files("MANIFEST-").back(), directory_ + "/CURRENT"}) {
    for (size_t offset = 0; offset < fs::file_size(path); ++offset) {
      flip_bit(path, offset, 2);
      ASSERT_EQ(open_engine().code(), absl::StatusCode::kDataLoss) << path << " at " << offset;
      flip_bit(path, offset, 2);
    }
  }
  EXPECT_EQ(list_files(".sst"), tables);
  EXPECT_EQ(open_engine(), absl::OkStatus());
}

TEST_F(EngineDamageTest, AcceptsTornManifestRecordOnlyIfCommitDidNotReturn) {
  write_model_rows(1, 1);
  const std::string first_sequence = file_system_.read_file(options_.sequence_path).value();
  write_rows(0, 1, 2);
  engine_.reset();
  const std::string path = list_files("MANIFEST-").back();
  fs::resize_file(path, fs::file_size(path) - 1);
  EXPECT_TRUE(absl::IsDataLoss(open_engine()));
  ASSERT_TRUE(file_system_.write_file(options_.sequence_path, first_sequence).ok());
  ASSERT_EQ(open_engine(), absl::OkStatus());
  EXPECT_EQ(count_damaged_keys(), 0);
}

TEST_F(EngineDamageTest, RefusesOlderOrEmptyDirectory) {
  write_rows(0, 1, 1);
  save_files();
  ASSERT_EQ(open_engine(), absl::OkStatus());
  write_rows(0, 1, 2);
  restore_files();
  EXPECT_TRUE(absl::IsDataLoss(open_engine()));
  fs::remove_all(directory_);
  EXPECT_TRUE(absl::IsDataLoss(open_engine()));
}

TEST_F(EngineDamageTest, KeepsCompactionOutputsThatManifestHasLost) {
  for (const size_t value_size : {1001, 1000}) write_model_rows(1000, value_size);
  const std::string old_manifest = file_system_.read_file(list_files("MANIFEST-").back()).value();
  ASSERT_NO_FATAL_FAILURE(compact_tables());
  engine_.reset();
  const std::vector<std::string> tables = list_files(".sst");
  ASSERT_TRUE(file_system_.write_file(list_files("MANIFEST-").back(), old_manifest).ok());
  // Without the sequence file, the lost records can include commits.
  fs::rename(options_.sequence_path, saved_directory_);
  EXPECT_TRUE(absl::IsDataLoss(open_engine()));
  EXPECT_EQ(list_files(".sst"), tables);

  fs::rename(saved_directory_, options_.sequence_path);
  const fs::path unlisted_directory =
      fs::path(directory_) / "unlisted" / fs::path(list_files("MANIFEST-").back()).filename();
  for (int open_count = 0; open_count < 2; ++open_count) {
    ASSERT_EQ(open_engine(), absl::OkStatus());
    EXPECT_EQ(count_damaged_keys(), model_.size());
    for (const fs::path table : tables)
      EXPECT_TRUE(fs::exists(unlisted_directory / table.filename()));
  }
  replace_damaged_ranges();
  ASSERT_EQ(open_engine(), absl::OkStatus());
  EXPECT_EQ(count_damaged_keys(), 0);
  EXPECT_FALSE(fs::exists(unlisted_directory));
}

}  // namespace
}  // namespace hivegraph::storage
