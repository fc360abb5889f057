#include "legacy/store_converter.h"

#include <mutex>

#include "base/codec.h"
#include "base/logging.h"
#include "cluster/data_directory.h"
#include "cluster/metadata.h"
#include "cluster/record_file.h"
#include "legacy/batches.h"
#include "legacy/log_converter.h"
#include "legacy/row_converter.h"

namespace hivegraph::legacy {
namespace {

// A thread holds the buffers of two base files, and a readahead buffer for each sorted run.
constexpr size_t memory_bytes_per_thread = 32 * mebibyte;

// Earlier releases resumed a restored replica without noting a loss.
bool may_have_unnoted_losses(FileSystem& file_system, const std::string& store_path) {
  constexpr rpc::ClusterVersion loss_term_version = 5;
  const auto page = cluster::read_record_file<cluster::ChangePage>(
      file_system, fmt::format("{}/{}", store_path, cluster::metadata_file_name));
  return page.ok() && std::ranges::any_of(page->changes, [](const auto& change) {
           return change->settings && change->settings->cluster_version < loss_term_version;
         });
}

uint64_t measure_image(const slices::ShardImage& image) {
  uint64_t size_bytes = 0;
  for (const auto& file : slices::list_files({&image, 1})) size_bytes += file->size_bytes;
  return size_bytes;
}

class StoreConverter {
 public:
  StoreConverter(Runtime& runtime, std::string store_path, std::string output_path, ReadMode mode,
                 const ConversionOptions& options)
      : runtime_(runtime),
        file_system_(runtime.get_file_system()),
        store_path_(std::move(store_path)),
        output_path_(std::move(output_path)),
        mode_(mode),
        options_(options),
        // Two threads for each core let the reads and syncs of one overlap the other's work.
        threads_{runtime, std::clamp<size_t>(options.memory_bytes / memory_bytes_per_thread, 1,
                                             2 * options.core_count)} {}

  absl::StatusOr<Completeness> convert_files() {
    ASSIGN_OR_RETURN(engine_, open_engine_reader(file_system_, store_path_));
    log_info("converting {}, which has {} MiB of rows, to store version {}", store_path_,
             engine_->get_size_bytes() / mebibyte, cluster::store_format_version);
    ASSIGN_OR_RETURN(damaged_ranges_, engine_->find_damage(threads_));
    ASSIGN_OR_RETURN(checkpoint_, read_checkpoint(file_system_, *engine_, store_path_, mode_));
    RETURN_IF_ERROR(resume_conversion());
    RETURN_IF_ERROR(validate_free_space());
    LogConverter log(checkpoint_, mode_);
    RETURN_IF_ERROR(log.open_log(file_system_, store_path_ + "/log"));
    if (!directory_) RETURN_IF_ERROR(open_output());
    RETURN_IF_ERROR(convert_all_rows());

    const std::string log_path = output_path_ + "/log";
    RETURN_IF_ERROR(file_system_.remove_path(log_path));
    ASSIGN_OR_RETURN(bool is_whole,
                     log.write_log({file_system_, threads_, *engine_, *directory_, options_.graph,
                                    property_types_, options_.memory_bytes, log_path}));
    const bool presumes_losses = checkpoint_.state.reactor_state.is_store_copy &&
                                 may_have_unnoted_losses(file_system_, store_path_);
    for (auto& [shard, stored] : checkpoint_.state.replicas) {
      if (stored.record.state) stored.record.state->has_presumed_loss |= presumes_losses;
      is_whole &= !stored.rows.is_damaged;
    }
    RETURN_IF_ERROR(kv::write_checkpoints(*directory_, checkpoint_.state, /*reactor_count=*/1));
    return is_whole && !checkpoint_.has_lost_replicas ? Completeness::Whole : Completeness::Partial;
  }

 private:
  struct ShardJob {
    ShardId shard;
    KeyRange range;
    size_t change_size_bytes = 0;  // In memory.
    ChangeSet changes;
  };

  absl::Status open_output() {
    ASSIGN_OR_RETURN(directory_,
                     slices::SliceDirectory::open(runtime_, {output_path_ + "/slices"}));
    return absl::OkStatus();
  }

  // Until the conversion is complete, its manifest has the converted shards with their property
  // types, and the fingerprint of the checkpoint that they came from.
  absl::Status resume_conversion() {
    progress_.reactor_state = encode(checkpoint_.fingerprint);
    if (absl::IsNotFound(file_system_.list_directory(output_path_).status())) {
      return absl::OkStatus();
    }
    const absl::Status status = open_output();
    if (!absl::IsDataLoss(status)) RETURN_IF_ERROR(status);
    slices::Manifest manifest = status.ok() ? directory_->take_manifest(0) : slices::Manifest{};
    if (manifest.reactor_state != progress_.reactor_state) {
      directory_.reset();
      return file_system_.remove_path(output_path_);
    }
    for (slices::ShardImage& image : manifest.shards) {
      if (image.is_damaged || !checkpoint_.state.replicas.contains(image.id)) continue;
      ASSIGN_OR_RETURN(auto types, decode<graph::PropertyTypes>(std::string(image.state)));
      add_converted_shard(image.id, {image, std::move(types)});
    }
    log_info("resuming the conversion after {} shards", progress_.shards.size());
    return absl::OkStatus();
  }

  void add_converted_shard(ShardId shard, ConvertedRows rows) {
    rows.image.id = shard;
    rows.image.state = encode(rows.property_types);
    converted_size_bytes_ += measure_image(rows.image);
    progress_.shards.push_back(rows.image);
    checkpoint_.state.replicas.at(shard).rows = std::move(rows.image);
    property_types_[shard] = std::move(rows.property_types);
  }

