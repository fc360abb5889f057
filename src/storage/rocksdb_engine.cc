#include "storage/rocksdb_engine.h"

#include <rocksdb/db.h>
#include <rocksdb/perf_context.h>
#include <rocksdb/snapshot.h>
#include <rocksdb/sst_file_writer.h>
#include <rocksdb/table.h>

#include <atomic>
#include <optional>
#include <vector>

#include "runtime/descriptor_budget.h"
#include "runtime/pinned_directory.h"
#include "runtime/system_runtime.h"
#include "runtime/thread_scheduling.h"
#include "storage/engine/compaction_monitor.h"
#include "storage/engine/full_compactor.h"
#include "storage/engine/garbage_estimator.h"
#include "storage/engine/guarded_environment.h"
#include "storage/engine/point_lookup.h"
#include "storage/engine/rocksdb_adapter.h"
#include "storage/engine/sequence_file.h"
#include "storage/engine/space_reclaimer.h"
#include "storage/engine/table_catalog.h"
#include "storage/engine/table_factory.h"
#include "storage/engine/table_file.h"
#include "storage/key_ranges.h"
#include "storage/repeated_read.h"

namespace hivegraph::storage {
namespace {

// What an engine shares with its batches.
struct Database {
  ErrorLatch error_latch;
  DamageRegistry damage;
  std::optional<TableGuard> table_guard;
  std::optional<SequenceFile> sequence_file;
  std::unique_ptr<rocksdb::Env> environment;
  rocksdb::Options options;
  std::string staging_directory;
  std::atomic<uint64_t> batch_count = 0;
  std::shared_ptr<CompactionMonitor> monitor;
  std::shared_ptr<TableCatalog> catalog;
  GarbageEstimator garbage_estimator;
  std::unique_ptr<rocksdb::DB> handle;
  std::optional<FullCompactor> full_compactor;
};

absl::Status make_damage_error(std::string_view key) {
  return absl::DataLossError(fmt::format("a table is damaged in the range of key {:?}", key));
}

// Removes the tables of the batches that a crash has interrupted.
absl::Status clear_staging_directory(const std::string& directory) {
  FileSystem& file_system = get_system_file_system();
  RETURN_IF_ERROR(file_system.create_directories(directory));
  ASSIGN_OR_RETURN(const auto names, file_system.list_directory(directory));
  for (const std::string& name : names) {
    if (!is_table_path(name)) continue;
    RETURN_IF_ERROR(file_system.remove_path(fmt::format("{}/{}", directory, name)));
  }
  return absl::OkStatus();
}

// Returns the first damaged key of `range`, or its end.
std::string find_intact_end(const DamageView& damage, const KeyRange& range) {
  std::string end = range.end;
  for (const KeyRange& damaged : damage.ranges) {
    if (damaged.overlaps(range)) end = std::min(end, std::max(damaged.start, range.start));
  }
  return end;
}

class Snapshot final : public EngineSnapshot {
 public:
  explicit Snapshot(Database& database)
      : database_(database),
        initial_damage_(database.damage.create_view()),
        snapshot_(database.handle.get()) {}

  absl::Status scan(const KeyRange& range, ScanVisitor visit) const override {
    if (range.start >= range.end) return absl::OkStatus();
    const rocksdb::Slice end(range.end);
    rocksdb::ReadOptions options = make_read_options();
    options.snapshot = snapshot_.snapshot();
    options.iterate_upper_bound = &end;
    DamageView damage = initial_damage_;
    std::string intact_end = find_intact_end(damage, range);
    const ReadScope scope(ReadMode::Default);
    const std::unique_ptr<rocksdb::Iterator> row(database_.handle->NewIterator(options));
    for (row->Seek(range.start);; row->Next()) {
      if (database_.error_latch.has_error()) return database_.error_latch.get_status();
      if (database_.damage.update_view(damage)) intact_end = find_intact_end(damage, range);
      if (!row->Valid()) break;
      const std::string_view key = row->key().ToStringView();
      if (!damage.ranges.empty() && key >= intact_end) break;
      if (!visit(key, row->value().ToStringView())) return absl::OkStatus();
      yield_to_reactors(estimate_row_work_ns(row->value().size()));
    }
    RETURN_IF_ERROR(convert_status(row->status()));
    return intact_end == range.end ? absl::OkStatus() : make_damage_error(intact_end);
  }

