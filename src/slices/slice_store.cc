#include "slices/slice_store.h"

#include <absl/container/flat_hash_map.h>

#include "runtime/thread_scheduling.h"

namespace hivegraph::slices {
namespace {

constexpr size_t min_memory_bytes = 64 * kibibyte;
// Obsolete files wait for a checkpoint until they are this old, or this part of the bases.
constexpr Duration max_obsolete_age = 30s;
constexpr uint64_t max_obsolete_divisor = 8;
// A shard with a few seconds of outcomes takes about 50 us.
constexpr size_t shards_per_capture_step = 4;

// The keys keep their strings alive, so an address cannot be reused while the map exists.
using SavedChunks = absl::flat_hash_map<std::shared_ptr<const std::string>, FileExtent>;

// Writes the unsaved chunks to a new file, and makes `manifest` refer to that. The halves of a
// split share their chunks, which are written once. Returns the size of the file. Blocks.
absl::StatusOr<uint64_t> write_delta_file(SliceDirectory& directory, Manifest& manifest,
                                          SavedChunks& saved_chunks) {
  std::optional<FileWriter> writer;
  for (ShardImage& shard : manifest.shards) {
    for (std::vector<SliceImage>& slices : shard.slices) {
      for (SliceImage& slice : slices) {
        for (DeltaChunk& chunk : slice.chunks) {
          if (!chunk.unsaved_bytes) continue;
          FileExtent& extent = saved_chunks[chunk.unsaved_bytes];
          if (!extent.file) {
            if (!writer) writer.emplace(directory, FileKind::Deltas);
            ASSIGN_OR_RETURN(extent, writer->append_extent(*chunk.unsaved_bytes));
            yield_to_reactors(/*work_ns=*/extent.size_bytes);
          }
          chunk = {.extent = extent};
        }
      }
    }
  }
  return writer ? writer->finish() : 0;
}

template <typename Job>
auto run_checkpoint_job(StoreCore& core, Job job) {
  return run_job(core.directory.get_checkpoint_executor(), core.reactor, [&core, job] {
    const WorkScope scope(core.reactor.get_scheduler(), WorkClass::Checkpoint);
    return job();
  });
}

}  // namespace

SliceStore::SliceStore(Reactor& reactor, SliceDirectory& directory,
                       const SliceStoreOptions& options, Manifest manifest)
    : core_(reactor, directory, options),
      loader_(core_),
      maintenance_(core_),
      prefetcher_(core_, loader_) {
  recovered_state_ = {manifest.log_position, std::move(manifest.reactor_state)};
  for (ShardImage& image : manifest.shards) add_shard(std::move(image));
  core_.on_usage_updated = [this] {
    core_.reactor.get_scheduler().set_backlog(WorkClass::Rewrite, core_.get_backlog());
    maintenance_.wake_worker();
    prefetcher_.wake_workers();
    if (on_usage_changed_) on_usage_changed_();
  };
  set_memory_limit(options.memory_bytes);
}

std::vector<ShardId> SliceStore::list_shards() const {
  std::vector<ShardId> ids;
  ids.reserve(core_.shards.size());
  for (const auto& [id, shard] : core_.shards) ids.push_back(id);
  return ids;
}

ShardRows* SliceStore::find_shard(ShardId id) const {
  const auto entry = core_.shards.find(id);
  return entry == core_.shards.end() ? nullptr : entry->second.get();
}

ShardRows& SliceStore::get_shard(ShardId id) const {
  ShardRows* const shard = find_shard(id);
  HIVEGRAPH_CHECK(shard != nullptr, "the store has no shard {}", id);
  return *shard;
}

ShardRows& SliceStore::add_shard(ShardImage image) {
  std::unique_ptr<ShardRows>& shard = core_.shards[image.id];
  HIVEGRAPH_CHECK(shard == nullptr, "the store already has shard {}", image.id);
  shard = std::make_unique<ShardRows>(core_, loader_, std::move(image));
  core_.schedule_usage_update();
  return *shard;
}

ShardRows& SliceStore::create_shard(ShardId id, Lane lane, const KeyRange& range) {
  return add_shard(create_empty_image(id, lane, range));
}

void SliceStore::remove_shard(ShardId id) {
  get_shard(id).retire_slices();
  core_.shards.erase(id);
  captured_images_.erase(id);
  core_.schedule_usage_update();
}

ShardRows& SliceStore::install_slices(ShardImage image) {
  ShardRows* const shard = find_shard(image.id);
  if (shard == nullptr) return add_shard(std::move(image));
  shard->assign_image(std::move(image));
  captured_images_.erase(shard->get_id());
  core_.schedule_usage_update();
  return *shard;
}

ShardRows& SliceStore::split_at(ShardId id, std::string_view key, ShardId right_id) {
  ShardRows& left = get_shard(id);
  HIVEGRAPH_CHECK(left.get_range().start < key && key < left.get_range().end,
                  "the split key is not inside shard {}", id);
  ShardRows& right = create_shard(right_id, left.get_lane(), {});
  left.split_into(key, right);
  captured_images_.erase(id);
  return right;
}

void SliceStore::merge_shards(ShardId id, ShardId absorbed_id) {
  get_shard(id).absorb_shard(get_shard(absorbed_id));
  captured_images_.erase(id);
  remove_shard(absorbed_id);
}

SliceScanner SliceStore::scan_snapshot(const ShardImage& snapshot, RowFamily family, KeyRange range,
                                       WorkClass work_class) {
  return {core_, snapshot.slices[family], std::move(range), work_class};
}

void SliceStore::report_read_error(ShardId id, const absl::Status& status) {
  core_.directory.stop_if_fatal(status);
  const ShardRows* const shard = find_shard(id);
  if (!absl::IsDataLoss(status) || shard == nullptr) return;
  for (const RowFamily family : row_families) {
    for (const auto& slice : shard->get_slices(family)) {
      slice->scrub_time = core_.reactor.get_time() - core_.options.scrub_interval;
    }
  }
  maintenance_.wake_worker();
}

Task<absl::Status> SliceStore::write_checkpoint(absl::AnyInvocable<CheckpointState()> capture,
                                                Callback<ShardId> save_shard_state) {
  if (std::exchange(is_checkpoint_running_, true)) {
    co_await await_callback(
        [&](auto on_done) { checkpoint_waiters_.emplace_back(std::move(on_done)); });
  }
  const absl::Status status =
      co_await save_checkpoint(std::move(capture), std::move(save_shard_state));
  core_.directory.stop_if_fatal(status);
  is_checkpoint_running_ = !checkpoint_waiters_.empty();
  if (is_checkpoint_running_) {
    core_.reactor.post(std::move(checkpoint_waiters_.front()));
    checkpoint_waiters_.pop_front();
  }
  co_return status;
}

ShardImage SliceStore::capture_shard(ShardRows& shard, Callback<ShardId>& save_shard_state) {
  if (save_shard_state) save_shard_state(shard.get_id());
  return shard.create_snapshot();
}

// A step sees every change of the shard set whole, and a later change discards the images of all
// shards that it involves. So the remaining images agree with the shard set at any later time.
Task<> SliceStore::capture_in_steps(Callback<ShardId>& save_shard_state) {
  CoreScheduler& scheduler = core_.reactor.get_scheduler();
  const std::vector<ShardId> ids = list_shards();
  for (size_t index = 0; index < ids.size() && scheduler.has_interactive_load();) {
    co_await scheduler.run_step(WorkClass::Checkpoint, [&] {
      for (const size_t end = std::min(index + shards_per_capture_step, ids.size()); index < end;
           ++index) {
        if (ShardRows* const shard = find_shard(ids[index])) {
          captured_images_.emplace(ids[index], capture_shard(*shard, save_shard_state));
        }
      }
    });
  }
}

Task<absl::Status> SliceStore::save_checkpoint(absl::AnyInvocable<CheckpointState()> capture,
                                               Callback<ShardId> save_shard_state) {
  CheckpointState state = capture ? capture() : CheckpointState{};
  const uint64_t released_bytes = core_.obsolete_bytes;
  if (save_shard_state) {
    co_await capture_in_steps(save_shard_state);
    state.reactor_state = capture().reactor_state;
  }
  Manifest manifest{state.log_position, std::move(state.reactor_state)};
  for (const auto& [id, shard] : core_.shards) {
    auto captured = captured_images_.extract(id);
    manifest.shards.push_back(captured ? std::move(captured.mapped())
                                       : capture_shard(*shard, save_shard_state));
  }

  SliceDirectory& directory = core_.directory;
  SavedChunks saved_chunks;
  CO_ASSIGN_OR_RETURN(const uint64_t delta_file_bytes, co_await run_checkpoint_job(core_, [&] {
                        return write_delta_file(directory, manifest, saved_chunks);
                      }));
  core_.metrics.written_delta_bytes += delta_file_bytes;
  // The file is synced, so the slices can refer to it whether or not this manifest commits.
  core_.visit_slices([&](const std::shared_ptr<Slice>& slice) {
    for (DeltaChunk& chunk : slice->image.chunks) {
      if (!chunk.unsaved_bytes) continue;
      const auto saved = saved_chunks.find(chunk.unsaved_bytes);
      if (saved != saved_chunks.end()) chunk = {.extent = saved->second};
    }
  });
  core_.update_usage();
  if (!capture) co_return absl::OkStatus();

  CO_ASSIGN_OR_RETURN(const size_t manifest_bytes, co_await run_checkpoint_job(core_, [&] {
                        saved_chunks.clear();
                        return directory.commit_manifest(core_.reactor.get_index(),
                                                         std::move(manifest));
                      }));
  core_.metrics.written_manifest_bytes += manifest_bytes;
  ++core_.metrics.checkpoint_count;
  core_.obsolete_bytes -= released_bytes;
  if (released_bytes > 0) core_.first_obsolete_time = core_.reactor.get_time();
  maintenance_.wake_worker();

  const uint64_t pass_count = core_.metrics.scrub_pass_count;
  if (pass_count > saved_scrub_pass_count_ && core_.reactor.get_index() == 0) {
    CO_RETURN_IF_ERROR(
        co_await run_checkpoint_job(core_, [&] { return directory.write_layout(); }));
  }
  saved_scrub_pass_count_ = pass_count;
  co_return absl::OkStatus();
}

bool SliceStore::has_due_obsolete_files() const {
  const uint64_t max_obsolete_bytes = std::max<uint64_t>(
      core_.usage.base_bytes / max_obsolete_divisor, 2 * core_.limits.slice.max_base_bytes);
  return core_.obsolete_bytes > 0 &&
         (core_.obsolete_bytes >= max_obsolete_bytes || is_waiting_for_space() ||
          core_.reactor.get_time() >= core_.first_obsolete_time + max_obsolete_age);
}

void SliceStore::set_damage_handler(Callback<ShardId, const absl::Status&> on_damage) {
  core_.on_damage = std::move(on_damage);
}

void SliceStore::set_memory_limit(size_t memory_bytes) {
  HIVEGRAPH_CHECK(min_memory_bytes <= memory_bytes && memory_bytes <= core_.options.memory_bytes,
                  "memory_bytes must be in [{}, {}], got {}", min_memory_bytes,
                  core_.options.memory_bytes, memory_bytes);
  SliceStoreOptions options = core_.options;
  options.memory_bytes = memory_bytes;
  core_.limits = StoreLimits(options);
  core_.update_usage();
}

}  // namespace hivegraph::slices