  // A row is no larger than its old form, except an index entry and a row in a partly filled page.
  // A translated entry can be a third larger than the old one.
  absl::Status validate_free_space() const {
    constexpr size_t min_shard_size_bytes = 16 * kibibyte;
    uint64_t size_bytes = engine_->get_size_bytes();
    for (const ChangeFile& file : checkpoint_.change_files) {
      for (const ChangeExtent& extent : file.extents) size_bytes += extent.size_bytes;
    }
    size_bytes += checkpoint_.state.replicas.size() * min_shard_size_bytes;
    const std::string log_path = store_path_ + "/log";
    for (const std::string& name :
         file_system_.list_directory(log_path).value_or(std::vector<std::string>())) {
      if (!name.ends_with(".segment")) continue;
      ASSIGN_OR_RETURN(const auto file,
                       file_system_.open_file(fmt::format("{}/{}", log_path, name)));
      ASSIGN_OR_RETURN(const uint64_t segment_size_bytes, file->get_size());
      size_bytes += segment_size_bytes;
    }
    size_bytes += size_bytes / 4;
    const uint64_t required_bytes =
        size_bytes - std::min(size_bytes, converted_size_bytes_) + options_.disk_reserve_bytes;
    ASSIGN_OR_RETURN(const DiskSpace space, file_system_.get_space(store_path_));
    // Some file systems report no size.
    if (space.capacity_bytes == 0 || space.free_bytes >= required_bytes) return absl::OkStatus();
    return absl::ResourceExhaustedError(
        fmt::format("its conversion needs {} MiB of free disk space, but there are {} MiB",
                    (required_bytes / mebibyte) + 1, space.free_bytes / mebibyte));
  }

  // Each pass over the change files keeps the changes of as many shards as fit in memory.
  absl::Status convert_all_rows() {
    std::vector<ShardJob> jobs;
    for (const auto& [shard, stored] : checkpoint_.state.replicas) {
      if (!stored.record.state || property_types_.contains(shard)) continue;
      jobs.push_back({shard, stored.record.state->descriptor.range});
    }
    std::ranges::sort(jobs, {}, [](const ShardJob& job) { return job.range.start; });
    shard_count_ = progress_.shards.size() + jobs.size();
    RETURN_IF_ERROR(assign_changes(jobs, [](ShardJob& job, auto key, auto splice) {
      job.change_size_bytes += ChangeSet::estimate_memory_bytes(key, splice);
    }));
    for (const std::span batch : divide_into_batches(std::span(jobs), &ShardJob::change_size_bytes,
                                                     options_.memory_bytes / 4)) {
      RETURN_IF_ERROR(assign_changes(batch, [](ShardJob& job, auto key, auto splice) {
        job.changes.add_change(key, splice);
      }));
      RETURN_IF_ERROR(
          threads_.run_jobs(batch.size(), [&](size_t index) { return run_job(batch[index]); }));
    }
    return save_progress();
  }

  // `jobs` must be in key order.
  absl::Status assign_changes(
      std::span<ShardJob> jobs,
      absl::FunctionRef<void(ShardJob&, std::string_view key, std::string_view splice)> assign) {
    const auto assign_change = [&](std::string_view key, std::string_view splice) {
      const auto job = std::ranges::partition_point(
          jobs, [&](const ShardJob& candidate) { return candidate.range.end <= key; });
      if (job != jobs.end() && job->range.start <= key) assign(*job, key, splice);
    };
    for (const ChangeFile& file : checkpoint_.change_files) {
      RETURN_IF_ERROR(visit_changes(file_system_, file, assign_change));
    }
    return absl::OkStatus();
  }

  absl::Status run_job(ShardJob& job) {
    const ChangeSet changes = std::move(job.changes);
    ASSIGN_OR_RETURN(ConvertedRows rows,
                     convert_rows({*engine_, changes, damaged_ranges_}, job.range, *directory_,
                                  options_.slice_limits));
    if (rows.image.is_damaged) log_error("shard {}: some of its keys are damaged", job.shard);
    const std::lock_guard lock(mutex_);
    add_converted_shard(job.shard, std::move(rows));
    return read_time() < next_progress_time_ ? absl::OkStatus() : save_progress();
  }

  absl::Status save_progress() {
    next_progress_time_ = read_time() + options_.progress_interval;
    log_info("converted the rows of {} of {} shards into {} MiB", progress_.shards.size(),
             shard_count_, converted_size_bytes_ / mebibyte);
    return directory_->commit_manifest(0, progress_).status();
  }

  // A reactor's clock is not thread-safe, and does not advance before the runtime runs.
  static std::chrono::steady_clock::time_point read_time() {
    return std::chrono::steady_clock::now();
  }

  Runtime& runtime_;
  FileSystem& file_system_;
  const std::string store_path_;
  const std::string output_path_;
  const ReadMode mode_;
  const ConversionOptions& options_;
  const ThreadPool threads_;
  std::unique_ptr<EngineReader> engine_;
  std::vector<KeyRange> damaged_ranges_;
  std::unique_ptr<slices::SliceDirectory> directory_;
  size_t shard_count_ = 0;

  std::mutex mutex_;  // Guards the remaining members while rows are converted.
  Checkpoint checkpoint_;
  std::map<ShardId, graph::PropertyTypes> property_types_;  // Of each converted shard.
  slices::Manifest progress_;
  uint64_t converted_size_bytes_ = 0;
  std::chrono::steady_clock::time_point next_progress_time_ =
      read_time() + options_.progress_interval;
};

}  // namespace

absl::StatusOr<Completeness> convert_store(Runtime& runtime, const std::string& store_path,
                                           const std::string& output_path, ReadMode mode,
                                           const ConversionOptions& options) {
  return StoreConverter(runtime, store_path, output_path, mode, options).convert_files();
}

}  // namespace hivegraph::legacy
