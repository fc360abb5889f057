#include "storage/rocksdb_engine.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <linux/magic.h>
#include <sys/mman.h>
#include <sys/vfs.h>

#include <filesystem>
#include <fstream>
#include <future>
#include <thread>

#include "runtime/system_runtime.h"
#include "runtime/temporary_directory.h"
#include "simulated_runtime/simulation.h"
#include "storage/engine/compaction_policy.h"
#include "storage/key_ranges.h"
#include "storage/patch.h"

namespace hivegraph::storage {
namespace {

namespace fs = std::filesystem;
using Rows = std::vector<std::pair<std::string, std::string>>;

std::string make_key(size_t index) { return fmt::format("k{:07}", index); }

Rows scan_rows(const EngineSnapshot& snapshot, const KeyRange& range = {"a", "z"}) {
  Rows rows;
  const auto add_row = [&](std::string_view key, std::string_view value) {
    rows.emplace_back(key, value);
    return true;
  };
  EXPECT_EQ(snapshot.scan(range, add_row), absl::OkStatus());
  return rows;
}

absl::StatusOr<std::vector<std::string>> read_values(Engine& engine,
                                                     const std::vector<std::string>& keys) {
  std::vector<std::string> values;
  RETURN_IF_ERROR(engine.get_values(std::vector<std::string_view>(keys.begin(), keys.end()),
                                    [&](auto /*key*/, auto value) {
                                      values.emplace_back(value);
                                      return true;
                                    }));
  return values;
}

// Returns nullopt for each key that start_lookup() leaves to get_values().
std::vector<std::optional<std::string>> look_up_on_reactor(Engine& engine,
                                                           const std::vector<std::string>& keys) {
  std::vector<std::optional<std::string>> values(keys.size());
  if (keys.empty()) return values;
  const auto runtime = create_system_runtime({.reactor_count = 1}).value();
  size_t finished_count = 0;
  for (size_t index = 0; index < keys.size(); ++index) {
    engine.start_lookup(keys[index], runtime->get_reactor(0), [&, index](auto value) {
      values[index] = value;
      if (++finished_count == keys.size()) runtime->request_stop(absl::OkStatus());
    });
  }
  EXPECT_EQ(runtime->run(), absl::OkStatus());
  return values;
}

// Reads as a cache does.
absl::StatusOr<std::vector<std::string>> load_values(Engine& engine,
                                                     const std::vector<std::string>& keys) {
  std::vector<std::string> values;
  for (std::optional<std::string>& value : look_up_on_reactor(engine, keys)) {
    if (!value) {
      ASSIGN_OR_RETURN(const auto single_value, read_values(engine, {keys[values.size()]}));
      value = single_value.at(0);
    }
    values.push_back(*std::move(value));
  }
  return values;
}

// Counts the read system calls of the calling thread.
size_t count_read_calls(absl::FunctionRef<void()> run) {
  const auto read_counter = [] {
    std::ifstream file("/proc/thread-self/io");
    size_t count = 0;
    for (std::string name; name != "syscr:" && file >> name >> count;) {
    }
    return count;
  };
  const size_t initial_count = read_counter();
  run();
  return read_counter() - initial_count - 1;
}

bool is_on_disk(const std::string& path) {
  struct statfs attributes{};
  return statfs(path.c_str(), &attributes) == 0 &&
         (attributes.f_type == EXT4_SUPER_MAGIC || attributes.f_type == XFS_SUPER_MAGIC);
}

size_t count_cached_pages(const fs::path& path) {
  const size_t size_bytes = fs::file_size(path);
  const int descriptor = open(path.c_str(), O_RDONLY | O_CLOEXEC);
  void* mapping = mmap(nullptr, size_bytes, PROT_READ, MAP_SHARED, descriptor, 0);
  std::vector<unsigned char> page_flags((size_bytes / getpagesize()) + 1);
  EXPECT_EQ(mincore(mapping, size_bytes, page_flags.data()), 0);
  munmap(mapping, size_bytes);
  close(descriptor);
  return std::ranges::count(page_flags, 1);
}

class RocksDbEngineTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_EQ(reopen_engine(), absl::OkStatus()); }
  // Ends the calls of `get_free_disk_bytes`, which can refer to the fixture.
  void TearDown() override {
    if (engine_) engine_->begin_shutdown();
  }

  absl::Status reopen_engine(Duration idle_interval = 1h) {
    engine_.reset();
    ASSIGN_OR_RETURN(engine_, open_rocksdb_engine({directory_, 4 * mebibyte, idle_interval}));
    return absl::OkStatus();
  }

