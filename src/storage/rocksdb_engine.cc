#include "storage/rocksdb_engine.h"

#include <rocksdb/db.h>
#include <rocksdb/snapshot.h>
#include <rocksdb/sst_file_writer.h>
#include <rocksdb/table.h>

#include <atomic>
#include <optional>
#include <vector>

#include "runtime/system_runtime.h"
#include "runtime/thread_scheduling.h"
#include "storage/engine/compaction_monitor.h"
#include "storage/engine/full_compactor.h"
#include "storage/engine/garbage_estimator.h"
#include "storage/engine/key_filter.h"
#include "storage/engine/nonblocking_reads.h"
#include "storage/engine/rocksdb_adapter.h"
#include "storage/engine/space_reclaimer.h"
#include "storage/engine/table_factory.h"

namespace hivegraph::storage {
namespace {

constexpr uint64_t reads_per_cache_fill = 16;

// What an engine shares with its batches.
struct Database {
  std::unique_ptr<rocksdb::Env> environment = create_nonblocking_environment();
  rocksdb::Options options;
  std::string staging_directory;
  std::atomic<uint64_t> batch_count = 0;
  std::shared_ptr<CompactionMonitor> monitor;
  GarbageEstimator garbage_estimator;
  std::unique_ptr<rocksdb::DB> handle;
  std::optional<KeyFilter> key_filter;
  std::optional<FullCompactor> full_compactor;
};

// RocksDB would create an empty database and delete the tables.
absl::Status verify_manifest_pointer(const std::string& directory) {
  ASSIGN_OR_RETURN(const auto names, get_system_file_system().list_directory(directory));
  const bool has_tables =
      std::ranges::any_of(names, [](const std::string& name) { return name.ends_with(".sst"); });
  if (!has_tables || std::ranges::binary_search(names, "CURRENT", std::less()))
    return absl::OkStatus();
  return absl::DataLossError(fmt::format("{}/CURRENT is missing", directory));
}

class Snapshot final : public EngineSnapshot {
 public:
  explicit Snapshot(rocksdb::DB& database) : database_(database), snapshot_(&database) {}

  absl::Status scan(const KeyRange& range, ScanVisitor visit) const override {
    if (range.start >= range.end) return absl::OkStatus();
    const rocksdb::Slice end(range.end);
    rocksdb::ReadOptions options;
    options.snapshot = snapshot_.snapshot();
    options.iterate_upper_bound = &end;
    options.fill_cache = false;
    const std::unique_ptr<rocksdb::Iterator> row(database_.NewIterator(options));
    row->Seek(range.start);
    while (row->Valid() && visit(row->key().ToStringView(), row->value().ToStringView())) {
      yield_to_reactors(estimate_row_work_ns(row->value().size()));
      row->Next();
    }
    return convert_status(row->status());
  }

 private:
  rocksdb::DB& database_;
  mutable rocksdb::ManagedSnapshot snapshot_;
};

class IngestedBatch final : public BatchWriter {
 public:
  explicit IngestedBatch(Database& database)
      : database_(database),
        key_inserter_(*database.key_filter),
        path_(fmt::format("{}/{}.sst", database.staging_directory, ++database.batch_count)) {}

  ~IngestedBatch() override {
    if (!writer_) return;
    writer_.reset();
    // If this fails, the next start removes the file.
    database_.options.env->DeleteFile(path_).PermitUncheckedError();
  }

  absl::Status put(std::string_view key, std::string_view value) override {
    if (!writer_) RETURN_IF_ERROR(open_writer());
    if (value.empty()) return convert_status(writer_->Delete(key));
    key_inserter_.add_key(key);
    return convert_status(writer_->Put(key, value));
  }

  absl::Status patch(std::string_view key, std::string_view patch) override {
    if (!writer_) RETURN_IF_ERROR(open_writer());
    key_inserter_.add_key(key);
    return convert_status(writer_->Merge(key, patch));
  }

  absl::Status delete_range(const KeyRange& range) override {
    if (range.start >= range.end) return absl::OkStatus();
    if (!writer_) RETURN_IF_ERROR(open_writer());
    deleted_ranges_.push_back(range);
    // All entries of the file get one sequence number, and a tombstone covers only lower ones.
    return convert_status(writer_->DeleteRange(range.start, range.end));
  }

  absl::Status commit() override {
    if (!writer_) return absl::OkStatus();
    key_inserter_.flush_keys();
    RETURN_IF_ERROR(convert_status(writer_->Finish()));
    database_.full_compactor->wait_for_space();
    RETURN_IF_ERROR(database_.monitor->wait_for_capacity());
    RETURN_IF_ERROR(ingest_file());
    writer_.reset();
    for (const KeyRange& range : deleted_ranges_) {
      database_.garbage_estimator.add_deleted_range(*database_.handle, range);
    }
    return absl::OkStatus();
  }

 private:
  absl::Status open_writer() {
    rocksdb::EnvOptions file_options(database_.options);
    file_options.use_direct_writes = database_.options.use_direct_io_for_flush_and_compaction;
    writer_.emplace(file_options, database_.options, /*column_family=*/nullptr,
                    /*invalidate_page_cache=*/false);
    return convert_status(writer_->Open(path_));
  }