  uint64_t get_skipped_key_count() const override {
    return rocksdb::get_perf_context()->internal_delete_skipped_count;
  }

 private:
  Database& database_;
  const DamageView initial_damage_;
  mutable rocksdb::ManagedSnapshot snapshot_;
};

class IngestedBatch final : public BatchWriter {
 public:
  explicit IngestedBatch(Database& database)
      : database_(database),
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
    return convert_status(writer_->Put(key, value));
  }

  absl::Status patch(std::string_view key, std::string_view patch) override {
    if (!writer_) RETURN_IF_ERROR(open_writer());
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
    RETURN_IF_ERROR(convert_status(writer_->Finish()));
    database_.full_compactor->wait_for_space();
    RETURN_IF_ERROR(database_.monitor->wait_for_capacity());
    DamageView earlier_damage = database_.damage.create_view();
    RETURN_IF_ERROR(ingest_file());
    database_.catalog->update_tables(*database_.handle);
    writer_.reset();
    for (const KeyRange& range : deleted_ranges_) {
      database_.garbage_estimator.add_deleted_range(*database_.handle, range);
    }
    RETURN_IF_ERROR(
        database_.sequence_file->write_sequence(database_.handle->GetLatestSequenceNumber()));
    return database_.damage.remove_ranges(deleted_ranges_, std::move(earlier_damage));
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
    ASSIGN_OR_RETURN(database_.options,
                     make_database_options(options, database_.damage, database_.error_latch));
    RETURN_IF_ERROR(get_system_file_system().create_directories(options.directory));
    RETURN_IF_ERROR(database_.damage.load_file(options.directory + "/DAMAGED_RANGES"));
    SequenceFile& sequence_file = database_.sequence_file.emplace(options.sequence_path);
    ASSIGN_OR_RETURN(const uint64_t min_sequence, sequence_file.read_sequence());
    const auto read_manifest = [&] {
      return verify_manifest(options.directory, database_.options, min_sequence, database_.damage);
    };
    ASSIGN_OR_RETURN(ManifestState manifest, repeat_on_data_loss(read_manifest));

    database_.table_guard.emplace(database_.damage, database_.error_latch,
                                  std::move(manifest.tables),
                                  get_compaction_readahead_bytes(options.memory_bytes));
    database_.environment =
        create_guarded_environment(*database_.table_guard, database_.error_latch);
    database_.options.env = database_.environment.get();
    database_.monitor = std::make_shared<CompactionMonitor>(
        database_.options.level0_file_num_compaction_trigger, options.schedulers);
    database_.catalog =
        std::make_shared<TableCatalog>(get_max_catalog_bytes(options.memory_bytes),
                                       get_descriptor_budget().max_open_table_count / 2);
    database_.options.listeners = {database_.catalog, database_.monitor};
    database_.options.table_properties_collector_factories = {create_size_histogram_factory()};
    // RocksDB opens, lists and deletes its files by path for as long as it runs.
    const std::string pinned_directory = resolve_pinned_path(options.directory);
    database_.staging_directory = pinned_directory + "/staging";
    RETURN_IF_ERROR(clear_staging_directory(options.directory + "/staging"));

    rocksdb::DB* handle = nullptr;
    RETURN_IF_ERROR(
        convert_status(rocksdb::DB::Open(database_.options, pinned_directory, &handle)));
    database_.handle.reset(handle);
    database_.table_guard->set_database(*handle);
    RETURN_IF_ERROR(database_.error_latch.get_status());
    if (handle->GetLatestSequenceNumber() != manifest.sequence) {
      return absl::InternalError(
          fmt::format("two reads of the manifest in {} differ", options.directory));
    }
    RETURN_IF_ERROR(sequence_file.write_sequence(manifest.sequence));
    database_.catalog->update_tables(*handle);
    RETURN_IF_ERROR(inspect_unreadable_tables());
    database_.monitor->count_files(*handle);
    database_.full_compactor.emplace(*handle, *database_.monitor, options);
    space_reclaimer_.emplace(*handle, *database_.monitor, *database_.full_compactor,
                             database_.garbage_estimator, options);
    return absl::OkStatus();
  }