  void write_rows(size_t start, size_t end, size_t value_size) {
    const auto batch = engine_->create_batch();
    for (size_t index = start; index < end; ++index) {
      ASSERT_TRUE(batch->put(make_key(index), std::string(value_size, 'v')).ok());
    }
    ASSERT_EQ(batch->commit(), absl::OkStatus());
  }

  bool wait_for_disk_size_below(size_t size_bytes) {
    for (int attempt = 0; attempt < 3000; ++attempt) {
      if (engine_->get_statistics().disk_size_bytes < size_bytes) return true;
      std::this_thread::sleep_for(10ms);
    }
    return false;
  }

  const TemporaryDirectory temporary_directory_;
  const std::string directory_ = temporary_directory_.get_path("engine");
  FileSystem& file_system_ = get_system_file_system();
  std::unique_ptr<RocksDbEngine> engine_;
};

TEST_F(RocksDbEngineTest, CountsTheDeletedKeysThatAScanSkips) {
  std::vector<std::shared_ptr<const EngineSnapshot>> snapshots;  // They keep the tombstones.
  for (const std::string_view value : {"value", ""}) {
    const auto batch = engine_->create_batch();
    for (size_t index = 0; index < 100; ++index)
      ASSERT_TRUE(batch->put(make_key(index), value).ok());
    ASSERT_TRUE(batch->commit().ok());
    snapshots.push_back(engine_->create_snapshot());
  }
  const uint64_t initial_count = snapshots.back()->get_skipped_key_count();
  EXPECT_TRUE(scan_rows(*snapshots.back()).empty());
  EXPECT_EQ(snapshots.back()->get_skipped_key_count() - initial_count, 100);
}

TEST_F(RocksDbEngineTest, EndsMaintenanceDelayBeforeCommitsBlock) {
  constexpr Duration maintenance_delay = 60s;
  engine_.reset();
  const auto start_time = std::chrono::steady_clock::now();
  engine_ = open_rocksdb_engine({directory_, 4 * mebibyte, 1h, maintenance_delay}).value();
  for (int commit_count = 0; commit_count < 100; ++commit_count) write_rows(0, 10, 100);
  EXPECT_LT(std::chrono::steady_clock::now() - start_time, maintenance_delay);
}

TEST_F(RocksDbEngineTest, KeepsTablesOutOfPageCache) {
  if (!is_on_disk(directory_)) GTEST_SKIP() << "the test needs ext4 or XFS";
  for (int round = 0; round < 2; ++round) write_rows(0, 1000, 1000);
  ASSERT_TRUE(reopen_engine(10ms).ok());
  ASSERT_TRUE(wait_for_disk_size_below(1'500'000));
  ASSERT_TRUE(reopen_engine().ok());
  write_rows(1000, 1010, 1000);
  ASSERT_EQ(scan_rows(*engine_->create_snapshot()).size(), 1010);
  ASSERT_TRUE(read_values(*engine_, {make_key(0), make_key(1000)}).ok());
  engine_.reset();
  for (const auto& entry : fs::directory_iterator(directory_)) {
    if (entry.path().extension() == ".sst") EXPECT_EQ(count_cached_pages(entry), 0) << entry;
  }
}

TEST_F(RocksDbEngineTest, RemovesStagedFiles) {
  ASSERT_TRUE(file_system_.write_file(directory_ + "/staging/7.sst", "left by a crash").ok());
  ASSERT_TRUE(reopen_engine().ok());
  ASSERT_TRUE(engine_->create_batch()->put("key", "discarded").ok());
  write_rows(0, 1, 1);
  EXPECT_TRUE(fs::is_empty(directory_ + "/staging"));
  EXPECT_EQ(scan_rows(*engine_->create_snapshot()), (Rows{{make_key(0), "v"}}));
}

TEST_F(RocksDbEngineTest, ExcludesOnlyAbsentKeysAfterRestart) {
  constexpr size_t key_count = 20'000;
  write_rows(0, key_count / 2, 1);
  ASSERT_TRUE(reopen_engine().ok());
  write_rows(key_count / 2, key_count, 1);
  size_t false_positive_count = 0;
  for (size_t index = 0; index < key_count; ++index) {
    ASSERT_TRUE(engine_->may_contain(make_key(index)));
    false_positive_count += engine_->may_contain(make_key(key_count + index)) ? 1 : 0;
  }
  EXPECT_LT(false_positive_count, key_count / 100);
}

