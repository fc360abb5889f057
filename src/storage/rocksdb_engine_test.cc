#include "storage/rocksdb_engine.h"
#include <fcntl.h>
#include <linux/magic.h>
#include <rocksdb/env.h>
#include <sys/mman.h>
#include <sys/vfs.h>
#include <fstream>
#include "storage/engine/compaction_policy.h"
#include "storage/engine/table_catalog.h"
#include "storage/testing/engine_fixture.h"

namespace hivegraph::storage {
namespace {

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

TEST_F(RocksDbEngineTest, ReportsMissingManifestPointerAsDataLoss) {
  write_rows(0, 1, 1);
  fs::remove(directory_ + "/CURRENT");
  EXPECT_TRUE(absl::IsDataLoss(reopen_engine()));
  EXPECT_TRUE(absl::IsDataLoss(reopen_engine()));
}

void exit_with_open_table_count() {
  _exit(std::ranges::count_if(fs::directory_iterator("/proc/self/fd"), [](const auto& entry) {
    std::error_code error;
    return fs::read_symlink(entry, error).string().find(".sst") != std::string::npos;
  }));
}

void write_one_table(const std::string& directory) {
  const auto engine = open_rocksdb_engine({directory}).value();
  const auto batch = engine->create_batch();
  HIVEGRAPH_CHECK(batch->put("key", "value").ok() && batch->commit().ok(), "cannot write a table");
}

void destroy_catalog_without_background_threads() {
  const TemporaryDirectory directory;
  const std::string path = directory.get_path("engine");
  write_one_table(path);
  rocksdb::Options options;
  options.num_levels = level_count;
  rocksdb::DB* database = nullptr;
  HIVEGRAPH_CHECK(rocksdb::DB::OpenForReadOnly(options, path, &database).ok(), "cannot open {}",
                  path);
  TableCatalog catalog(mebibyte, /*max_open_file_count=*/1);
  // The database closes first, because that waits for its own background jobs.
  catalog.update_tables(*std::unique_ptr<rocksdb::DB>(database));
  rocksdb::Env::Default()->SetBackgroundThreads(0, rocksdb::Env::HIGH);
}

TEST(RocksDbEngineDeathTest, ReleasesQueuedTablesAtExit) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(
      {
        std::atexit(exit_with_open_table_count);
        destroy_catalog_without_background_threads();
        std::exit(EXIT_FAILURE);
      },
      testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace hivegraph::storage
