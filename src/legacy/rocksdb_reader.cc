// The merging iterator of RocksDB 7.8.3 can drop the rest of a sorted run after a failed read, and
// still report success. So every table is verified first, and its damaged blocks read as empty.
#include <rocksdb/db.h>
#include <rocksdb/merge_operator.h>
#include <rocksdb/table.h>

#include "base/codec.h"
#include "base/containers.h"
#include "base/logging.h"
#include "legacy/engine_reader.h"
#include "legacy/patch.h"
#include "legacy/rocksdb_damage.h"
#include "legacy/rocksdb_file_system.h"
#include "legacy/rocksdb_manifest.h"

namespace hivegraph::legacy {
namespace {

using Table = rocksdb::LiveFileMetaData;

constexpr int level_count = 64;  // More than any release used.
constexpr int max_open_table_count = 256;
// A scan has one buffer of this size for each sorted run.
constexpr size_t scan_readahead_bytes = 128 * kibibyte;

class PatchOperator final : public rocksdb::MergeOperator {
 public:
  const char* Name() const override { return "hivegraph.patch"; }

  bool FullMergeV2(const MergeOperationInput& input, MergeOperationOutput* output) const override {
    output->new_value = input.existing_value ? input.existing_value->ToStringView() : "";
    return std::ranges::all_of(input.operand_list, [&](const rocksdb::Slice& patch) {
      return apply_patch(patch.ToStringView(), output->new_value);
    });
  }
};

class SilentLogger final : public rocksdb::Logger {
 public:
  using Logger::Logv;
  void Logv(const char* /*format*/, va_list /*arguments*/) override {}
};

rocksdb::Options make_options(rocksdb::Env& environment) {
  rocksdb::Options options;
  options.env = &environment;
  options.info_log = std::make_shared<SilentLogger>();
  options.paranoid_checks = false;  // A damaged table must not fail the open.
  options.verify_sst_unique_id_in_manifest = false;
  options.skip_stats_update_on_db_open = true;
  options.num_levels = level_count;
  options.max_open_files = max_open_table_count;
  options.max_file_opening_threads = 1;
  options.merge_operator = std::make_shared<PatchOperator>();
  rocksdb::BlockBasedTableOptions table_options;
  table_options.no_block_cache = true;
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table_options));
  return options;
}

KeyRange get_table_range(const Table& table) {
  return {table.smallestkey, table.largestkey + '\0'};
}

struct Database {
  std::unique_ptr<rocksdb::Env> environment;
  std::unique_ptr<rocksdb::DB> handle;
  std::vector<Table> tables;
};

class RocksDbReader final : public EngineReader {
 public:
  RocksDbReader(FileSystem& file_system, std::string directory)
      : file_system_(file_system), directory_(std::move(directory)) {}

  absl::Status read_manifest(std::optional<uint64_t> min_commit_count) {
    RETURN_IF_ERROR(read_damage_record());
    ASSIGN_OR_RETURN(file_names_, file_system_.list_directory(directory_));
    ASSIGN_OR_RETURN(std::string name, file_system_.read_file(directory_ + "/CURRENT"));
    name.resize(std::min(name.find('\n'), name.size()));
    if (!contains(file_names_, name)) {
      return absl::DataLossError(fmt::format("{} lacks its manifest {:?}", directory_, name));
    }
    ASSIGN_OR_RETURN(manifest_, file_system_.read_file(directory_ + '/' + name));
    if (!min_commit_count) RETURN_IF_ERROR(validate_whole_manifest());
    // Every prefix that reaches `min_commit_count` describes all acknowledged rows, because a later
    // record is a compaction or a commit that has not returned.
    const std::vector<size_t> end_offsets = list_record_end_offsets(manifest_);
    manifest_.resize(end_offsets.empty() ? 0 : end_offsets.back());
    ASSIGN_OR_RETURN(database_, open_database(manifest_));
    if (!min_commit_count || end_offsets.size() < 2 || !has_missing_table(*database_)) {
      return absl::OkStatus();
    }
    std::string previous_manifest = manifest_.substr(0, end_offsets[end_offsets.size() - 2]);
    auto previous = open_database(previous_manifest);
    if (previous.ok() && (*previous)->handle->GetLatestSequenceNumber() >= *min_commit_count &&
        !has_missing_table(**previous)) {
      manifest_ = std::move(previous_manifest);
      database_ = *std::move(previous);
    }
    return monitor_.get_status();
  }

  uint64_t get_commit_count() const override {
    return database_->handle->GetLatestSequenceNumber();
  }

  uint64_t get_size_bytes() const override {
    uint64_t size_bytes = 0;
    for (const Table& table : database_->tables) size_bytes += table.size;
    return size_bytes;
  }

