// The storage engine of one reactor. docs/slice-store.md explains its design and its files.
//
//   auto directory = SliceDirectory::open(runtime, {.path = path});  // Once for the node.
//   SliceStore store(reactor, **directory, options);
//   ShardRows& shard = store.create_shard(id, lane, range);
//   shard.apply_batch(batch);
//   co_await store.write_checkpoint([&] { return CheckpointState{log.get_end_position()}; });
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <string>
#include <vector>

#include "slices/maintenance.h"
#include "slices/prefetcher.h"
#include "slices/shard_rows.h"
#include "slices/slice_scanner.h"

namespace hivegraph::slices {

struct CheckpointState {
  // The store reflects the reactor's log records before this position, and the owner may release
  // them once the checkpoint has succeeded.
  uint64_t log_position = 0;
  std::string reactor_state;  // Opaque.
};

// Not thread-safe, and no call blocks. Construct it before the runtime runs or on its reactor, and
// destroy it after the runtime has stopped and before the directory.
//
// Every change takes effect in memory at once, and becomes durable with the next checkpoint, which
// saves all shards atomically. The store writes no log: after a crash, its owner replays the
// changes from the recovered log position on. Changes that are not logged, such as
// install_slices(), must not be acknowledged, or followed by log records of their shard, before a
// checkpoint has saved them.
class SliceStore {
 public:
  // Starts with the shards that `directory` has recovered for this reactor, as followers.
  SliceStore(Reactor& reactor, SliceDirectory& directory, const SliceStoreOptions& options)
      : SliceStore(reactor, directory, options, directory.take_manifest(reactor.get_index())) {}
  // For an owner that has taken the manifests from `directory` itself.
  SliceStore(Reactor& reactor, SliceDirectory& directory, const SliceStoreOptions& options,
             Manifest manifest);
  SliceStore(const SliceStore&) = delete;

  const CheckpointState& get_recovered_state() const { return recovered_state_; }
  std::vector<ShardId> list_shards() const;
  // Returns null if there is none. The object lives until its shard is removed or merged away.
  ShardRows* find_shard(ShardId id) const;

  // `id` must be new. With an empty `range`, the shard has only its state.
  ShardRows& create_shard(ShardId id, Lane lane, const KeyRange& range);
  void remove_shard(ShardId id);
  // Replaces the range, rows and state of the shard `image.id`, which keeps its object and role, or
  // creates it. The image must come from this node's directory.
  ShardRows& install_slices(ShardImage image);

  // Moves the keys from `key` on to a new shard, which inherits the lane and the role, and has an
  // empty state. `key` must be inside the range, and not its start. Copies no row.
  ShardRows& split_at(ShardId id, std::string_view key, ShardId right_id);
  // Moves the keys of `absorbed_id` to the adjacent shard `id`, and removes it. Copies no row.
  void merge_shards(ShardId id, ShardId absorbed_id);

  // Returns a scanner of the rows that `snapshot` has in `range`, for bulk work on this reactor.
  // It can read the intact slices of a damaged shard. Pass its errors to report_read_error().
  SliceScanner scan_snapshot(const ShardImage& snapshot, RowFamily family, KeyRange range,
                             WorkClass work_class);
  // For an error in reading a snapshot of the shard. After DataLoss, a scrub finds out whether the
  // shard still needs the damaged bytes. Any other error stops the node.
  void report_read_error(ShardId id, const absl::Status& status);

