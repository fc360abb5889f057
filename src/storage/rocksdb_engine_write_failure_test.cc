// What RocksDbEngine opens after a write has failed or was interrupted.
#include <absl/functional/function_ref.h>
#include <rocksdb/file_system.h>

#include "storage/engine/manifest.h"
#include "storage/testing/engine_fixture.h"

namespace hivegraph::storage {
namespace {

using rocksdb::IODebugContext;
using rocksdb::IOOptions;
using rocksdb::IOStatus;

// Fails one call among those that update the manifest or CURRENT.
struct WriteFault {
  IOStatus run_call(absl::FunctionRef<IOStatus()> call) {
    before_call();
    if (remaining_call_count-- != 0) return call();
    if (takes_effect) call().PermitUncheckedError();
    return is_disk_full ? IOStatus::NoSpace("injected") : IOStatus::IOError("injected");
  }
  bool has_failed() const { return remaining_call_count < 0; }

  std::function<void()> before_call = [] {};
  bool takes_effect = false;
  bool is_disk_full = false;
  std::atomic<int> remaining_call_count = 0;
};

class FailingFile final : public rocksdb::FSWritableFileOwnerWrapper {
 public:
  FailingFile(std::unique_ptr<FSWritableFile> file, WriteFault& fault)
      : FSWritableFileOwnerWrapper(std::move(file)), fault_(fault) {}

  using FSWritableFileOwnerWrapper::Append;
  IOStatus Append(const rocksdb::Slice& bytes, const IOOptions& options,
                  IODebugContext* context) override {
    return fault_.run_call([&] { return target()->Append(bytes, options, context); });
  }
  IOStatus Sync(const IOOptions& options, IODebugContext* context) override {
    return fault_.run_call([&] { return target()->Sync(options, context); });
  }

 private:
  WriteFault& fault_;
};

class FailingDirectory final : public rocksdb::FSDirectoryWrapper {
 public:
  FailingDirectory(std::unique_ptr<FSDirectory> directory, WriteFault& fault)
      : FSDirectoryWrapper(std::move(directory)), fault_(fault) {}

  IOStatus FsyncWithDirOptions(const IOOptions& /*options*/, IODebugContext* /*context*/,
                               const rocksdb::DirFsyncOptions& /*sync_options*/) override {
    return fault_.run_call([] { return IOStatus::OK(); });
  }

 private:
  WriteFault& fault_;
};

class FailingFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  explicit FailingFileSystem(WriteFault& fault)
      : FileSystemWrapper(FileSystem::Default()), fault_(fault) {}

  const char* Name() const override { return "FailingFileSystem"; }

  IOStatus NewWritableFile(const std::string& path, const rocksdb::FileOptions& options,
                           std::unique_ptr<rocksdb::FSWritableFile>* file,
                           IODebugContext* context) override {
    const auto create_file = [&] {
      return target()->NewWritableFile(path, options, file, context);
    };
    if (is_table_path(path) || path.ends_with(".log")) return create_file();
    IOStatus status = fault_.run_call(create_file);
    if (status.ok()) *file = std::make_unique<FailingFile>(std::move(*file), fault_);
    return status;
  }

  IOStatus NewDirectory(const std::string& path, const IOOptions& options,
                        std::unique_ptr<rocksdb::FSDirectory>* directory,
                        IODebugContext* context) override {
    IOStatus status = target()->NewDirectory(path, options, directory, context);
    if (status.ok()) *directory = std::make_unique<FailingDirectory>(std::move(*directory), fault_);
    return status;
  }

  IOStatus RenameFile(const std::string& source, const std::string& destination,
                      const IOOptions& options, IODebugContext* context) override {
    const auto rename_file = [&] {
      return target()->RenameFile(source, destination, options, context);
    };
    return is_table_path(source) ? rename_file() : fault_.run_call(rename_file);
  }

 private:
  WriteFault& fault_;
};

class EngineWriteFailureTest : public RocksDbEngineTest {
 protected:
  static constexpr size_t row_count = 100;
  static constexpr size_t value_size_bytes = 10'000;

  void SetUp() override { ASSERT_EQ(open_engine(options_), absl::OkStatus()); }