  absl::StatusOr<std::vector<KeyRange>> find_damage(const ThreadPool& threads) override {
    const std::vector<Table>& tables = database_->tables;
    std::vector<TableDamage> damages(tables.size());
    RETURN_IF_ERROR(threads.run_jobs(tables.size(), [&](size_t index) {
      const auto inspect = [&] {
        return inspect_table(file_system_, directory_, tables[index].relative_filename,
                             get_table_range(tables[index]), damage_, monitor_);
      };
      damages[index] = inspect();
      // One wrong read proves no damage, and the monitor notices if the second differs.
      if (!damages[index].new_ranges.empty()) damages[index] = inspect();
      return monitor_.get_status();
    }));
    for (size_t index = 0; index < tables.size(); ++index) {
      const Table& table = tables[index];
      TableDamage& damage = damages[index];
      if (!damage.new_ranges.empty()) {
        log_error("{}/{} is damaged or missing", directory_, table.relative_filename);
      }
      std::ranges::copy(damage.new_ranges, std::back_inserter(damage_.ranges));
      if (damage.is_unreadable) append_table_deletion(manifest_, table.level, table.file_number);
      if (damage.is_unreadable || !damage.empty_blocks.empty()) {
        damaged_tables_[table.relative_filename] = std::move(damage);
      }
    }
    if (!damaged_tables_.empty()) {
      ASSIGN_OR_RETURN(database_, open_database(manifest_));
    }
    return damage_.ranges;
  }

  absl::Status scan_values(const KeyRange& range, ValueVisitor visit) const override {
    if (std::ranges::any_of(damage_.ranges, std::bind_front(&KeyRange::overlaps, &range))) {
      return absl::DataLossError(fmt::format("a table in {} is damaged", directory_));
    }
    const rocksdb::Slice end(range.end);
    rocksdb::ReadOptions options;
    options.iterate_upper_bound = &end;
    options.readahead_size = scan_readahead_bytes;
    const std::unique_ptr<rocksdb::Iterator> row(database_->handle->NewIterator(options));
    for (row->Seek(range.start); row->Valid(); row->Next()) {
      RETURN_IF_ERROR(visit(row->key().ToStringView(), row->value().ToStringView()));
    }
    return convert_status(row->status());
  }

 private:
  absl::Status convert_status(const rocksdb::Status& status) const {
    RETURN_IF_ERROR(monitor_.get_status());
    if (status.ok()) return absl::OkStatus();
    const std::string message = fmt::format("cannot read {}: {}", directory_, status.ToString());
    // A record that has a valid checksum and cannot be decoded is reported for "VersionEdit".
    const bool is_damage = status.IsCorruption() && message.find("VersionEdit") == message.npos;
    return is_damage ? absl::DataLossError(message) : absl::InternalError(message);
  }

  absl::Status read_damage_record() {
    const auto payload = read_checksummed_file(file_system_, directory_ + "/DAMAGED_RANGES");
    if (absl::IsNotFound(payload.status())) return absl::OkStatus();
    RETURN_IF_ERROR(payload.status());
    ASSIGN_OR_RETURN(damage_, decode<DamageRecord>(*payload));
    return absl::OkStatus();
  }

  // Without a recorded commit count, any sign of a lost record can mean a lost commit.
  absl::Status validate_whole_manifest() const {
    if (has_damaged_record_header(manifest_)) {
      return absl::DataLossError(fmt::format("the manifest in {} is damaged", directory_));
    }
    ASSIGN_OR_RETURN(const auto database, open_database(manifest_));
    const auto is_unlisted_table = [&](const std::string& name) {
      return name.ends_with(".sst") &&
             std::ranges::count(database->tables, name, &Table::relative_filename) == 0;
    };
    if (has_missing_table(*database) && std::ranges::any_of(file_names_, is_unlisted_table)) {
      return absl::DataLossError(
          fmt::format("the manifest in {} is older than its tables", directory_));
    }
    return absl::OkStatus();
  }

  // Ignores the tables whose damage the old engine has recorded.
  bool has_missing_table(const Database& database) const {
    return std::ranges::any_of(database.tables, [&](const Table& table) {
      return !std::ranges::binary_search(file_names_, table.relative_filename) &&
             std::ranges::count(damage_.findings, table.relative_filename,
                                &DamageRecord::Finding::table_name) == 0;
    });
  }

  absl::StatusOr<std::shared_ptr<const Database>> open_database(std::string manifest) const {
    const auto filter = [this](const std::string& name, uint64_t offset, std::span<char> bytes) {
      const auto damage = damaged_tables_.find(name);
      if (damage != damaged_tables_.end()) damage->second.clear_lost_blocks(offset, bytes);
    };
    auto database = std::make_shared<Database>(create_read_only_environment(
        file_system_, directory_, std::move(manifest), monitor_, filter));
    rocksdb::DB* handle = nullptr;
    const rocksdb::Status status = rocksdb::DB::OpenForReadOnly(
        make_options(*database->environment), virtual_directory, &handle);
    database->handle.reset(handle);
    RETURN_IF_ERROR(convert_status(status));
    database->handle->GetLiveFilesMetaData(&database->tables);
    return database;
  }

  FileSystem& file_system_;
  const std::string directory_;
  std::vector<std::string> file_names_;  // Sorted.
  std::string manifest_;
  DamageRecord damage_;
  std::map<std::string, TableDamage> damaged_tables_;  // By name.
  mutable ReadMonitor monitor_;
  std::shared_ptr<const Database> database_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<EngineReader>> open_rocksdb_reader(
    FileSystem& file_system, const std::string& directory,
    std::optional<uint64_t> min_commit_count) {
  auto reader = std::make_unique<RocksDbReader>(file_system, directory);
  RETURN_IF_ERROR(reader->read_manifest(min_commit_count));
  return reader;
}

}  // namespace hivegraph::legacy
