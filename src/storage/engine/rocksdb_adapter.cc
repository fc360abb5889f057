#include "storage/engine/rocksdb_adapter.h"

#include <rocksdb/convenience.h>
#include <rocksdb/sst_file_manager.h>

#include <array>
#include <cstdio>
#include <cstring>
#include <filesystem>

#include "base/logging.h"
#include "runtime/descriptor_budget.h"
#include "runtime/pinned_directory.h"
#include "storage/engine/patch_operator.h"
#include "storage/engine/table_factory.h"

namespace hivegraph::storage {
namespace {

constexpr size_t memory_bytes_per_open_file = 16 * kibibyte;

class WarningLogger final : public rocksdb::Logger {
 public:
  WarningLogger() : Logger(rocksdb::WARN_LEVEL) {}

  using Logger::Logv;
  void Logv(rocksdb::InfoLogLevel level, const char* format, va_list arguments) override {
    if (level < rocksdb::WARN_LEVEL) return;
    std::array<char, 1024> message{};
    std::vsnprintf(message.data(), message.size(), format, arguments);
    // That is intended: Compactor runs them.
    if (std::strstr(message.data(), "does not use any background compaction") != nullptr) return;
    log_warning("RocksDB: {}", message.data());
  }
  void LogHeader(const char* /*format*/, va_list /*arguments*/) override {}
};

}  // namespace

// On a file system mounted with `discard`, deleting a compaction's inputs at once stalls the log's
// syncs. They are truncated in small steps instead.
void configure_file_deletion(rocksdb::Options& options, Duration delay) {
  constexpr double max_trash_to_live_ratio = 0.2;  // Beyond it, files are deleted at once.
  constexpr int64_t step_bytes = mebibyte;
  // The pause after the first step lasts `delay`. Compactor then raises the rate.
  const int64_t rate_bytes_per_second =
      delay > 0s ? step_bytes * 1s / delay : file_deletion_bytes_per_second;
  options.sst_file_manager.reset(rocksdb::NewSstFileManager(
      options.env, options.info_log, /*trash_dir=*/"", rate_bytes_per_second,
      /*delete_existing_trash=*/true, /*status=*/nullptr, max_trash_to_live_ratio, step_bytes));
}

absl::Status convert_status(const rocksdb::Status& status) {
  if (status.ok()) return absl::OkStatus();
  const std::string message = "storage engine: " + restore_pinned_paths(status.ToString());
  return status.IsNoSpace() ? absl::ResourceExhaustedError(message) : absl::InternalError(message);
}

rocksdb::ReadOptions make_read_options() {
  rocksdb::ReadOptions options;
  options.fill_cache = false;
  options.verify_checksums = false;
  return options;
}

uint64_t read_available_bytes(const std::string& directory) {
  std::error_code error;
  return std::filesystem::space(directory, error).available;
}

absl::StatusOr<rocksdb::Options> make_database_options(const RocksDbOptions& engine_options,
                                                       const DamageRegistry& registry,
                                                       ErrorLatch& error_latch) {
  const size_t memory_bytes = engine_options.memory_bytes;
  rocksdb::Options options;
  options.create_if_missing = true;
  // TableGuard checks each table, and confines the loss of one to its key range.
  options.paranoid_checks = false;
  options.info_log = std::make_shared<WarningLogger>();
  options.stats_dump_period_sec = 0;
  options.stats_persist_period_sec = 0;
  options.max_manifest_file_size = 4 * mebibyte;
  options.allow_fallocate = false;
  options.verify_sst_unique_id_in_manifest = false;  // Ingested files have none.
  options.avoid_unnecessary_blocking_io = true;
  // TableCatalog has the other half of the descriptors.
  options.max_open_files = static_cast<int>(std::min(
      memory_bytes / memory_bytes_per_open_file, get_descriptor_budget().max_open_table_count / 2));
  options.table_cache_numshardbits = 2;
  options.max_file_opening_threads = 1;

  // Each file has at most this much writeback in the disk's queue, ahead of the log's syncs.
  options.bytes_per_sync = mebibyte;
  options.strict_bytes_per_sync = true;
  options.writable_file_max_buffer_size = 256 * kibibyte;

  options.merge_operator = create_patch_operator(registry);
  options.table_factory = create_table_factory(memory_bytes, error_latch);
  RETURN_IF_ERROR(convert_status(
      rocksdb::GetOptionsFromString(options, engine_options.option_overrides, &options)));
  // Either would make RocksDB read several blocks at once, which TableFile cannot verify.
  options.compression = rocksdb::kNoCompression;
  options.compaction_readahead_size = 0;
  return options;
}

}  // namespace hivegraph::storage
