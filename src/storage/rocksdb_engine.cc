#include "storage/rocksdb_engine.h"

#include <rocksdb/db.h>
#include <rocksdb/perf_context.h>
#include <rocksdb/table.h>
#include <xxhash.h>

#include <atomic>
#include <optional>
#include <vector>

#include "runtime/descriptor_budget.h"
#include "runtime/pinned_directory.h"
#include "runtime/system_runtime.h"
#include "runtime/thread_scheduling.h"
#include "storage/engine/compaction_runner.h"
#include "storage/engine/compactor.h"
#include "storage/engine/guarded_environment.h"
#include "storage/engine/point_lookup.h"
#include "storage/engine/rocksdb_adapter.h"
#include "storage/engine/row_samples.h"
#include "storage/engine/sequence_file.h"
#include "storage/engine/snapshot_list.h"
#include "storage/engine/staged_tables.h"
#include "storage/engine/table_catalog.h"
#include "storage/engine/table_factory.h"
#include "storage/engine/table_file.h"
#include "storage/key_ranges.h"
#include "storage/patch.h"

namespace hivegraph::storage {
namespace {

// The mean size of the patches of a key between two of its whole values.
constexpr size_t mean_patch_chain_bytes = 64 * kibibyte;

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
  std::optional<TableCatalog> catalog;
  std::unique_ptr<rocksdb::DB> handle;
  SnapshotList snapshots;
  std::mutex publication_mutex;  // Held from an ingestion until it is published.
  std::optional<Compactor> compactor;

  // Makes reads use the current tables. Requires `publication_mutex` once there are other threads.
  void publish_tables() {
    table_guard->set_tables(list_table_ranges(*handle));
    snapshots.update_snapshots(*handle);
    catalog->update_tables(*handle);
  }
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
        snapshot_(database.snapshots.get_latest_snapshot()) {}

