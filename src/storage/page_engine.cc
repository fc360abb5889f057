#include "storage/page_engine.h"

#include <mutex>
#include <shared_mutex>

#include "base/containers.h"
#include "base/logging.h"
#include "runtime/async_reader.h"
#include "runtime/core_scheduler.h"
#include "runtime/pinned_directory.h"
#include "storage/engine/direct_file.h"
#include "storage/engine/rocksdb_adapter.h"
#include "storage/engine/sequence_file.h"
#include "storage/key_ranges.h"
#include "storage/pages/page_manifest.h"

namespace hivegraph::storage {
namespace {

constexpr std::string_view page_file_name = "pages";
constexpr std::string_view manifest_file_name = "manifest";
constexpr size_t max_run_count = 24;
constexpr size_t rewrites_per_manifest = 4;
constexpr size_t max_async_read_bytes = 64 * kibibyte;

using SliceMapPointer = std::shared_ptr<const SliceMap>;

thread_local uint64_t skipped_key_count = 0;

std::string get_page_file_path(const PageEngineOptions& options) {
  return fmt::format("{}/{}", options.directory, page_file_name);
}

struct Rewrite {
  SlicePointer slice;          // Null if none is due.
  size_t first_run_index = 0;  // One merges only the deltas.
  double backlog = 0;
};

Rewrite choose_rewrite(const SliceMap& slices, const PageEngineOptions& options,
                       const std::vector<KeyRange>& excluded_ranges) {
  double total_base_bytes = 8.0 * options.slice_size_bytes;
  const double min_rewritten_delta_bytes = options.slice_size_bytes / 256.0;
  double total_delta_bytes = 0;
  double max_ratio = 0;
  SlicePointer most_changed;
  SlicePointer most_fragmented;
  for (const SlicePointer& slice : slices.get_slices()) {
    if (std::ranges::any_of(excluded_ranges, std::bind_front(&KeyRange::overlaps, &slice->range)))
      continue;
    const double base_bytes = slice->estimate_base_bytes();
    const double delta_bytes = slice->estimate_delta_bytes();
    total_base_bytes += base_bytes;
    total_delta_bytes += delta_bytes;
    if (const double ratio = delta_bytes / (base_bytes + min_rewritten_delta_bytes);
        ratio > max_ratio) {
      max_ratio = ratio;
      most_changed = slice;
    }
    if (slice->runs.size() > (most_fragmented ? most_fragmented->runs.size() : max_run_count))
      most_fragmented = slice;
  }
  const double size_backlog =
      ((total_delta_bytes / total_base_bytes) - options.max_delta_ratio) * 3;
  const double run_backlog =
      most_fragmented ? (1.0 * most_fragmented->runs.size() / max_run_count) - 1 : 0;
  if (most_fragmented && run_backlog > size_backlog) {
    const bool has_small_base =
        most_fragmented->estimate_delta_bytes() >
        2 * options.max_delta_ratio * most_fragmented->estimate_base_bytes();
    return {most_fragmented, has_small_base ? 0U : 1U, run_backlog};
  }
  if (size_backlog > 0 || max_ratio > 1) return {most_changed, 0, std::max(size_backlog, 0.0)};
  return {};
}

class PageEngine final : public RocksDbEngine {
 public:
  PageEngine(Runtime& runtime, PageEngineOptions options, std::unique_ptr<File> file)
      : runtime_(runtime),
        options_(std::move(options)),
        file_(std::make_shared<ExtentFile>(std::move(file))),
        sequence_file_(options_.sequence_path, runtime.get_file_system()) {
    if (!options_.uses_background_rewrites) return;
    executor_ = &runtime.create_executor("compaction", runtime.get_reactor_count(),
                                         Runtime::JobPriority::Background);
  }

  ~PageEngine() override {
    is_shutting_down_ = true;
    const std::scoped_lock lock(job_guard_->mutex);
    job_guard_->is_engine_destroyed = true;
  }

