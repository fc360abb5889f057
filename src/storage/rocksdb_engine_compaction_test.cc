// When RocksDbEngine compacts its tables, and how much disk space that needs and frees.
#include <future>
#include "storage/engine/compaction_policy.h"
#include "storage/patch.h"
#include "storage/testing/engine_fixture.h"

namespace hivegraph::storage {
namespace {

TEST_F(RocksDbEngineTest, EndsMaintenanceDelayBeforeCommitsBlock) {
  constexpr Duration maintenance_delay = 60s;
  engine_.reset();
  const auto start_time = std::chrono::steady_clock::now();
  engine_ = open_rocksdb_engine({directory_, 4 * mebibyte, 1h, maintenance_delay}).value();
  for (int commit_count = 0; commit_count < 100; ++commit_count) write_rows(0, 10, 100);
  EXPECT_LT(std::chrono::steady_clock::now() - start_time, maintenance_delay);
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

// The disk holds only the engine's tables.
class SmallDiskTest : public RocksDbEngineTest {
 protected:
  void TearDown() override {
    std::unique_lock lock(mutex_);
    const auto closing_engine = std::move(engine_);
    lock.unlock();
  }

  // The engine's threads call this until its destructor has joined them.
  uint64_t compute_free_bytes(uint64_t capacity_bytes) {
    const std::lock_guard lock(mutex_);
    if (!engine_) return capacity_bytes;
    return capacity_bytes - std::min(capacity_bytes, engine_->get_statistics().disk_size_bytes);
  }

 private:
  std::mutex mutex_;
};

TEST_F(SmallDiskTest, LeavesSpaceForFullCompactionOnSmallDisk) {
  constexpr size_t value_size = 1000;
  constexpr size_t batch_row_count = 500;
  constexpr size_t row_count = 8 * batch_row_count;
  constexpr uint64_t live_bytes = row_count * value_size;
  constexpr uint64_t capacity_bytes = 3 * live_bytes;
  const auto get_free_bytes = [&] { return compute_free_bytes(capacity_bytes); };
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

TEST_F(SmallDiskTest, CompactsWithoutSpaceForCopyOfAllData) {
  constexpr size_t row_count = 8000;
  constexpr size_t batch_count = 16;
  constexpr uint64_t capacity_bytes = row_count * 1000 / 4 * 7;
  const auto get_free_bytes = [&] { return compute_free_bytes(capacity_bytes); };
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

}  // namespace
}  // namespace hivegraph::storage