  absl::Status open_engine(const RocksDbOptions& options) {
    engine_.reset();
    ASSIGN_OR_RETURN(engine_, open_rocksdb_engine(options));
    return absl::OkStatus();
  }

  absl::Status commit_row(const std::string& key) {
    const auto batch = engine_->create_batch();
    RETURN_IF_ERROR(batch->put(key, "value"));
    return batch->commit();
  }

  // Leaves the files of a commit that was interrupted after its record was appended.
  void interrupt_commit(const std::string& key) {
    const std::string sequence = file_system_.read_file(options_.sequence_path).value();
    ASSERT_EQ(commit_row(key), absl::OkStatus());
    engine_.reset();
    ASSERT_EQ(file_system_.write_file(options_.sequence_path, sequence), absl::OkStatus());
  }

  std::string get_manifest_path() const {
    const std::string pointer = file_system_.read_file(directory_ + "/CURRENT").value();
    return directory_ + '/' + pointer.substr(0, pointer.size() - 1);
  }

  void copy_files(const std::string& source, const std::string& target) {
    engine_.reset();
    fs::remove_all(target);
    fs::copy(source, target, fs::copy_options::recursive);
  }

  void wait_for_compaction_or_fault() {
    for (int attempt = 0; !fault_.has_failed() && engine_->get_statistics().compacted_bytes == 0;
         ++attempt) {
      ASSERT_LT(attempt, 30'000);
      std::this_thread::sleep_for(2ms);
    }
  }

  void expect_initial_rows() {
    ASSERT_EQ(open_engine(options_), absl::OkStatus());
    const Rows rows = scan_rows(*engine_->create_snapshot(), {"k", "l"});
    EXPECT_EQ(rows.size(), row_count);
    for (const auto& [key, value] : rows) ASSERT_EQ(value.size(), value_size_bytes) << key;
    EXPECT_TRUE(engine_->get_damaged_ranges().empty());
  }

  const RocksDbOptions options_{.directory = directory_,
                                .memory_bytes = 4 * mebibyte,
                                .idle_interval = 1h,
                                .maintenance_delay = 1h,
                                .sequence_path = directory_ + "/sequence"};
  const std::string saved_directory_ = temporary_directory_.get_path("saved");
  WriteFault fault_;
};

class FailedManifestUpdateTest : public EngineWriteFailureTest,
                                 public testing::WithParamInterface<std::tuple<bool, bool>> {};

TEST_P(FailedManifestUpdateTest, KeepsCommittedRowsWhicheverCallFails) {
  const auto [rolls_over, is_disk_full] = GetParam();
  fault_.is_disk_full = is_disk_full;
  fault_.takes_effect = !is_disk_full;
  RocksDbOptions failing_options = options_;
  failing_options.idle_interval = 5ms;
  failing_options.maintenance_delay = 0s;
  failing_options.option_overrides = rolls_over ? "max_manifest_file_size=1" : "";
  failing_options.file_system = std::make_shared<FailingFileSystem>(fault_);
  write_rows(0, row_count, value_size_bytes + 1);
  write_rows(0, row_count, value_size_bytes);
  copy_files(directory_, saved_directory_);

  int call_index = 0;
  do {
    SCOPED_TRACE(fmt::format("call {} fails", call_index));
    copy_files(saved_directory_, directory_);
    fault_.remaining_call_count = call_index++;
    bool is_committed = false;
    if (open_engine(failing_options).ok()) {
      ASSERT_NO_FATAL_FAILURE(wait_for_compaction_or_fault());
      is_committed = !fault_.has_failed() && commit_row("new").ok();
    }
    ASSERT_NO_FATAL_FAILURE(expect_initial_rows());
    if (is_committed) EXPECT_EQ(read_values(*engine_, {"new"}).value().front(), "value");
  } while (fault_.has_failed() && !HasFailure());
  EXPECT_GT(call_index, 15);
}

INSTANTIATE_TEST_SUITE_P(RolloversAndErrors, FailedManifestUpdateTest,
                         testing::Combine(testing::Bool(), testing::Bool()));

TEST_F(EngineWriteFailureTest, KeepsCommittedRowsAfterCrashAtAnyStepOfRollover) {
  write_rows(0, row_count, value_size_bytes + 1);
  write_rows(0, row_count, value_size_bytes);
  std::atomic<int> state_count = 0;
  fault_.remaining_call_count = std::numeric_limits<int>::max();
  fault_.before_call = [&] {
    const fs::path target = fmt::format("{}-{}", saved_directory_, state_count++);
    fs::create_directory(target);
    for (const fs::path& path : fs::directory_iterator(directory_)) {
      std::error_code ignored_error;  // Another thread deletes the obsolete files.
      fs::copy_file(path, target / path.filename(), ignored_error);
    }
  };
  RocksDbOptions options = options_;
  options.idle_interval = 5ms;
  options.maintenance_delay = 0s;
  options.option_overrides = "max_manifest_file_size=1";
  options.file_system = std::make_shared<FailingFileSystem>(fault_);
  ASSERT_EQ(open_engine(options), absl::OkStatus());
  ASSERT_NO_FATAL_FAILURE(wait_for_compaction_or_fault());
  ASSERT_EQ(commit_row("new"), absl::OkStatus());
  const int uncommitted_state_count = state_count;
  ASSERT_EQ(commit_row("newer"), absl::OkStatus());
  engine_.reset();

  ASSERT_GT(state_count, uncommitted_state_count + 5);
  for (int index = 0; index < state_count; ++index) {
    SCOPED_TRACE(fmt::format("crash before call {}", index));
    copy_files(fmt::format("{}-{}", saved_directory_, index), directory_);
    ASSERT_NO_FATAL_FAILURE(expect_initial_rows());
    if (index >= uncommitted_state_count) {
      EXPECT_EQ(read_values(*engine_, {"new"}).value().front(), "value");
    }
  }
}

TEST_F(EngineWriteFailureTest, DiscardsUnacknowledgedRecordThatLacksAnyBlock) {
  write_rows(0, row_count, value_size_bytes);
  const std::string path = get_manifest_path();
  const size_t synced_size_bytes = fs::file_size(path);
  // The record holds the key twice, so it spans two of the manifest's blocks.
  interrupt_commit(std::string(20'000, 'n'));
  copy_files(directory_, saved_directory_);
  const std::string content = file_system_.read_file(path).value();
  for (size_t offset = 0; offset < content.size(); offset += File::alignment_bytes) {
    SCOPED_TRACE(fmt::format("the block at offset {} is lost", offset));
    copy_files(saved_directory_, directory_);
    std::string torn_content = content;
    std::fill(torn_content.data() + std::max(offset, synced_size_bytes),
              torn_content.data() + std::min(offset + File::alignment_bytes, content.size()), 0);
    ASSERT_EQ(file_system_.write_file(path, torn_content), absl::OkStatus());
    ASSERT_NO_FATAL_FAILURE(expect_initial_rows());
    EXPECT_EQ(scan_rows(*engine_->create_snapshot()).size(), row_count);
  }
}

TEST_F(EngineWriteFailureTest, DiscardsUnacknowledgedRecordWhoseTableIsMissing) {
  write_rows(0, row_count, value_size_bytes);
  interrupt_commit("new");
  auto names = file_system_.list_directory(directory_).value();
  std::erase_if(names, std::not_fn(is_table_path));
  fs::remove(directory_ + '/' + names.back());
  expect_initial_rows();
}

TEST_F(EngineWriteFailureTest, ConfinesMissingTableToItsRangeAfterInterruptedCompaction) {
  ASSERT_EQ(commit_row("lost"), absl::OkStatus());
  write_rows(0, row_count, value_size_bytes);
  engine_.reset();
  const auto names = file_system_.list_directory(directory_).value();
  fs::remove(directory_ + '/' + *std::ranges::find_if(names, is_table_path));
  ASSERT_EQ(file_system_.write_file(directory_ + "/000099.sst", "partial"), absl::OkStatus());
  for (int open_count = 0; open_count < 2; ++open_count) {
    ASSERT_EQ(open_engine(options_), absl::OkStatus());
    EXPECT_EQ(scan_rows(*engine_->create_snapshot(), {"k", "l"}).size(), row_count);
    EXPECT_TRUE(absl::IsDataLoss(read_values(*engine_, {"lost"}).status()));
  }
}

}  // namespace
}  // namespace hivegraph::storage