  absl::Status load_manifest(bool is_new) {
    absl::StatusOr<SliceMap> slices =
        read_page_manifest(runtime_.get_file_system(), get_manifest_path(), *file_);
    if (absl::IsNotFound(slices.status())) {
      if (!is_new) return absl::DataLossError(slices.status().message());
      slices = SliceMap();
    }
    RETURN_IF_ERROR(slices.status());
    ASSIGN_OR_RETURN(const std::optional<uint64_t> sequence, sequence_file_.read_sequence());
    const uint64_t min_commit_count = sequence.value_or(0);
    if (slices->get_commit_count() < min_commit_count) {
      return absl::DataLossError(fmt::format("{} ends at commit {}, but the log requires {}",
                                             get_manifest_path(), slices->get_commit_count(),
                                             min_commit_count));
    }
    slices_ = std::make_shared<SliceMap>(*std::move(slices));
    if (options_.uses_async_reads) {
      ASSIGN_OR_RETURN(async_file_,
                       DirectFile::open_path(resolve_pinned_path(get_page_file_path(options_))));
      if (const absl::Status status = async_file_->enable_async_reads(); !status.ok()) {
        log_warning("cache misses are read by threads: {}", std::string(status.message()));
        async_file_.reset();
      }
    }
    return save_manifest(slices_);
  }

  absl::Status get_values(std::span<const std::string_view> keys, ScanVisitor visit) override {
    FileWindow window;
    for (const std::string_view key : keys) {
      const SlicePointer slice = find_slice(key);
      SliceLookup lookup(slice, key);
      while (const std::optional<SliceLookup::PageId> id = lookup.find_missing_page()) {
        const absl::StatusOr<std::string_view> page = id->run->read_page(id->index, 0, window);
        RETURN_IF_ERROR(record_damage(*slice, page.status()));
        add_read_page(lookup, *id, *page);
      }
      if (!visit(key, lookup.get_value())) break;
    }
    return absl::OkStatus();
  }

  void start_lookup(std::string_view key, Reactor& reactor,
                    Callback<std::optional<std::string_view>> on_done) override {
    if (!async_file_ || reactor.get_async_reader() == nullptr) return on_done(std::nullopt);
    SlicePointer slice = find_slice(key);
    ++*slice->lookup_count;
    continue_lookup(SliceLookup(std::move(slice), key), *reactor.get_async_reader(),
                    std::move(on_done));
  }

  bool may_contain(std::string_view key) const override {
    const SlicePointer slice = find_slice(key);
    const uint64_t hash = hash_bytes(key);
    for (const RunPointer& run : slice->runs) run->prefetch_filter(hash);
    return has_damage_ || std::ranges::any_of(slice->runs, [&](const RunPointer& run) {
             return run->may_contain(hash);
           });
  }

  std::vector<KeyRange> get_damaged_ranges() const override {
    const std::scoped_lock lock(mutex_);
    return damaged_ranges_;
  }

  std::shared_ptr<const EngineSnapshot> create_snapshot() override {
    return std::make_shared<Snapshot>(*this);
  }
  std::unique_ptr<BatchWriter> create_batch() override { return std::make_unique<Batch>(*this); }

  EngineStatistics get_statistics() const override {
    EngineStatistics statistics{
        .disk_size_bytes = file_->get_size_bytes(),
        .file_count = 1,
        .memory_bytes = file_->index_memory_bytes + file_->resident_page_bytes,
        .committed_bytes = committed_bytes_,
        .compacted_bytes = rewritten_bytes_};
    for (const SliceMapPointer slices = get_slices();
         const SlicePointer& slice : slices->get_slices()) {
      statistics.sorted_run_count = std::max(statistics.sorted_run_count, slice->runs.size());
    }
    return statistics;
  }

  void begin_shutdown() override { is_shutting_down_ = true; }

 private:
  // The executor outlives an engine whose store is retired at start-up.
  struct JobGuard {
    std::shared_mutex mutex;
    bool is_engine_destroyed = false;
  };

  class Snapshot final : public EngineSnapshot {
   public:
    explicit Snapshot(PageEngine& engine) : engine_(engine), slices_(engine.get_slices()) {}

    absl::Status scan(const KeyRange& range, ScanVisitor visit) const override {
      std::string buffer;
      const auto visit_row = [&](const Row& row) {
        yield_to_reactors(estimate_row_work_ns(row.value.size()));
        if (!row.value.empty()) return visit(row.key, resolve_value(row, buffer));
        ++skipped_key_count;
        return true;
      };
      for (const SlicePointer& slice :
           std::span(slices_->get_slices()).subspan(slices_->find_index(range.start))) {
        const KeyRange overlap{std::max(range.start, slice->range.start),
                               std::min(range.end, slice->range.end)};
        if (overlap.start >= overlap.end) break;
        const absl::StatusOr<bool> continues = merge_runs(slice->runs, overlap, visit_row);
        RETURN_IF_ERROR(engine_.record_damage(*slice, continues.status()));
        if (!*continues) break;
      }
      return absl::OkStatus();
    }

    uint64_t get_skipped_key_count() const override { return skipped_key_count; }