  // Waits for earlier checkpoints, and then calls `capture` and captures all shards in one step.
  // `capture` may call ShardRows::set_state(). Returns ResourceExhausted if the disk is full; a
  // restart then finds this checkpoint or an earlier one. Any other error has stopped the node.
  //
  // With `save_shard_state`, which runs right before a shard is captured, the shards are captured
  // one by one between interactive requests. Each can then be newer than the log position, so the
  // replay must skip the records that it reflects. The last step captures the shards that have been
  // added, replaced, split or merged meanwhile, and calls `capture` again for the reactor's state.
  Task<absl::Status> write_checkpoint(absl::AnyInvocable<CheckpointState()> capture,
                                      Callback<ShardId> save_shard_state = nullptr);
  // The first half of a checkpoint. It frees the memory of the deltas, but a restart does not find
  // them. It costs less, because a manifest holds the state of every shard.
  Task<absl::Status> save_deltas() { return write_checkpoint(nullptr); }
  // Whether either of the next two calls for a checkpoint.
  bool is_checkpoint_due() const {
    return !is_checkpoint_running_ && (has_due_deltas() || has_due_obsolete_files());
  }
  bool has_due_deltas() const {
    return core_.usage.unsaved_bytes >= core_.limits.get_unsaved_limit_bytes();
  }
  bool has_due_obsolete_files() const;
  // Whether a checkpoint would save deltas or release files.
  bool has_unsaved_changes() const {
    return core_.usage.unsaved_bytes > 0 || core_.obsolete_bytes > 0 ||
           core_.metrics.scrub_pass_count > saved_scrub_pass_count_;
  }
  // `on_changed` runs when the results of these calls can have changed. It must not call the store.
  void set_usage_listener(Callback<> on_changed) { on_usage_changed_ = std::move(on_changed); }
  // Apply never blocks, so memory and deltas are bounded only if the owner writes due checkpoints,
  // and neither proposes nor applies much while this is true.
  bool is_overloaded() const { return has_excess_unsaved_deltas() || get_backlog() >= 1; }
  bool has_excess_unsaved_deltas() const {
    return core_.usage.unsaved_bytes >= 4 * core_.limits.get_unsaved_limit_bytes();
  }
  // 0 when has_due_deltas() becomes true, and 1 when has_excess_unsaved_deltas() does.
  double get_unsaved_delta_backlog() const {
    return (compute_ratio(core_.usage.unsaved_bytes, core_.limits.get_unsaved_limit_bytes()) - 1) /
           3;
  }
  // 0 while rewrites keep up, and 1 when they lag so far that the store is overloaded.
  double get_backlog() const { return core_.get_backlog(); }
  // For an owner that prefers short waits: at a full backlog, this alternates with the steps of
  // the rewrites, so that writes get their pace. Waiting only for it bounds the deltas too.
  bool must_wait_for_rewrites() const { return core_.must_wait_for_rewrites(); }
  // Whether rewrites have paused for lack of disk space.
  bool is_waiting_for_space() const { return maintenance_.is_waiting_for_space(); }
  // Whether no rewrite, scrub or prefetch was due at the last check.
  bool is_idle() const { return maintenance_.is_idle() && prefetcher_.is_idle(); }

  // `on_damage` runs in a callback of its own after a read has found damage. Shards that were
  // recovered as damaged, or split from or merged with a damaged one, do not cause a call.
  void set_damage_handler(Callback<ShardId, const absl::Status&> on_damage);
  // Selects the shards that a chunk does not damage if the parity of its file repairs it. By
  // default there is none. `should_repair_chunks` must not call the store.
  void set_repair_filter(absl::AnyInvocable<bool(ShardId)> should_repair_chunks) {
    core_.should_repair_chunks = std::move(should_repair_chunks);
  }

  // `memory_bytes` must not exceed that of the options.
  void set_memory_limit(size_t memory_bytes);
  size_t get_memory_limit_bytes() const { return core_.limits.memory_bytes; }
  size_t get_max_memory_limit_bytes() const { return core_.options.memory_bytes; }
  // As of the last update of the usage, with the buffers of background work always included.
  size_t get_memory_bytes() const { return core_.get_memory_bytes(); }
  const StoreMetrics& get_metrics() const { return core_.metrics; }
  const StoreUsage& get_usage() const { return core_.usage; }
  const PageCache& get_cache() const { return core_.cache; }

 private:
  ShardRows& get_shard(ShardId id) const;
  ShardRows& add_shard(ShardImage image);
  static ShardImage capture_shard(ShardRows& shard, Callback<ShardId>& save_shard_state);
  // Fills `captured_images_` while there is interactive load.
  Task<> capture_in_steps(Callback<ShardId>& save_shard_state);
  Task<absl::Status> save_checkpoint(absl::AnyInvocable<CheckpointState()> capture,
                                     Callback<ShardId> save_shard_state);

  StoreCore core_;
  SliceLoader loader_;
  Maintenance maintenance_;
  Prefetcher prefetcher_;
  CheckpointState recovered_state_;
  Callback<> on_usage_changed_;
  // The manifest and the layout file are replaced after each scrub pass, because only a start reads
  // them, and would find damage to one copy too late.
  uint64_t saved_scrub_pass_count_ = 0;
  // Of the running checkpoint. A shard that is removed, replaced, split or merged loses its image.
  absl::flat_hash_map<ShardId, ShardImage> captured_images_;
  bool is_checkpoint_running_ = false;
  std::deque<Callback<>> checkpoint_waiters_;
};

}  // namespace hivegraph::slices