  absl::Status get_values(std::span<const std::string_view> keys, ScanVisitor visit) override {
    for (const std::string_view key : keys) {
      DamageView damage = database_.damage.create_view();
      PointLookup lookup(database_.catalog->get_tables(), key);
      PointLookup::Result value = lookup.read_value();
      std::string scanned_value;
      if (!value || !is_intact(key, damage)) {
        ASSIGN_OR_RETURN(scanned_value, scan_value(key));
        value = scanned_value;
      }
      if (!visit(key, *value)) break;
    }
    return absl::OkStatus();
  }

  void start_lookup(std::string_view key, Reactor& reactor,
                    Callback<PointLookup::Result> on_done) override {
    AsyncReader* reader = reactor.get_async_reader();
    if (reader == nullptr) return on_done(std::nullopt);
    auto check_value = [this, key, damage = database_.damage.create_view(),
                        on_done = std::move(on_done)](PointLookup::Result value) mutable {
      on_done(is_intact(key, damage) ? value : std::nullopt);
    };
    PointLookup::start_reading(std::make_shared<PointLookup>(database_.catalog->get_tables(), key),
                               *reader, std::move(check_value));
  }

  bool may_contain(std::string_view key) const override {
    DamageView damage = database_.damage.create_view();
    return TableSet::Cursor(*database_.catalog->get_tables(), key).find_next_table() != nullptr ||
           !is_intact(key, damage);
  }

  std::vector<KeyRange> get_damaged_ranges() const override {
    return database_.damage.create_view().ranges;
  }

  std::shared_ptr<const EngineSnapshot> create_snapshot() override {
    return std::make_shared<Snapshot>(database_);
  }

  std::unique_ptr<BatchWriter> create_batch() override {
    return std::make_unique<IngestedBatch>(database_);
  }

  EngineStatistics get_statistics() const override {
    EngineStatistics statistics = database_.monitor->get_statistics();
    statistics.memory_bytes = database_.catalog->get_used_bytes() +
                              get_cached_block_bytes(*database_.options.table_factory);
    return statistics;
  }

  void begin_shutdown() override {
    database_.full_compactor->cancel_compactions();
    database_.monitor->disable_capacity_limit();
  }

 private:
  // `damage` must be older than the tables that were read.
  bool is_intact(std::string_view key, DamageView& damage) const {
    database_.damage.update_view(damage);
    return !database_.error_latch.has_error() && !contains_key(damage.ranges, key);
  }

  // Unlike a PointLookup, this repeats a failed read, and records the damage or the error.
  absl::StatusOr<std::string> scan_value(std::string_view key) {
    std::string result;
    const auto copy_value = [&](std::string_view /*key*/, std::string_view value) {
      result = value;
      return false;
    };
    RETURN_IF_ERROR(
        Snapshot(database_).scan({std::string(key), std::string(key) + '\0'}, copy_value));
    return result;
  }

  // RocksDB would open most tables only on their first read.
  absl::Status inspect_unreadable_tables() {
    const std::shared_ptr<const TableSet> tables = database_.catalog->get_tables();
    for (const Table& table : tables->get_tables()) {
      if (!table.metadata) database_.table_guard->open_table(table.path);
    }
    return database_.error_latch.get_status();
  }

  Database database_;
  std::optional<SpaceReclaimer> space_reclaimer_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<RocksDbEngine>> open_rocksdb_engine(const RocksDbOptions& options) {
  auto engine = std::make_unique<IngestingEngine>();
  RETURN_IF_ERROR(engine->open_database(options));
  return engine;
}

}  // namespace hivegraph::storage