   private:
    PageEngine& engine_;
    SliceMapPointer slices_;
  };

  // Writes a run for each slice. Slices can change before the commit, which clips the runs.
  class Batch final : public BatchWriter {
   public:
    explicit Batch(PageEngine& engine) : engine_(engine) {}

    absl::Status put(std::string_view key, std::string_view value) override {
      return add_row({key, value});
    }
    absl::Status patch(std::string_view key, std::string_view patch) override {
      return add_row({key, patch, /*is_patch=*/true});
    }
    absl::Status delete_range(const KeyRange& range) override {
      if (range.start < range.end) deleted_ranges_.push_back(range);
      return absl::OkStatus();
    }
    void set_flag_before_visible(std::atomic<bool>& flag) override { visibility_flag_ = &flag; }

    absl::Status commit() override {
      RETURN_IF_ERROR(finish_run());
      RETURN_IF_ERROR(engine_.reduce_backlog());
      const std::scoped_lock lock(engine_.write_mutex_);
      const auto slices = std::make_shared<SliceMap>(*engine_.get_slices());
      for (const KeyRange& range : deleted_ranges_) slices->delete_range(range);
      for (const std::string& key : engine_.options_.fixed_boundaries) slices->split_at(key);
      slices->record_commit();
      for (const RunPointer& run : std::exchange(runs_, {})) {
        slices->add_run(run, engine_.options_.slice_size_bytes / 4);
        engine_.committed_bytes_ += run->get_size_bytes();
      }
      RETURN_IF_ERROR(engine_.save_manifest(slices));
      if (visibility_flag_ != nullptr) *visibility_flag_ = true;
      engine_.publish_slices(slices, deleted_ranges_);
      engine_.start_workers();
      return absl::OkStatus();
    }

   private:
    absl::Status add_row(const Row& row) {
      if (writer_ &&
          (row.key >= end_key_ || writer_->get_size_bytes() >= engine_.options_.slice_size_bytes)) {
        RETURN_IF_ERROR(finish_run());
      }
      if (!writer_) {
        if (row.key >= SliceMap::end_key) {
          return absl::InvalidArgumentError(fmt::format("key {:?} is in no key space", row.key));
        }
        const SlicePointer slice = engine_.find_slice(row.key);
        end_key_ = slice->range.end;
        for (const std::string& boundary : engine_.options_.fixed_boundaries) {
          if (row.key < boundary) end_key_ = std::min(end_key_, boundary);
        }
        // A follower's slices have few lookups, so their deltas take no memory.
        const size_t page_count =
            slice->runs.size() > 1 ? slice->runs.back()->get_index().pages.size() : 0;
        writer_.emplace(*engine_.file_, slice->lookup_count->exchange(0) > 16 * (page_count + 1) &&
                                            engine_.has_delta_memory());
      }
      return writer_->add_row(row);
    }

    absl::Status finish_run() {
      if (!writer_) return absl::OkStatus();
      ASSIGN_OR_RETURN(runs_.emplace_back(), writer_->finish_run());
      writer_.reset();
      return absl::OkStatus();
    }

    PageEngine& engine_;
    std::optional<RunWriter> writer_;
    std::string end_key_;
    std::vector<RunPointer> runs_;
    std::vector<KeyRange> deleted_ranges_;
    std::atomic<bool>* visibility_flag_ = nullptr;
  };

  std::string get_manifest_path() const {
    return fmt::format("{}/{}", options_.directory, manifest_file_name);
  }
  bool has_delta_memory() const {
    return file_->resident_page_bytes < options_.max_resident_delta_bytes;
  }

  SliceMapPointer get_slices() const {
    const std::scoped_lock lock(mutex_);
    return slices_;
  }

  SlicePointer find_slice(std::string_view key) const {
    const std::scoped_lock lock(mutex_);
    return slices_->find_slice(key);
  }

  void publish_slices(SliceMapPointer slices, const std::vector<KeyRange>& deleted_ranges) {
    const std::scoped_lock lock(mutex_);
    slices_.swap(slices);
    for (const KeyRange& range : deleted_ranges) subtract_range(damaged_ranges_, range);
    has_damage_ = !damaged_ranges_.empty();
  }