  absl::Status scan(const KeyRange& range, ScanVisitor visit) const override {
    if (range.start >= range.end) return absl::OkStatus();
    const rocksdb::Slice end(range.end);
    rocksdb::ReadOptions options = make_read_options();
    options.snapshot = snapshot_->snapshot();
    options.iterate_upper_bound = &end;
    // On each level that this partition does not use, a seek would read a table of a later one.
    options.table_filter = [&](const rocksdb::TableProperties& table) {
      return may_affect_keys_below(table, range.end);
    };
    DamageView damage = initial_damage_;
    std::string intact_end = find_intact_end(damage, range);
    ReadScope scope(ReadMode::Default);
    const std::unique_ptr<rocksdb::Iterator> row(database_.handle->NewIterator(options));
    // Later index blocks come from the disk, so that a long scan verifies them.
    scope.tables = database_.catalog->get_tables();
    row->Seek(range.start);
    scope.tables.reset();
    for (;; row->Next()) {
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
  const SnapshotList::Snapshot snapshot_;
};

class IngestedBatch final : public BatchWriter {
 public:
  IngestedBatch(Database& database, Engine& engine)
      : database_(database),
        engine_(engine),
        random_seed_(database.handle->GetLatestSequenceNumber()),
        tables_(database.options, make_path_prefix(), database.compactor->get_boundaries()) {}

  absl::Status put(std::string_view key, std::string_view value) override {
    return tables_.put(key, value);
  }

  // Reads and compactions hold a key's whole chain of patches in memory. Each byte of a patch ends
  // the chain with the same probability, which needs no state for each key: a chain reaches N times
  // the mean size with a probability of e^-N.
  absl::Status patch(std::string_view key, std::string_view patch) override {
    const uint64_t random = XXH3_64bits_withSeed(key.data(), key.size(), random_seed_);
    if (random % mean_patch_chain_bytes >= patch.size()) return tables_.patch(key, patch);
    std::string value;
    const absl::Status status =
        engine_.get_values(std::array{key}, [&](std::string_view /*key*/, std::string_view stored) {
          value = stored;
          return true;
        });
    if (!absl::IsDataLoss(status)) RETURN_IF_ERROR(status);
    // A damaged key has no value that the patch fits.
    return status.ok() && apply_patch(patch, value) ? tables_.put(key, value)
                                                    : tables_.patch(key, patch);
  }

  absl::Status delete_range(const KeyRange& range) override {
    if (range.start < range.end) deleted_ranges_.push_back(range);
    return absl::OkStatus();
  }

  void set_flag_before_visible(std::atomic<bool>& flag) override { visibility_flag_ = &flag; }

  absl::Status commit() override {
    // Damage that is found later may lie where delete_range() has found no row.
    DamageView earlier_damage = database_.damage.create_view();
    for (const KeyRange& range : deleted_ranges_) {
      RETURN_IF_ERROR(tables_.delete_range(range, Snapshot(database_)));
    }
    ASSIGN_OR_RETURN(const TableFiles files, tables_.finish_tables());
    if (files.empty()) return absl::OkStatus();
    RETURN_IF_ERROR(database_.compactor->wait_for_capacity());
    RETURN_IF_ERROR(database_.damage.create_view().ranges.empty() ? ingest_files(files)
                                                                  : ingest_into_level_zero(files));
    RETURN_IF_ERROR(
        database_.sequence_file->write_sequence(database_.handle->GetLatestSequenceNumber()));
    RETURN_IF_ERROR(database_.damage.remove_ranges(deleted_ranges_, std::move(earlier_damage)));
    database_.compactor->record_commit(files, deleted_ranges_);
    return absl::OkStatus();
  }

 private:
  using TableFiles = std::vector<rocksdb::ExternalSstFileInfo>;

  std::string make_path_prefix() {
    return fmt::format("{}/{}", database_.staging_directory, ++database_.batch_count);
  }

  // A snapshot always exists, so RocksDB gives each file a new sequence number.
  absl::Status ingest_files(const TableFiles& files) {
    std::vector<std::string> paths(files.size());
    std::ranges::transform(files, paths.begin(), &rocksdb::ExternalSstFileInfo::file_path);
    rocksdb::IngestExternalFileOptions options;
    options.move_files = true;
    options.write_global_seqno = false;
    const std::lock_guard lock(database_.publication_mutex);
    RETURN_IF_ERROR(convert_status(database_.handle->IngestExternalFile(paths, options)));
    if (visibility_flag_ != nullptr) *visibility_flag_ = true;
    database_.publish_tables();
    return absl::OkStatus();
  }

  // RocksDB could place a file below a damaged block, whose rows would hide the new ones if it
  // became readable again. Files that overlap all go to level 0, so this adds an empty patch.
  absl::Status ingest_into_level_zero(const TableFiles& files) {
    const rocksdb::ExternalSstFileInfo& file = files.front();
    StagedTables overlap(database_.options, make_path_prefix(), {});
    RETURN_IF_ERROR(
        overlap.patch(file.num_entries > 0 ? file.smallest_key : file.smallest_range_del_key, ""));
    ASSIGN_OR_RETURN(TableFiles all_files, overlap.finish_tables());
    all_files.insert(all_files.end(), files.begin(), files.end());
    return ingest_files(all_files);
  }

  Database& database_;
  Engine& engine_;
  const uint64_t random_seed_;
  StagedTables tables_;
  std::vector<KeyRange> deleted_ranges_;
  std::atomic<bool>* visibility_flag_ = nullptr;
};

class IngestingEngine final : public RocksDbEngine {
 public:
  // Its threads call this object.
  ~IngestingEngine() override { database_.compactor.reset(); }

  absl::Status open_database(const RocksDbOptions& options) {
    ASSIGN_OR_RETURN(database_.options,
                     make_database_options(options, database_.damage, database_.error_latch));
    configure_compactions(database_.options);
    RETURN_IF_ERROR(get_system_file_system().create_directories(options.directory));
    RETURN_IF_ERROR(database_.damage.load_file(options.directory + "/DAMAGED_RANGES"));
    SequenceFile& sequence_file = database_.sequence_file.emplace(options.sequence_path);
    ASSIGN_OR_RETURN(const std::optional<uint64_t> min_sequence, sequence_file.read_sequence());
    ASSIGN_OR_RETURN(ManifestState manifest, recover_manifest(options.directory, database_.options,
                                                              min_sequence, database_.damage));

    database_.table_guard.emplace(database_.damage, database_.error_latch,
                                  std::move(manifest.tables),
                                  get_compaction_readahead_bytes(options.memory_bytes));
    database_.environment = create_guarded_environment(
        options.file_system ? options.file_system : rocksdb::FileSystem::Default(),
        *database_.table_guard, database_.error_latch);
    database_.options.env = database_.environment.get();
    configure_file_deletion(database_.options, options.maintenance_delay);
    database_.catalog.emplace(
        get_max_catalog_bytes(options.memory_bytes) + options.max_borrowed_bytes,
        get_descriptor_budget().max_open_table_count / 2);
    database_.options.table_properties_collector_factories = {create_row_sampler_factory()};
    // RocksDB opens, lists and deletes its files by path for as long as it runs.
    const std::string pinned_directory = resolve_pinned_path(options.directory);
    database_.staging_directory = pinned_directory + "/staging";
    RETURN_IF_ERROR(clear_staging_directory(options.directory + "/staging"));

    rocksdb::DB* handle = nullptr;
    RETURN_IF_ERROR(
        convert_status(rocksdb::DB::Open(database_.options, pinned_directory, &handle)));
    database_.handle.reset(handle);
    RETURN_IF_ERROR(database_.error_latch.get_status());
    if (handle->GetLatestSequenceNumber() != manifest.sequence) {
      return absl::InternalError(
          fmt::format("two reads of the manifest in {} differ", options.directory));
    }
    RETURN_IF_ERROR(sequence_file.write_sequence(manifest.sequence));
    database_.publish_tables();
    RETURN_IF_ERROR(inspect_unreadable_tables());
    database_.compactor.emplace(*handle, *this, options, [this] {
      const std::lock_guard lock(database_.publication_mutex);
      database_.publish_tables();
    });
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
    return std::make_unique<IngestedBatch>(database_, *this);
  }

  EngineStatistics get_statistics() const override {
    EngineStatistics statistics = database_.compactor->get_statistics();
    statistics.memory_bytes = database_.catalog->get_used_bytes() +
                              get_cached_block_bytes(*database_.options.table_factory);
    return statistics;
  }

  void begin_shutdown() override { database_.compactor->begin_shutdown(); }

 private:
  // `damage` must be older than the tables that were read.
  bool is_intact(std::string_view key, DamageView& damage) const {
    database_.damage.update_view(damage);
    return !database_.error_latch.has_error() && !contains_key(damage.ranges, key);
  }

  // Unlike a PointLookup, this repeats a failed read, and records the damage or the error.
  absl::StatusOr<std::string> scan_value(std::string_view key) {
    // An iterator holds blocks of every sorted run, and all load threads can get here.
    const std::lock_guard lock(scan_value_mutex_);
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
  std::mutex scan_value_mutex_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<RocksDbEngine>> open_rocksdb_engine(const RocksDbOptions& options) {
  if (!BloomFilter::is_hash_compatible()) {
    return absl::FailedPreconditionError(
        "this build's rocksdb::Hash64 is not the hash of the table format; build with RocksDB 7.8");
  }
  auto engine = std::make_unique<IngestingEngine>();
  RETURN_IF_ERROR(engine->open_database(options));
  return engine;
}

}  // namespace hivegraph::storage
