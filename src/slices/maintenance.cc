#include "slices/maintenance.h"

#include <absl/container/flat_hash_map.h>

#include "base/logging.h"
#include "runtime/paced_job.h"
#include "slices/chunk_repair.h"
#include "slices/rewrite.h"
#include "slices/shard_rows.h"
#include "slices/snapshot_stream.h"

namespace hivegraph::slices {
namespace {

constexpr Duration sweep_interval = 2s;
// A failed rewrite is logged only after this long without one.
constexpr Duration quiet_duration = 1min;
// Several times the rate at which one reactor rewrites beside interactive requests.
constexpr Duration deletion_pause_per_mib = 2ms;
// A rewrite costs about as much as copying this many bytes, besides its rows.
constexpr double rewrite_overhead_bytes = 64 * kibibyte;
// Reads trigger a rewrite once they have wasted about a quarter of its cost.
constexpr uint64_t max_skipped_work_per_block = 256;
constexpr uint64_t min_skipped_work = 64 * max_skipped_work_per_block;
// A bulk load keeps rewrites urgent for minutes, and its delta files must shrink meanwhile.
constexpr size_t max_resaves_per_urgent_rewrite = 8;
// Adjacent slices are combined while they fill less than this part of one.
constexpr double max_combined_fill_ratio = 0.5;

// Each choice visits every slice, so choosing one tiny slice at a time would take quadratic time.
constexpr size_t shards_per_chosen_slice = 32;

bool is_tiny(const Slice& slice) {
  return static_cast<double>(slice.image.base_bytes + slice.image.delta_bytes) <
         2 * rewrite_overhead_bytes;
}

}  // namespace

Maintenance::Maintenance(StoreCore& core)
    : core_(core),
      signal_(core.reactor),
      sweep_timer_(core.reactor.create_timer([this] { sweep_slices(); })),
      pass_end_time_(core.reactor.get_time() + core.options.scrub_interval) {
  sweep_timer_->schedule_after(sweep_interval);
  core_.reactor.post([this] { spawn_task(run_worker()); });
}

void Maintenance::sweep_slices() {
  // An operation that has waited since the last sweep could not renew what its retry will need.
  const bool has_long_wait = !previous_wait_token_.expired();
  if (!has_long_wait) close_idle_followers();
  if (!core_.is_bulk_loading()) end_bulk_load();
  mark_slices_in_sparse_files();
  count_scrub_pass();
  core_.update_usage();
  if (!has_long_wait) {
    core_.decay_reservations();
    previous_wait_token_ = std::exchange(core_.wait_token, std::make_shared<const bool>());
  }
  sweep_timer_->schedule_after(sweep_interval);
}

// Deltas that would exceed the ordinary budget keep that of the load until their rewrite.
void Maintenance::end_bulk_load() {
  core_.visit_slices([&](const std::shared_ptr<Slice>& slice) {
    SliceImage& image = slice->image;
    image.has_bulk_deltas &=
        image.delta_bytes > core_.limits.max_slice_delta_bytes ||
        compute_ratio(image.delta_bytes, image.base_bytes) > core_.options.delta_ratio;
    slice->is_rewrite_requested |= image.has_bulk_deltas;
  });
}

void Maintenance::count_scrub_pass() {
  const MonotonicTime now = core_.reactor.get_time();
  const auto is_unverified = [&](const Slice& slice) { return slice.scrub_time < pass_end_time_; };
  if (now < pass_end_time_ || find_best_slice(is_unverified)) return;
  ++core_.metrics.scrub_pass_count;
  pass_end_time_ = now + core_.options.scrub_interval;
}

void Maintenance::close_idle_followers() {
  core_.visit_slices([&](const std::shared_ptr<Slice>& slice) {
    if (slice->shard->get_role() == ShardRole::Follower &&
        slice->last_read_number <= core_.read_count_at_last_sweep) {
      slice->open = nullptr;
    }
  });
  core_.read_count_at_previous_sweep =
      std::exchange(core_.read_count_at_last_sweep, core_.read_count);
}

// A delta file stays until every slice with a chunk in it has been rewritten, so slices that are
// seldom written could keep any number of files that are otherwise obsolete.
void Maintenance::mark_slices_in_sparse_files() {
  constexpr size_t overhead_bytes = 2 * block_size_bytes;  // The padding and the parity.
  absl::flat_hash_map<const StoredFile*, uint64_t> live_bytes_by_file;
  uint64_t file_bytes = 0;
  uint64_t live_bytes = 0;
  core_.visit_slices([&](const std::shared_ptr<Slice>& slice) {
    if (slice->shard->is_damaged()) return;
    for (const DeltaChunk& chunk : slice->image.chunks) {
      if (!chunk.extent.file) continue;
      uint64_t& size_bytes = live_bytes_by_file[chunk.extent.file.get()];
      if (size_bytes == 0) file_bytes += chunk.extent.file->size_bytes - overhead_bytes;
      size_bytes += chunk.extent.size_bytes;
      live_bytes += chunk.extent.size_bytes;
    }
  });
  if (file_bytes <= 3 * live_bytes + core_.options.min_delta_budget_bytes) return;
  core_.visit_slices([&](const std::shared_ptr<Slice>& slice) {
    slice->needs_resave |= std::ranges::any_of(slice->image.chunks, [&](const DeltaChunk& chunk) {
      const StoredFile* file = chunk.extent.file.get();
      return file && 3 * live_bytes_by_file[file] + overhead_bytes < file->size_bytes;
    });
  });
}

Task<> Maintenance::run_worker() {
  while (!core_.directory.has_failed()) {
    if (core_.directory.has_unreferenced_files() && !is_deleting_) {
      // A rewrite that lacks space must not be tried again before the deletions.
      if (core_.reactor.get_scheduler().has_interactive_load() && !has_recent_failure()) {
        spawn_task(delete_files());
      } else {
        co_await delete_files();
      }
    }
    if (co_await run_next_job()) {
      core_.update_usage();
    } else {
      is_idle_ = true;
      co_await signal_.wait_for_work();
      is_idle_ = false;
    }
  }
}

bool Maintenance::has_recent_failure() const {
  return core_.reactor.get_time() < retry_time_ + quiet_duration;
}

// A checkpoint releases the inputs of seconds of rewrites at once. A file system that discards the
// freed blocks would keep the log's syncs waiting for all of them.
Task<> Maintenance::delete_files() {
  SliceDirectory& directory = core_.directory;
  is_deleting_ = true;
  while (!directory.has_failed() && directory.has_unreferenced_files()) {
    const absl::StatusOr<uint64_t> size_bytes =
        co_await run_job(directory.get_background_executor(), core_.reactor,
                         [&] { return directory.delete_unreferenced_file(); });
    directory.stop_if_fatal(size_bytes.status());
    if (!size_bytes.ok()) break;
    if (core_.reactor.get_scheduler().has_interactive_load() && !has_recent_failure()) {
      co_await sleep_for(core_.reactor, deletion_pause_per_mib * *size_bytes / mebibyte);
    }
  }
  is_deleting_ = false;
}

Task<bool> Maintenance::run_next_job() {
  const MonotonicTime now = core_.reactor.get_time();
  const auto choose_scrub = [&](Duration min_delay) {
    return find_best_slice([&](const Slice& slice) { return slice.scrub_time + min_delay <= now; });
  };
  // A scrub goes first only once it is late by a whole interval, or has been requested.
  if (auto slice = choose_scrub(core_.options.scrub_interval)) {
    std::ignore = co_await scrub_slice(std::move(slice));
    co_return true;
  }
  SliceList rewritten_slices = choose_due_rewrites();
  // A resave is cheap, and bounds the manifest and the delta files, so it precedes rewrites, and
  // alternates with urgent ones. Its deltas are in memory until they are saved again.
  if ((rewritten_slices.empty() || core_.get_backlog() < 0.5 ||
       resave_count_since_rewrite_ < max_resaves_per_urgent_rewrite) &&
      core_.usage.unsaved_bytes < core_.limits.get_unsaved_limit_bytes()) {
    auto slice = find_best_slice([&](const Slice& candidate) {
      const size_t needed_count = 2 * candidate.image.delta_bytes / Slice::max_chunk_bytes + 1;
      return (candidate.needs_resave ||
              candidate.image.chunks.size() > needed_count + core_.options.max_extra_chunk_count) &&
             candidate.image.delta_bytes <= 2 * core_.limits.max_slice_delta_bytes;
    });
    if (slice) {
      ++resave_count_since_rewrite_;
      std::ignore = co_await resave_deltas(core_, std::move(slice));
      co_return true;
    }
  }
  if (rewritten_slices.empty() && !is_waiting_for_space() && !core_.is_bulk_loading()) {
    if (auto slice = choose_optional_rewrite()) rewritten_slices = {std::move(slice)};
  }
  if (!rewritten_slices.empty()) {
    resave_count_since_rewrite_ = 0;
    for (std::shared_ptr<Slice>& slice : rewritten_slices) {
      if (slice->is_retired() || slice->shard->is_damaged()) continue;
      if (!co_await run_rewrite(std::move(slice))) break;
    }
    co_return true;
  }
  auto slice = choose_scrub(0s);
  if (!slice) co_return false;
  std::ignore = co_await scrub_slice(std::move(slice));
  co_return true;
}

Task<bool> Maintenance::run_rewrite(std::shared_ptr<Slice> slice) {
  const bool is_shrinking = would_shrink(slice->image);
  const absl::Status status = co_await rewrite_slices(core_, add_small_neighbors(slice));
  // DataLoss without a damaged shard concerns the output, so the device has lost a write.
  if (status.ok() || slice->is_retired() || slice->shard->is_damaged()) co_return status.ok();
  if (core_.reactor.get_time() > retry_time_ + quiet_duration) {
    log_warning("rewrites pause: {}", status.ToString());
  }
  retry_time_ = core_.reactor.get_time() + sweep_interval;
  if (is_shrinking) shrinking_retry_time_ = retry_time_;
  co_return false;
}

std::shared_ptr<Slice> Maintenance::find_best_slice(
    absl::FunctionRef<double(const Slice&)> get_score) const {
  std::shared_ptr<Slice> best_slice;
  double best_score = 0;
  core_.visit_slices([&](const std::shared_ptr<Slice>& slice) {
    if (slice->shard->is_damaged()) return;
    if (const double score = get_score(*slice); score > best_score) {
      best_score = score;
      best_slice = slice;
    }
  });
  return best_slice;
}

SliceList Maintenance::choose_due_rewrites() const {
  const auto best_slice = find_best_slice(std::bind_front(&Maintenance::get_rewrite_score, this));
  if (!best_slice) return {};
  const size_t max_count = core_.shards.size() / shards_per_chosen_slice;
  if (max_count <= 1 || !is_tiny(*best_slice)) return {best_slice};
  std::vector<std::pair<double, std::shared_ptr<Slice>>> candidates;
  core_.visit_slices([&](const std::shared_ptr<Slice>& slice) {
    const double score =
        is_tiny(*slice) && !slice->shard->is_damaged() ? get_rewrite_score(*slice) : 0;
    if (score > 0) candidates.emplace_back(score, slice);
  });
  std::ranges::sort(candidates, std::greater(), [](const auto& entry) { return entry.first; });
  SliceList slices;
  for (auto& [score, slice] : candidates) {
    if (slices.size() < max_count) slices.push_back(std::move(slice));
  }
  return slices;
}

// Returns what a rewrite gains for each byte that it copies, or zero if it is not due.
double Maintenance::get_rewrite_score(const Slice& slice) const {
  const bool exceeds_budget = core_.get_budget_ratio(slice.image.has_bulk_deltas) > 1;
  const bool exceeds_memory =
      core_.usage.indexed_delta_bytes > core_.limits.get_index_limit_bytes();
  const MonotonicTime now = core_.reactor.get_time();
  const SliceImage& image = slice.image;
  if (now < retry_time_ && (now < shrinking_retry_time_ || !would_shrink(image))) return 0.0;
  const uint64_t deleted_bytes = estimate_deleted_bytes(image);
  uint64_t gained_bytes = 0;
  if (exceeds_budget && !exceeds_memory) gained_bytes = image.delta_bytes;
  // Unless memory limits the budget, it grants large rows more deltas.
  if (core_.get_delta_budget_bytes() < core_.limits.memory_bytes / 2) {
    gained_bytes = static_cast<uint64_t>(static_cast<double>(gained_bytes) / get_row_weight(image));
  }
  if (exceeds_memory && slice.open) gained_bytes = slice.open->index.get_delta_memory_bytes();
  // A deletion is a small delta, however large its row.
  if (deleted_bytes > image.base_bytes / 4 + block_size_bytes &&
      (now >= slice.deletion_rewrite_time || is_waiting_for_space())) {
    gained_bytes = std::max(gained_bytes, deleted_bytes);
  }
  if (now >= slice.large_row_rewrite_time) {
    gained_bytes = std::max(gained_bytes, estimate_replaced_large_bytes(image));
  }
  if (slice.is_rewrite_requested || image.delta_bytes > core_.limits.get_delta_limit_bytes(image) ||
      (image.delta_bytes > 0 &&
       slice.skipped_work >
           min_skipped_work + count_blocks(image.base_bytes) * max_skipped_work_per_block)) {
    gained_bytes = image.base_bytes + image.delta_bytes;
  }
  return static_cast<double>(gained_bytes) /
         (static_cast<double>(image.base_bytes) + rewrite_overhead_bytes);
}

// A clipped slice keeps its parent's whole file, and small slices add up after merges and
// deletions.
std::shared_ptr<Slice> Maintenance::choose_optional_rewrite() const {
  const Slice* previous = nullptr;
  return find_best_slice([&](const Slice& slice) {
    const Slice* neighbor = std::exchange(previous, &slice);
    const bool has_small_neighbor =
        neighbor && neighbor->shard == slice.shard && neighbor->family == slice.family &&
        get_fill_ratio(*neighbor) + get_fill_ratio(slice) < max_combined_fill_ratio;
    return slice.image.is_clipped || has_small_neighbor;
  });
}

double Maintenance::get_fill_ratio(const Slice& slice) const {
  const SliceImage& image = slice.image;
  return std::max(
      {compute_ratio(image.base_bytes + image.delta_bytes, core_.limits.slice.max_base_bytes),
       compute_ratio(image.fence_bytes, core_.limits.slice.max_fence_bytes),
       compute_ratio(image.delta_bytes, 4 * core_.limits.max_slice_delta_bytes)});
}

SliceList Maintenance::add_small_neighbors(const std::shared_ptr<Slice>& slice) const {
  const SliceList& slices = slice->shard->get_slices(slice->family);
  auto first = std::ranges::find(slices, slice);
  auto end = first + 1;
  double fill_ratio = get_fill_ratio(*slice);
  const auto try_add = [&](const Slice& neighbor) {
    const double neighbor_ratio = get_fill_ratio(neighbor);
    if (neighbor_ratio >= max_combined_fill_ratio || fill_ratio + neighbor_ratio > 0.75)
      return false;
    fill_ratio += neighbor_ratio;
    return true;
  };
  while (first != slices.begin() && try_add(**(first - 1))) --first;
  while (end != slices.end() && try_add(**end)) ++end;
  return {first, end};
}

// Encoding a snapshot verifies exactly the bytes that the slice needs.
Task<absl::Status> Maintenance::scrub_slice(std::shared_ptr<Slice> slice) {
  ShardImage image = create_empty_image(slice->shard->get_id(), {}, slice->image.range);
  const SliceImage slice_image = slice->capture_image();
  image.slices[slice->family] = {slice_image};
  slice->scrub_time = core_.reactor.get_time() + core_.options.scrub_interval;
  SnapshotEncoder encoder(core_.directory, std::move(image), core_.limits.batch_bytes);
  absl::Status status;
  while (status.ok() && !encoder.is_done() && !slice->is_retired()) {
    const absl::StatusOr<std::string> piece =
        co_await run_paced_job(core_.directory.get_background_executor(), core_.reactor,
                               WorkClass::Maintenance, [&] { return encoder.read_piece(); });
    status = piece.status();
    if (piece.ok()) core_.metrics.scrubbed_bytes += piece->size();
  }
  status = co_await repair_or_report_error(core_, status, slice_image, *slice);
  ++core_.metrics.scrub_count;
  co_return status;
}

}  // namespace hivegraph::slices