  // The extents of the saved slices must not be recycled before the next manifest is durable.
  absl::Status save_manifest(SliceMapPointer slices) {
    // The kernel reports a lost write once, and it can belong to another batch or rewrite.
    if (sync_status_.ok()) sync_status_ = file_->sync();
    RETURN_IF_ERROR(sync_status_);
    saved_slices_.push_back(std::move(slices));
    RETURN_IF_ERROR(write_page_manifest(runtime_.get_file_system(), get_manifest_path(),
                                        *saved_slices_.back()));
    saved_slices_ = {saved_slices_.back()};
    unsaved_rewrite_count_ = 0;
    return sequence_file_.write_sequence(saved_slices_.back()->get_commit_count());
  }

  // `slice` can be outdated. The parts of it that have been deleted since are intact.
  absl::Status record_damage(const Slice& slice, const absl::Status& status) {
    if (!absl::IsDataLoss(status)) return status;
    const std::scoped_lock lock(mutex_);
    for (const SlicePointer& current : slices_->get_slices()) {
      if (!current->range.overlaps(slice.range) ||
          std::ranges::find_first_of(current->runs, slice.runs) == current->runs.end())
        continue;
      subtract_range(damaged_ranges_, current->range);
      damaged_ranges_.push_back(current->range);
      has_damage_ = true;
    }
    return status;
  }

  void add_read_page(SliceLookup& lookup, const SliceLookup::PageId& id, std::string_view page) {
    if (id.is_delta && has_delta_memory()) id.run->make_resident(id.index, page);
    lookup.add_page(page);
  }

  void continue_lookup(SliceLookup lookup, AsyncReader& reader,
                       Callback<std::optional<std::string_view>> on_done) {
    const std::optional<SliceLookup::PageId> id = lookup.find_missing_page();
    if (!id) return on_done(lookup.get_value());
    const size_t size_bytes = id->run->get_index().pages[id->index].size_bytes;
    if (size_bytes > max_async_read_bytes) return on_done(std::nullopt);
    reader.read_at(async_file_->get_descriptor(), id->run->get_page_offset(id->index), size_bytes,
                   [this, id = *id, &reader, lookup = std::move(lookup),
                    on_done = std::move(on_done)](std::string_view page) mutable {
                     if (!id.run->is_page_valid(id.index, page)) return on_done(std::nullopt);
                     add_read_page(lookup, id, page);
                     continue_lookup(std::move(lookup), reader, std::move(on_done));
                   });
  }

  absl::Status rewrite_slice(const Rewrite& rewrite) {
    const Slice& slice = *rewrite.slice;
    const bool is_full = rewrite.first_run_index == 0;
    const uint64_t size_bytes = slice.estimate_base_bytes() + slice.estimate_delta_bytes();
    const uint64_t output_count = std::max<uint64_t>(size_bytes / options_.slice_size_bytes, 1);
    std::vector<RunPointer> outputs;
    std::optional<RunWriter> writer;
    std::string buffer;
    const auto add_row = [&](const Row& row) -> absl::Status {
      if (is_full && row.value.empty()) return absl::OkStatus();
      if (is_full && output_count > 1 && writer &&
          writer->get_size_bytes() > size_bytes / output_count) {
        ASSIGN_OR_RETURN(outputs.emplace_back(), writer->finish_run());
        writer.reset();
      }
      if (!writer) writer.emplace(*file_, /*keeps_pages_resident=*/false);
      return writer->add_row(is_full ? Row{row.key, resolve_value(row, buffer)} : row);
    };
    absl::Status write_status;
    RETURN_IF_ERROR(merge_runs(std::span(slice.runs).subspan(rewrite.first_run_index), slice.range,
                               [&](const Row& row) { return (write_status = add_row(row)).ok(); })
                        .status());
    RETURN_IF_ERROR(write_status);
    if (writer) {
      ASSIGN_OR_RETURN(outputs.emplace_back(), writer->finish_run());
    }
    for (const RunPointer& run : outputs) rewritten_bytes_ += run->get_size_bytes();

    const std::scoped_lock lock(write_mutex_);
    const auto slices = std::make_shared<SliceMap>(*get_slices());
    slices->replace_runs(slice, rewrite.first_run_index, outputs);
    publish_slices(slices, {});
    return ++unsaved_rewrite_count_ < rewrites_per_manifest ? absl::OkStatus()
                                                            : save_manifest(slices);
  }