TEST_F(RocksDbEngineTest, ReadsOneBlockForEachStoredKeyAmongManyRuns) {
  if (!is_on_disk(directory_)) GTEST_SKIP() << "the test needs ext4 or XFS";
  constexpr size_t row_count = 20'000;
  constexpr size_t run_count = 8;
  // The larger size gives tables unpartitioned filters.
  for (const size_t memory_bytes : {4 * mebibyte, 64 * mebibyte}) {
    const RocksDbOptions options{.directory = fmt::format("{}{}", directory_, memory_bytes),
                                 .memory_bytes = memory_bytes,
                                 .maintenance_delay = 1h};
    engine_ = open_rocksdb_engine(options).value();
    for (size_t run = 0; run < run_count; ++run) {
      const auto batch = engine_->create_batch();
      for (size_t index = run; index < row_count; index += run_count) {
        ASSERT_TRUE(batch->put(make_key(index), make_key(index)).ok());
      }
      ASSERT_EQ(batch->commit(), absl::OkStatus());
    }
    engine_.reset();
    engine_ = open_rocksdb_engine(options).value();
    std::vector<std::string> keys;
    for (size_t index = 0; index < row_count; index += 19) keys.push_back(make_key(index));
    EXPECT_THAT(count_read_calls([&] { EXPECT_EQ(read_values(*engine_, keys).value(), keys); }),
                testing::AllOf(testing::Ge(keys.size()), testing::Lt(keys.size() * 102 / 100)));
    EXPECT_THAT(look_up_on_reactor(*engine_, keys), testing::ElementsAreArray(keys));
    const auto scan_one_row = [&] {
      EXPECT_EQ(scan_rows(*engine_->create_snapshot(), {keys[500], keys[500] + '\0'}).size(), 1);
    };
    scan_one_row();  // Opens the tables.
    EXPECT_LE(count_read_calls(scan_one_row), run_count + 1);
  }
}

TEST_F(RocksDbEngineTest, ReadsLargeValuesAndIndexesThatExceedMemory) {
  constexpr size_t rows_per_file = 10'000;
  engine_.reset();
  // Only the first files' index and filter blocks fit.
  engine_ = *open_rocksdb_engine({directory_, 128 * kibibyte});
  for (size_t file = 0; file < 8; ++file) {
    write_rows(file * rows_per_file, (file + 1) * rows_per_file, file + 1);
  }
  for (const size_t first_value_size : {size_t{1}, mebibyte}) {
    write_rows(0, 1, first_value_size);
    std::vector<std::string> keys;
    std::vector<std::string> expected;
    for (size_t index = 0; index < 8 * rows_per_file; index += 2999) {
      keys.push_back(make_key(index));
      expected.emplace_back(index == 0 ? first_value_size : (index / rows_per_file) + 1, 'v');
    }
    EXPECT_TRUE(load_values(*engine_, keys).value() == expected);
    EXPECT_LT(engine_->get_statistics().memory_bytes, 128 * kibibyte);
  }
}

