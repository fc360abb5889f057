#include "storage/engine/compactor.h"

#include <rocksdb/convenience.h>
#include <rocksdb/sst_file_manager.h>

#include <set>

#include "base/logging.h"
#include "runtime/core_scheduler.h"
#include "storage/engine/compaction_runner.h"
#include "storage/engine/rocksdb_adapter.h"
#include "storage/engine/row_samples.h"
#include "storage/key_ranges.h"

namespace hivegraph::storage {
namespace {

constexpr size_t max_worker_count = 8;
constexpr size_t partition_count_limit = 64;
constexpr uint64_t min_partition_size_bytes = 8 * mebibyte;
// After a full compaction. A partition can be divided only between tables.
constexpr uint64_t tables_per_partition = 4;
// The engine is idle if an interval's commits are below either of these.
constexpr uint64_t max_idle_write_percent = 1;
constexpr uint64_t max_idle_write_bytes = 256 * kibibyte;
// A compaction leaves this much of the free space at its start to the log.
constexpr uint64_t reserved_percent = 10;
constexpr uint64_t max_reserved_bytes = 128 * mebibyte;
constexpr Duration full_disk_retry_delay = 5s;
constexpr Duration low_space_warning_interval = 30s;
constexpr Duration conflict_retry_delay = 100ms;
// Writes wait for checkpoints, and would time out if one waited for a whole compaction.
constexpr Duration max_commit_delay = 1500ms;

uint64_t get_reserved_bytes(uint64_t free_bytes) {
  return std::min(free_bytes / 100 * reserved_percent, max_reserved_bytes);
}

std::vector<TableInfo> list_tables(rocksdb::DB& database) {
  std::vector<rocksdb::LiveFileMetaData> files;
  database.GetLiveFilesMetaData(&files);
  std::vector<TableInfo> tables;
  tables.reserve(files.size());
  for (const rocksdb::LiveFileMetaData& file : files) {
    tables.push_back(
        {file.relative_filename, file.level, file.size, file.smallestkey, file.largestkey});
  }
  return tables;
}

// Each partition can have `max_run_count` tables. RocksDB and this engine hold many copies of each
// table's first and last key.
size_t limit_partition_count(size_t partition_count, const std::vector<TableInfo>& tables,
                             size_t memory_bytes) {
  constexpr size_t key_copy_count = 16;
  constexpr size_t min_partition_count = 4;  // A compaction needs free space for one partition.
  size_t key_bytes = 0;
  for (const TableInfo& table : tables)
    key_bytes += table.smallest_key.size() + table.largest_key.size();
  const size_t partition_bytes = max_run_count * key_copy_count * key_bytes / (tables.size() + 1);
  return std::min(partition_count,
                  std::max(memory_bytes / (partition_bytes + 1), min_partition_count));
}

std::set<std::string> list_input_names(const std::list<CompactionJob>& jobs) {
  std::set<std::string> names;
  for (const CompactionJob& job : jobs)
    names.insert(job.table_names.begin(), job.table_names.end());
  return names;
}

void set_up_thread() {
  set_up_executor_thread("compaction");
  set_background_priority();
}

std::optional<WorkScope> enter_scope(const std::vector<CoreScheduler*>& schedulers, size_t index,
                                     WorkClass work_class) {
  if (schedulers.empty()) return std::nullopt;
  return std::make_optional<WorkScope>(*schedulers[index % schedulers.size()], work_class);
}

}  // namespace

Compactor::Compactor(rocksdb::DB& database, Engine& engine, RocksDbOptions options,
                     std::function<void()> publish_tables)
    : database_(database),
      engine_(engine),
      options_(std::move(options)),
      publish_tables_(std::move(publish_tables)),
      worker_count_(std::clamp<size_t>(options_.schedulers.size(), 2, max_worker_count)),
      max_partition_count_(std::clamp<size_t>(
          database.GetDBOptions().max_open_files / max_run_count, 1, partition_count_limit)),
      max_table_size_bytes_(database.GetOptions().target_file_size_base),
      is_maintenance_delayed_(options_.maintenance_delay > 0s) {
  // The previous boundaries are not stored. They are among the gaps that no table spans.
  std::vector<TableInfo> tables = list_tables(database);
  std::ranges::sort(tables, {}, &TableInfo::smallest_key);
  std::string largest_key;
  for (const TableInfo& table : tables) {
    if (table.smallest_key > largest_key) boundaries_.push_back(table.smallest_key);
    largest_key = std::max(largest_key, table.largest_key);
  }
  update_layout();
  threads_.emplace_back([this] { monitor_garbage(); });
  for (size_t index = 0; index < worker_count_; ++index)
    threads_.emplace_back([this] { run_jobs(); });
}

Compactor::~Compactor() {
  begin_shutdown();
  rocksdb::CancelAllBackgroundWork(&database_, /*wait=*/false);
}

Boundaries Compactor::get_boundaries() const {
  const std::lock_guard lock(mutex_);
  return boundaries_;
}

EngineStatistics Compactor::get_statistics() const {
  const std::lock_guard lock(mutex_);
  return statistics_;
}

void Compactor::begin_shutdown() {
  const std::lock_guard lock(mutex_);
  is_stopping_ = true;
  state_changed_.notify_all();
}

absl::Status Compactor::wait_for_capacity() {
  std::unique_lock lock(mutex_);
  const auto is_compacting = [this] { return jobs_.size() > failed_job_count_ && !is_stopping_; };
  state_changed_.wait_for(lock, max_commit_delay,
                          [&] { return !should_delay_commits_ || !is_compacting(); });
  state_changed_.wait(lock, [&] { return !should_block_commits_ || !is_compacting(); });
  return error_;
}

void Compactor::record_commit(const std::vector<rocksdb::ExternalSstFileInfo>& files,
                              const std::vector<KeyRange>& deleted_ranges) {
  {
    const std::scoped_lock lock(update_mutex_, mutex_);
    for (const rocksdb::ExternalSstFileInfo& file : files) {
      statistics_.committed_bytes += file.file_size;
      // A range that was empty gets no tombstone.
      if (file.num_range_del_entries == 0 && contains_key(deleted_ranges, file.smallest_key)) {
        tables_with_only_new_rows_.emplace(file.smallest_key, file.file_size);
      }
    }
  }
  update_layout();
}

uint64_t Compactor::read_free_bytes() const {
  if (options_.get_free_disk_bytes) return options_.get_free_disk_bytes();
  return read_available_bytes(database_.GetName());
}

void Compactor::update_layout(const CompactionJob* finished_job) {
  const std::lock_guard update_lock(update_mutex_);
  std::vector<TableInfo> tables = list_tables(database_);
  const std::shared_ptr file_manager = database_.GetDBOptions().sst_file_manager;
  const uint64_t free_bytes = tables.empty() ? 0 : read_free_bytes();

  const std::lock_guard lock(mutex_);
  std::erase_if(jobs_, [&](const CompactionJob& job) { return &job == finished_job; });
  const std::set<std::string> input_names = list_input_names(jobs_);
  statistics_.file_count = tables.size();
  statistics_.disk_size_bytes = 0;
  auto previous_tables = std::exchange(tables_with_only_new_rows_, {});
  for (TableInfo& table : tables) {
    auto entry = previous_tables.extract({table.smallest_key, table.size_bytes});
    table.has_only_new_rows = tables_with_only_new_rows_.insert(std::move(entry)).inserted;
    statistics_.disk_size_bytes += table.size_bytes;
    table.is_being_compacted = input_names.contains(table.name);
    if (dead_bytes_.contains(table.name)) table.dead_bytes = dead_bytes_[table.name];
  }
  const uint64_t partition_size_bytes = choose_partition_size_bytes(
      statistics_.disk_size_bytes,
      limit_partition_count(max_partition_count_, tables, options_.memory_bytes),
      std::min(min_partition_size_bytes, max_table_size_bytes_ * tables_per_partition));
  layout_ = build_layout(std::move(tables), boundaries_);
  boundaries_ = adjust_boundaries(layout_, boundaries_, partition_size_bytes);
  for (const std::string& key : options_.fixed_boundaries) {
    if (std::ranges::binary_search(boundaries_, key)) continue;
    boundaries_.insert(std::ranges::upper_bound(boundaries_, key), key);
  }
  size_t run_count = 0;
  for (const RunStack& stack : layout_.stacks) run_count = std::max(run_count, stack.runs.size());
  statistics_.sorted_run_count = run_count + layout_.level_zero_tables.size();

  context_.table_size_bytes =
      std::min(partition_size_bytes / tables_per_partition, max_table_size_bytes_);
  context_.free_disk_bytes = free_bytes;
  context_.memory_bytes = options_.memory_bytes;
  context_.is_idle = statistics_.committed_bytes < idle_end_committed_bytes_;
  const CompactionPolicy policy(layout_, context_);
  const double backlog = policy.compute_backlog();
  for (CoreScheduler* scheduler : options_.schedulers) {
    scheduler->set_backlog(WorkClass::Compaction, backlog);
  }
  should_delay_commits_ = policy.should_delay_commits();
  should_block_commits_ = policy.should_block_commits();
  is_maintenance_delayed_ &= backlog < 1;
  if (!is_maintenance_delayed_ && error_.ok()) {
    // Zero deletes obsolete files at once.
    file_manager->SetDeleteRateBytesPerSecond(
        free_bytes < statistics_.disk_size_bytes / 2 ? 0 : file_deletion_bytes_per_second);
    schedule_jobs(policy);
  }
  state_changed_.notify_all();
}

void Compactor::schedule_jobs(const CompactionPolicy& policy) {
  for (CompactionJob& job : policy.list_due_jobs()) {
    if (jobs_.size() == worker_count_) return;
    // The other workers stay available for the short merges that bound the number of runs.
    const size_t full_count = std::ranges::count_if(jobs_, &CompactionJob::is_full);
    if (job.is_full && full_count >= worker_count_ / 2) continue;
    uint64_t needed_bytes = job.min_output_bytes + get_reserved_bytes(context_.free_disk_bytes);
    for (const CompactionJob& other : jobs_) needed_bytes += other.min_output_bytes;
    if (needed_bytes >= context_.free_disk_bytes ||
        list_input_names(jobs_).contains(job.table_names.front())) {
      continue;
    }
    if (job.is_full && policy.is_space_low() && read_monotonic_clock() >= next_warning_time_) {
      next_warning_time_ = read_monotonic_clock() + low_space_warning_interval;
      log_warning(
          "the disk has {} MiB free beside {} MiB of tables; compacting them, which can delay "
          "writes",
          context_.free_disk_bytes / mebibyte, statistics_.disk_size_bytes / mebibyte);
    }
    queued_jobs_.push_back(&jobs_.emplace_back(std::move(job)));
  }
}

void Compactor::run_jobs() {
  set_up_thread();
  while (true) {
    std::unique_lock lock(mutex_);
    state_changed_.wait(lock, [this] { return is_stopping_ || !queued_jobs_.empty(); });
    if (is_stopping_) return;
    const CompactionJob* job = queued_jobs_.front();
    queued_jobs_.pop_front();
    const auto scope =
        enter_scope(options_.schedulers, started_job_count_++, WorkClass::Compaction);
    lock.unlock();
    run_job(*job);
    if (sleep_unless_stopping(0s)) update_layout(job);
  }
}

void Compactor::run_job(const CompactionJob& job) {
  std::unique_lock lock(mutex_);
  const uint64_t reserved_bytes = get_reserved_bytes(context_.free_disk_bytes);
  const OutputOptions options{boundaries_, context_.table_size_bytes,
                              [&] { return read_free_bytes() < reserved_bytes; }};
  lock.unlock();
  const absl::StatusOr<uint64_t> output_bytes = run_compaction(database_, job, options);
  if (output_bytes.ok()) publish_tables_();

  lock.lock();
  const absl::Status& status = output_bytes.status();
  statistics_.compacted_bytes += output_bytes.value_or(0);
  if (status.ok() || is_stopping_) return;
  const bool is_disk_full = absl::IsResourceExhausted(status);
  if (is_disk_full) log_warning("a compaction was cancelled: {}", std::string(status.message()));
  if (!is_disk_full && !absl::IsAborted(status)) return error_.Update(status);
  // The job keeps its tables meanwhile, so that it is not scheduled again.
  ++failed_job_count_;
  state_changed_.notify_all();
  state_changed_.wait_for(lock, is_disk_full ? full_disk_retry_delay : conflict_retry_delay,
                          [this] { return is_stopping_; });
  --failed_job_count_;
}

bool Compactor::sleep_unless_stopping(Duration duration) {
  std::unique_lock lock(mutex_);
  return !state_changed_.wait_for(lock, duration, [this] { return is_stopping_; });
}

void Compactor::monitor_garbage() {
  set_up_thread();
  const auto scope = enter_scope(options_.schedulers, 0, WorkClass::Maintenance);
  if (!sleep_unless_stopping(options_.maintenance_delay)) return;
  {
    const std::lock_guard lock(mutex_);
    is_maintenance_delayed_ = false;
  }
  if (options_.maintenance_delay > 0s) update_layout();
  for (std::optional<EngineStatistics> previous; sleep_unless_stopping(options_.idle_interval);) {
    const EngineStatistics statistics = get_statistics();
    const uint64_t written_bytes =
        statistics.committed_bytes - (previous ? previous->committed_bytes : 0);
    publish_tables_();
    if (!previous || written_bytes > 0 || statistics.compacted_bytes > previous->compacted_bytes) {
      estimate_dead_bytes();
    }
    previous = statistics;
    const uint64_t max_idle_bytes =
        std::max(statistics.disk_size_bytes / 100 * max_idle_write_percent, max_idle_write_bytes);
    {
      const std::lock_guard lock(mutex_);
      idle_end_committed_bytes_ =
          written_bytes <= max_idle_bytes ? statistics.committed_bytes + max_idle_bytes : 0;
    }
    update_layout();
  }
}

void Compactor::estimate_dead_bytes() {
  // A job counts its bytes before it updates the layout, and nothing would repeat this estimate.
  update_layout();
  std::unique_lock lock(mutex_);
  const TableLayout layout = layout_;
  lock.unlock();
  rocksdb::TablePropertiesCollection tables;
  if (!database_.GetPropertiesOfAllTables(&tables).ok()) return;
  PropertiesByName properties;
  for (const auto& [path, table] : tables) properties[path.substr(path.rfind('/') + 1)] = table;

  std::map<std::string, uint64_t> dead_bytes;
  for (const RunStack& stack : layout.stacks) {
    if (!sleep_unless_stopping(0s)) return;
    const double share = estimate_dead_share(stack.get_base_run(), properties, engine_);
    for (const TableInfo& table : stack.get_base_run().tables) {
      dead_bytes[table.name] = static_cast<uint64_t>(share * static_cast<double>(table.size_bytes));
    }
  }
  lock.lock();
  dead_bytes_ = std::move(dead_bytes);
}

}  // namespace hivegraph::storage