  // Returns false if no rewrite is due with at least `min_backlog`.
  absl::StatusOr<bool> run_rewrite(double min_backlog) {
    std::unique_lock lock(choice_mutex_);
    std::vector<KeyRange> excluded_ranges = get_damaged_ranges();
    std::ranges::copy(rewritten_ranges_, std::back_inserter(excluded_ranges));
    const Rewrite rewrite = choose_rewrite(*get_slices(), options_, excluded_ranges);
    for (size_t index = 0; index < runtime_.get_reactor_count(); ++index) {
      runtime_.get_reactor(index).get_scheduler().set_backlog(WorkClass::Compaction,
                                                              rewrite.backlog);
    }
    if (!rewrite.slice || rewrite.backlog < min_backlog || is_shutting_down_) return false;
    rewritten_ranges_.push_back(rewrite.slice->range);
    lock.unlock();
    const absl::Status status = record_damage(*rewrite.slice, rewrite_slice(rewrite));
    lock.lock();
    std::erase(rewritten_ranges_, rewrite.slice->range);
    if (!status.ok() && !absl::IsDataLoss(status)) return status;
    return true;
  }

  // A committing thread does the overdue rewrites itself, so no job waits for another.
  absl::Status reduce_backlog() {
    for (bool has_rewritten = true; has_rewritten;) {
      ASSIGN_OR_RETURN(has_rewritten, run_rewrite(/*min_backlog=*/1));
    }
    return absl::OkStatus();
  }

  void start_workers() {
    while (executor_ != nullptr && worker_count_ < runtime_.get_reactor_count()) {
      ++worker_count_;
      submit_rewrite();
    }
  }

  void submit_rewrite() {
    executor_->submit([this, guard = job_guard_] {
      const std::shared_lock lock(guard->mutex);
      if (guard->is_engine_destroyed) return;
      const WorkScope scope(
          runtime_.get_reactor(job_count_++ % runtime_.get_reactor_count()).get_scheduler(),
          WorkClass::Compaction);
      const absl::StatusOr<bool> has_rewritten = run_rewrite(/*min_backlog=*/0);
      if (!has_rewritten.ok()) return runtime_.request_stop(has_rewritten.status());
      if (*has_rewritten) return submit_rewrite();
      --worker_count_;
    });
  }

  Runtime& runtime_;
  const PageEngineOptions options_;
  const std::shared_ptr<ExtentFile> file_;
  SequenceFile sequence_file_;
  std::unique_ptr<DirectFile> async_file_;
  Executor* executor_ = nullptr;
  const std::shared_ptr<JobGuard> job_guard_ = std::make_shared<JobGuard>();

  mutable std::mutex mutex_;  // Guards the next two. Never held during I/O.
  SliceMapPointer slices_;
  std::vector<KeyRange> damaged_ranges_;
  std::atomic<bool> has_damage_ = false;

  std::mutex write_mutex_;  // Serializes the changes of `slices_`, and guards the next three.
  std::vector<SliceMapPointer> saved_slices_;  // Those that the manifest may hold.
  size_t unsaved_rewrite_count_ = 0;
  absl::Status sync_status_;

  std::mutex choice_mutex_;
  std::vector<KeyRange> rewritten_ranges_;

  std::atomic<size_t> worker_count_ = 0;
  std::atomic<size_t> job_count_ = 0;
  std::atomic<bool> is_shutting_down_ = false;
  std::atomic<uint64_t> committed_bytes_ = 0;
  std::atomic<uint64_t> rewritten_bytes_ = 0;
};

}  // namespace

absl::StatusOr<std::optional<bool>> detect_page_engine(FileSystem& file_system,
                                                       const std::string& directory) {
  const auto names = file_system.list_directory(directory);
  if (!absl::IsNotFound(names.status())) RETURN_IF_ERROR(names.status());
  if (!names.ok() || names->empty()) return std::optional<bool>();
  return std::optional(contains(*names, page_file_name) || contains(*names, manifest_file_name));
}

absl::StatusOr<std::unique_ptr<RocksDbEngine>> open_page_engine(Runtime& runtime,
                                                                const PageEngineOptions& options) {
  FileSystem& file_system = runtime.get_file_system();
  RETURN_IF_ERROR(file_system.create_directories(options.directory));
  ASSIGN_OR_RETURN(const auto is_page_engine, detect_page_engine(file_system, options.directory));
  if (!is_page_engine.value_or(true)) {
    return absl::FailedPreconditionError(
        fmt::format("{} holds a RocksDB database", options.directory));
  }
  ASSIGN_OR_RETURN(std::unique_ptr<File> file, file_system.open_file(get_page_file_path(options)));
  ASSIGN_OR_RETURN(const uint64_t size_bytes, file->get_size());
  auto engine = std::make_unique<PageEngine>(runtime, options, std::move(file));
  RETURN_IF_ERROR(engine->load_manifest(/*is_new=*/size_bytes == 0));
  return engine;
}

}  // namespace hivegraph::storage