  absl::Status ingest_file() {
    // While a snapshot exists, RocksDB makes the file the newest run. Otherwise it would search for
    // overlaps, reading from disk under the mutex that create_snapshot() needs.
    const rocksdb::ManagedSnapshot snapshot(database_.handle.get());
    rocksdb::IngestExternalFileOptions options;
    options.move_files = true;
    options.write_global_seqno = false;
    return convert_status(database_.handle->IngestExternalFile({path_}, options));
  }

  Database& database_;
  KeyFilter::Inserter key_inserter_;
  std::string path_;
  std::optional<rocksdb::SstFileWriter> writer_;
  std::vector<KeyRange> deleted_ranges_;
};

class IngestingEngine final : public RocksDbEngine {
 public:
  ~IngestingEngine() override {
    if (database_.full_compactor) database_.full_compactor->cancel_compactions();
  }

  absl::Status open_database(const RocksDbOptions& options) {
    ASSIGN_OR_RETURN(database_.options, make_database_options(options));
    database_.options.env = database_.environment.get();
    database_.monitor =
        std::make_shared<CompactionMonitor>(database_.options.level0_file_num_compaction_trigger);
    database_.options.listeners.push_back(database_.monitor);
    database_.options.table_properties_collector_factories = {create_size_histogram_factory()};
    database_.staging_directory = options.directory + "/staging";
    RETURN_IF_ERROR(get_system_file_system().remove_path(database_.staging_directory));
    RETURN_IF_ERROR(get_system_file_system().create_directories(database_.staging_directory));
    RETURN_IF_ERROR(verify_manifest_pointer(options.directory));

    rocksdb::DB* handle = nullptr;
    RETURN_IF_ERROR(
        convert_status(rocksdb::DB::Open(database_.options, options.directory, &handle)));
    database_.handle.reset(handle);
    database_.key_filter.emplace(*handle, get_max_key_filter_bytes(options.memory_bytes));
    database_.monitor->count_files(*handle);
    database_.full_compactor.emplace(*handle, *database_.monitor, options);
    space_reclaimer_.emplace(*handle, *database_.monitor, *database_.full_compactor,
                             database_.garbage_estimator, options);
    return absl::OkStatus();
  }

  absl::Status get_values(std::span<const std::string_view> keys, ScanVisitor visit) override {
    const std::vector<rocksdb::Slice> slices(keys.begin(), keys.end());
    std::vector<rocksdb::PinnableSlice> values(keys.size());
    std::vector<rocksdb::Status> statuses(keys.size());
    rocksdb::DB& handle = *database_.handle;
    // The caller caches the values, so caching their data blocks is wasted work. The same flag
    // governs index and filter partitions, which are read so often that a sample admits them.
    rocksdb::ReadOptions options;
    options.fill_cache = read_count_++ % reads_per_cache_fill == 0;
    const auto read_values = [&](size_t index, size_t count) {
      for (rocksdb::PinnableSlice& value : std::span(values).subspan(index, count)) value.Reset();
      handle.MultiGet(options, handle.DefaultColumnFamily(), count, slices.data() + index,
                      values.data() + index, statuses.data() + index);
    };
    ReadScope first_attempt(ReadMode::Nonblocking);
    read_values(0, keys.size());

    const ReadScope second_attempt(ReadMode::Blocking);
    if (first_attempt.has_pending_read && !first_attempt.has_large_read)
      read_values(0, keys.size());
    for (size_t index = 0; index < keys.size(); ++index) {
      if (first_attempt.has_large_read) read_values(index, 1);
      if (!statuses[index].IsNotFound()) RETURN_IF_ERROR(convert_status(statuses[index]));
      const rocksdb::PinnableSlice value = std::move(values[index]);
      if (!visit(keys[index], statuses[index].ok() ? value.ToStringView() : "")) break;
    }
    return absl::OkStatus();
  }

  bool may_contain(std::string_view key) const override {
    return database_.key_filter->may_contain(key);
  }

  bool is_building_key_filter() const override { return database_.key_filter->is_scanning(); }

  std::shared_ptr<const EngineSnapshot> create_snapshot() override {
    return std::make_shared<Snapshot>(*database_.handle);
  }

  std::unique_ptr<BatchWriter> create_batch() override {
    return std::make_unique<IngestedBatch>(database_);
  }

  EngineStatistics get_statistics() const override {
    EngineStatistics statistics = database_.monitor->get_statistics();
    statistics.memory_bytes =
        static_cast<const BoundedTableFactory&>(*database_.options.table_factory).get_used_bytes();
    return statistics;
  }

  void begin_shutdown() override {
    database_.full_compactor->cancel_compactions();
    database_.monitor->disable_capacity_limit();
  }

 private:
  Database database_;
  std::atomic<uint64_t> read_count_ = 0;
  std::optional<SpaceReclaimer> space_reclaimer_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<RocksDbEngine>> open_rocksdb_engine(const RocksDbOptions& options) {
  auto engine = std::make_unique<IngestingEngine>();
  RETURN_IF_ERROR(engine->open_database(options));
  return engine;
}

}  // namespace hivegraph::storage