TEST_F(RocksDbEngineTest, AppliesPatchesInOrderThroughCompactions) {
  write_rows(0, 1, 100'000);
  std::vector<std::string> expected = {std::string(100'000, 'v'), ""};
  for (int round = 0; round < 60; ++round) {
    const auto batch = engine_->create_batch();
    for (size_t index = 0; index < expected.size(); ++index) {
      const std::string inserted = std::to_string(round);
      const Splice splice(expected[index].size() * 3 / 4, round % 2, inserted);
      expected[index].replace(splice.offset, splice.erased_size_bytes, inserted);
      ByteBuffer patch;
      append_splice(splice, patch);
      ASSERT_TRUE(batch->patch(make_key(index), patch.view()).ok());
    }
    ASSERT_EQ(batch->commit(), absl::OkStatus());
    ASSERT_TRUE(read_values(*engine_, {make_key(0), make_key(1)}).value() == expected);
  }
  ASSERT_TRUE(reopen_engine().ok());
  EXPECT_TRUE(scan_rows(*engine_->create_snapshot()) ==
              (Rows{{make_key(0), expected[0]}, {make_key(1), expected[1]}}));
}

TEST_F(RocksDbEngineTest, CompactsOnlyAfterMaintenanceDelay) {
  const auto reopen_with_delay = [&](Duration delay) {
    engine_.reset();
    engine_ = *open_rocksdb_engine({directory_, 4 * mebibyte, 1h, delay});
  };
  reopen_with_delay(1h);
  constexpr size_t run_count = merge_trigger_run_count + 4;
  for (size_t round = 0; round < run_count; ++round) write_rows(0, 1, 100'000);
  std::this_thread::sleep_for(100ms);
  EXPECT_EQ(engine_->get_statistics().sorted_run_count, run_count);
  reopen_with_delay(50ms);
  EXPECT_TRUE(wait_for_disk_size_below(mebibyte));
}

TEST_F(RocksDbEngineTest, ReportsMissingManifestPointerAsDataLoss) {
  write_rows(0, 1, 1);
  fs::remove(directory_ + "/CURRENT");
  EXPECT_TRUE(absl::IsDataLoss(reopen_engine()));
  EXPECT_TRUE(absl::IsDataLoss(reopen_engine()));
}

TEST_F(RocksDbEngineTest, ReclaimsFewLargeValuesAmongManySmallOnes) {
  ASSERT_TRUE(reopen_engine(10ms).ok());
  write_rows(100, 50'000, 10);
  for (const size_t new_value_size : {1, 0}) {
    write_rows(0, 8, mebibyte);
    auto snapshot = engine_->create_snapshot();
    write_rows(0, 8, new_value_size);
    std::this_thread::sleep_for(500ms);
    EXPECT_GT(engine_->get_statistics().disk_size_bytes, 8 * mebibyte);
    snapshot.reset();
    EXPECT_TRUE(wait_for_disk_size_below(2 * mebibyte));
  }
}

TEST_F(RocksDbEngineTest, ReclaimsDeletedValuesWhileWritesContinue) {
  ASSERT_TRUE(reopen_engine(100ms).ok());
  write_rows(1000, 3000, 10'000);
  write_rows(1000, 3000, 0);
  const std::jthread writer([this](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) write_rows(0, 30, 10'000);
  });
  EXPECT_TRUE(wait_for_disk_size_below(10 * mebibyte));
}

TEST_F(RocksDbEngineTest, ReclaimsDeletedRangeBeforeAndAfterRestart) {
  for (const bool restarts : {true, false}) {
    write_rows(0, 4000, 1000);
    const auto batch = engine_->create_batch();
    ASSERT_TRUE(batch->delete_range({make_key(100), "z"}).ok());
    ASSERT_TRUE(batch->commit().ok());
    if (restarts) ASSERT_TRUE(reopen_engine(10ms).ok());
    EXPECT_TRUE(wait_for_disk_size_below(120'000));
  }
}

TEST_F(RocksDbEngineTest, LeavesSpaceForFullCompactionOnSmallDisk) {
  constexpr size_t value_size = 1000;
  constexpr size_t batch_row_count = 500;
  constexpr size_t row_count = 8 * batch_row_count;
  constexpr uint64_t live_bytes = row_count * value_size;
  constexpr uint64_t capacity_bytes = 3 * live_bytes;
  const auto get_free_bytes = [&] {
    return capacity_bytes - std::min(capacity_bytes, engine_->get_statistics().disk_size_bytes);
  };
  engine_.reset();
  engine_ =
      open_rocksdb_engine(
          {.directory = directory_, .idle_interval = 1h, .get_free_disk_bytes = get_free_bytes})
          .value();
  for (size_t index = 0; index < 8 * row_count; index += batch_row_count) {
    write_rows(index % row_count, (index % row_count) + batch_row_count, value_size);
    ASSERT_GT(get_free_bytes(), live_bytes) << "after row " << index;
  }
  EXPECT_EQ(scan_rows(*engine_->create_snapshot()).size(), row_count);
}

TEST_F(RocksDbEngineTest, CompactsWithoutSpaceForCopyOfAllData) {
  constexpr size_t row_count = 8000;
  constexpr size_t batch_count = 16;
  constexpr uint64_t capacity_bytes = row_count * 1000 / 4 * 7;
  const auto get_free_bytes = [&] {
    return capacity_bytes - std::min(capacity_bytes, engine_->get_statistics().disk_size_bytes);
  };
  engine_.reset();
  engine_ = open_rocksdb_engine({.directory = directory_,
                                 .idle_interval = 1h,
                                 .option_overrides = "target_file_size_base=50000",
                                 .get_free_disk_bytes = get_free_bytes})
                .value();
  // Each batch spans all keys, as a checkpoint does.
  for (size_t round = 0; round < 2 * batch_count; ++round) {
    const auto batch = engine_->create_batch();
    for (size_t index = round % batch_count; index < row_count; index += batch_count) {
      ASSERT_TRUE(batch->put(make_key(index), std::string(1000, 'v')).ok());
    }
    ASSERT_EQ(batch->commit(), absl::OkStatus());
    ASSERT_GT(get_free_bytes(), 0) << "after round " << round;
  }
  EXPECT_EQ(scan_rows(*engine_->create_snapshot()).size(), row_count);
}

TEST_F(RocksDbEngineTest, BoundsFileCountUnderConcurrentSmallBatches) {
  std::vector<std::jthread> threads;
  for (size_t start = 0; start < 180; start += 60) {
    threads.emplace_back([this, start] {
      for (size_t index = start; index < start + 60; ++index) {
        write_rows(index, index + 1, 10);
        EXPECT_LT(engine_->get_statistics().file_count, 55);
      }
    });
  }
  threads.clear();
  EXPECT_EQ(scan_rows(*engine_->create_snapshot()).size(), 180);
}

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
    contents.emplace_back(original).replace(offset, 10, std::string(9, '\xff') + '\1');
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
  for (const size_t value_size : {1001, 1000}) write_rows(0, 1000, value_size);
  const std::string old_manifest = file_system_.read_file(list_files("MANIFEST-").back()).value();
  ASSERT_NO_FATAL_FAILURE(compact_tables());
  engine_.reset();
  const std::vector<std::string> tables = list_files(".sst");
  ASSERT_TRUE(file_system_.write_file(list_files("MANIFEST-").back(), old_manifest).ok());
  EXPECT_TRUE(absl::IsDataLoss(open_engine()));
  EXPECT_EQ(list_files(".sst"), tables);
}

class FullCompactionTest : public RocksDbEngineTest {
 protected:
  static constexpr uint64_t ample_bytes = 1024 * mebibyte;
  // Half the duration of a throttled compaction.
  static constexpr Duration cancellation_timeout = 10s;

  void reopen_on_simulated_disk(Duration idle_interval, const std::string& option_overrides = "") {
    engine_.reset();
    engine_ = open_rocksdb_engine({.directory = directory_,
                                   .idle_interval = idle_interval,
                                   .option_overrides = option_overrides,
                                   .get_free_disk_bytes = [this] { return free_bytes_.load(); }})
                  .value();
  }

  // Leaves one sorted run of 4 MB, and 1 MiB of free space.
  void fill_disk_with_compacted_rows() {
    for (int round = 0; round < 2; ++round) write_rows(0, 4000, 1000);
    reopen_on_simulated_disk(10ms);
    ASSERT_TRUE(wait_for_disk_size_below(5 * mebibyte));
    free_bytes_ = mebibyte;
  }

  void prepare_throttled_compaction() {
    reopen_on_simulated_disk(1h, "rate_limiter_bytes_per_sec=1000000");
    write_rows(0, 20'000, 1000);
  }

  std::future<void> start_commit_that_waits_for_space() {
    prepare_throttled_compaction();
    free_bytes_ = 30 * mebibyte;
    write_rows(0, 18'000, 1000);
    auto commit = std::async(std::launch::async, [this] { write_rows(0, 1, 1); });
    EXPECT_EQ(commit.wait_for(500ms), std::future_status::timeout);
    return commit;
  }

  void expect_prompt_shutdown(std::future<void> commit) {
    const auto start_time = std::chrono::steady_clock::now();
    engine_->begin_shutdown();
    commit.get();
    ASSERT_EQ(reopen_engine(), absl::OkStatus());
    EXPECT_LT(std::chrono::steady_clock::now() - start_time, cancellation_timeout);
    EXPECT_THAT(read_values(*engine_, {make_key(0)}).value(), testing::ElementsAre("v"));
    EXPECT_EQ(scan_rows(*engine_->create_snapshot()).size(), 20'000);
  }

  std::atomic<uint64_t> free_bytes_ = ample_bytes;
};

TEST_F(FullCompactionTest, ReclaimsOverwrittenValuesOnlyOnceOutputFits) {
  fill_disk_with_compacted_rows();
  write_rows(0, 4000, 1000);
  std::this_thread::sleep_for(500ms);
  EXPECT_EQ(engine_->get_statistics().sorted_run_count, 2);
  free_bytes_ = ample_bytes;
  EXPECT_TRUE(wait_for_disk_size_below(5 * mebibyte));
}

TEST_F(FullCompactionTest, ReclaimsDeletedValuesOnNearlyFullDisk) {
  fill_disk_with_compacted_rows();
  write_rows(100, 4000, 0);
  EXPECT_TRUE(wait_for_disk_size_below(mebibyte));
}

TEST_F(FullCompactionTest, IsCancelledAndDeletesItsOutputBeforeDiskIsFull) {
  const std::future<void> commit = start_commit_that_waits_for_space();
  free_bytes_ = 0;
  EXPECT_EQ(commit.wait_for(cancellation_timeout), std::future_status::ready);
  EXPECT_EQ(engine_->get_statistics().sorted_run_count, 3);
  const auto count_table_files = [this] {
    return std::ranges::count(fs::directory_iterator(directory_), ".sst",
                              [](const auto& entry) { return entry.path().extension().string(); });
  };
  for (int attempt = 0; attempt < 500 && count_table_files() > 3; ++attempt) {
    std::this_thread::sleep_for(10ms);
  }
  EXPECT_EQ(count_table_files(), 3);
}

TEST_F(FullCompactionTest, ShutdownUnblocksCommitThatWaitsForSpace) {
  expect_prompt_shutdown(start_commit_that_waits_for_space());
}

class EngineModelTest : public testing::WithParamInterface<int>, public RocksDbEngineTest {
 protected:
  static constexpr size_t key_count = 300;

  std::string draw_key() { return make_key(random_.draw_below(key_count)); }

  void commit_random_batch() {
    const std::array batches = {engine_->create_batch(), model_->create_batch()};
    std::vector<KeyRange> deleted_ranges;
    while (random_.draw_boolean(0.4)) {
      const KeyRange& range = deleted_ranges.emplace_back(KeyRange{draw_key(), draw_key()});
      for (const auto& batch : batches) ASSERT_TRUE(batch->delete_range(range).ok());
    }
    const size_t max_gap = size_t{2} << random_.draw_below(9);
    for (size_t index = random_.draw_below(max_gap); index < key_count;
         index += 1 + random_.draw_below(max_gap)) {
      const std::string key = make_key(index);
      const std::string value(random_.draw_below(4) * 100, 'a' + random_.draw_below(26));
      const bool is_patch =
          !value.empty() && !contains_key(deleted_ranges, key) && random_.draw_boolean(0.5);
      ByteBuffer patch;
      append_splice(Splice(0, 0, value), patch);
      for (const auto& batch : batches) {
        ASSERT_TRUE((is_patch ? batch->patch(key, patch.view()) : batch->put(key, value)).ok());
      }
    }
    for (const auto& batch : batches) ASSERT_EQ(batch->commit(), absl::OkStatus());
  }

  simulation::Scheduler random_{static_cast<uint64_t>(GetParam())};
  simulation::SimulatedDisk disk_{random_};
  std::unique_ptr<Engine> model_ = *open_memory_engine(disk_, "model");
};

TEST_P(EngineModelTest, MatchesMemoryEngine) {
  std::vector<std::string> all_keys(key_count);
  for (size_t index = 0; index < key_count; ++index) all_keys[index] = make_key(index);
  for (const Duration idle_interval : {5ms, 1000ms, 1000ms}) {
    engine_.reset();
    // Small tables make partitions and compactions cut the range tombstones.
    // With little memory, lookups read the indexes of most tables from the disk.
    const size_t memory_bytes = GetParam() % 2 == 0 ? 4 * mebibyte : 64 * kibibyte;
    engine_ = *open_rocksdb_engine(
        {directory_, memory_bytes, idle_interval, 0s, "target_file_size_base=6000"});
    std::array<std::array<std::shared_ptr<const EngineSnapshot>, 2>, 8> snapshots;
    for (int step = 0; step < 30; ++step) {
      ASSERT_NO_FATAL_FAILURE(commit_random_batch());
      std::vector<std::string> keys(40);
      std::ranges::generate(keys, [this] { return draw_key(); });
      ASSERT_EQ(read_values(*engine_, keys), read_values(*model_, keys));
      ASSERT_EQ(load_values(*engine_, all_keys), read_values(*model_, all_keys));
      for (const auto& [key, value] : scan_rows(*model_->create_snapshot())) {
        ASSERT_TRUE(engine_->may_contain(key)) << key;
      }

      snapshots[random_.draw_below(8)] = {engine_->create_snapshot(), model_->create_snapshot()};
      for (const auto& [actual, expected] : snapshots) {
        const KeyRange range{draw_key(), draw_key()};
        if (actual) ASSERT_EQ(scan_rows(*actual, range), scan_rows(*expected, range));
      }
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, EngineModelTest, testing::Range(0, 5));

}  // namespace
}  // namespace hivegraph::storage
