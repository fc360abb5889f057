#include "kv/persistence/checkpointer.h"

#include "kv/disk_reserve.h"

namespace hivegraph::kv {
namespace {

// Frequent checkpoints coalesce few writes, so those that no limit forces keep this distance.
constexpr int idle_to_busy_ratio = 8;
constexpr Duration max_idle_duration = 1s;
// A restart absorbs a byte of changes several times as fast as it replays a byte of log.
constexpr size_t change_file_to_log_ratio = 5;
// The log's positions include the padding of its syncs.
constexpr size_t log_allowance_bytes = 32 * mebibyte;
constexpr Duration log_poll_interval = 100ms;
constexpr double awaited_backlog = 0.9;
constexpr uint32_t machine_state_group = storage::dirty_partition_count;

}  // namespace

Checkpointer::Checkpointer(StoreContext& context, ReplicaSet& replicas)
    : context_(context),
      replicas_(replicas),
      timer_(context.reactor.create_timer([this] { on_changes(0); })),
      log_poll_timer_(context.reactor.create_timer([this] { on_changes(0); })),
      log_limit_bytes_(draw_log_limit()),
      change_file_(context.runtime.get_file_system(),
                   get_change_file_path(context.change_directory, context.reactor.get_index())) {}

// Random, because reactors log at the same rate and would otherwise all write at once.
size_t Checkpointer::draw_log_limit() {
  const size_t max_bytes = context_.get_reactor_share(context_.options.checkpoint_log_size_bytes);
  return max_bytes - (context_.reactor.generate_random() % ((max_bytes / 3) + 1));
}

size_t Checkpointer::get_max_dirty_bytes() const {
  return context_.get_reactor_share(context_.options.cache_size_bytes) / 3;
}

// The shared log frees only a prefix, so one record of a quiet reactor keeps all later ones.
bool Checkpointer::is_pinning_log() const {
  return logged_size_bytes_ > 0 &&
         context_.log.get_end_position() - first_logged_position_ >
             context_.options.checkpoint_log_size_bytes + log_allowance_bytes;
}

// A restart holds the unreleased log in memory. The limit exceeds that at which a checkpoint
// starts, so one is always running or due when it is reached.
bool Checkpointer::is_log_too_long() const {
  const size_t interval_bytes = context_.options.checkpoint_log_size_bytes;
  const size_t max_bytes = std::clamp(context_.options.cache_size_bytes, 2 * interval_bytes,
                                      (2 * interval_bytes) + log_allowance_bytes);
  return covered_size_bytes_ + logged_size_bytes_ > context_.get_reactor_share(max_bytes);
}

// The share of the next checkpoint's limits that has been used.
double Checkpointer::compute_backlog() const {
  const auto divide = [](size_t size_bytes, size_t limit_bytes) {
    return static_cast<double>(size_bytes) / static_cast<double>(limit_bytes + 1);
  };
  return std::max(
      {divide(logged_size_bytes_, log_limit_bytes_),
       divide(context_.cache.get_statistics().dirty_bytes, get_max_dirty_bytes() / 3) - 2,
       is_writing_awaited_ || !waiters_.empty() ? awaited_backlog : 0});
}

void Checkpointer::on_changes(size_t logged_size_bytes) {
  if (logged_size_bytes_ == 0) first_logged_position_ = context_.log.get_end_position();
  logged_size_bytes_ += logged_size_bytes;
  context_.is_log_too_long = is_log_too_long();
  if (!is_writing_ || !context_.must_await_checkpoint()) {
    apply_wait_.reset();
  } else if (!apply_wait_) {
    apply_wait_.emplace(DiskOperation::Kind::RequestWait);
  }
  const size_t dirty_bytes = context_.cache.get_statistics().dirty_bytes;
  if (context_.is_replaying()) {
    // Only the log of a process with a larger cache changes that much.
    if (!is_writing_ &&
        dirty_bytes > context_.get_reactor_share(context_.options.cache_size_bytes)) {
      spawn_task(write_checkpoint());
    }
    return;
  }
  if (logged_size_bytes_ > 0 && !log_poll_timer_->is_scheduled()) {
    log_poll_timer_->schedule_after(log_poll_interval);
  }
  const bool exceeds_limit = logged_size_bytes_ > log_limit_bytes_ ||
                             dirty_bytes > get_max_dirty_bytes() || is_pinning_log();
  const MonotonicTime now = context_.reactor.get_time();
  if (is_writing_) {
    context_.reactor.get_scheduler().set_backlog(WorkClass::Checkpoint, compute_backlog());
  } else if (exceeds_limit || now >= std::max(due_time_, earliest_start_time_)) {
    spawn_task(write_checkpoint());
  } else if (logged_size_bytes_ > 0 || dirty_bytes > 0 || may_have_change_file_) {
    const bool is_removal_due = may_have_change_file_ && is_disk_space_low_;
    schedule_checkpoint(is_removal_due ? now : now + context_.options.checkpoint_interval);
  }
}

void Checkpointer::schedule_checkpoint(MonotonicTime due_time) {
  if (due_time >= due_time_) return;
  due_time_ = due_time;
  timer_->schedule_at(std::max(due_time_, earliest_start_time_));
}

Task<> Checkpointer::wait_for_checkpoint(Duration max_delay) {
  schedule_checkpoint(context_.reactor.get_time() + max_delay);
  co_await await_callback([this](auto on_done) { waiters_.emplace_back(std::move(on_done)); });
}

storage::WriteBackLimits Checkpointer::choose_write_back_limits(bool has_timed_out) const {
  if (context_.is_replaying() || is_disk_space_low_) return {.records_changes = false};
  const bool is_memory_full = context_.cache.get_statistics().dirty_bytes > get_max_dirty_bytes();
  if (!waiters_.empty() || is_memory_full || has_timed_out) {
    // Under load, the states of the state machines are large and soon obsolete.
    return {.records_changes = !is_memory_full,
            .is_always_partial = is_memory_full && waiters_.empty()};
  }
  const StoreOptions& options = context_.options;
  // A restart holds the change file in memory. The dirty limit leaves room for the next interval.
  return {.max_change_file_bytes = context_.get_reactor_share(
              std::min(options.checkpoint_log_size_bytes * change_file_to_log_ratio,
                       options.cache_size_bytes / 2)),
          .max_dirty_bytes = get_max_dirty_bytes() / 3 * 2};
}

// The arguments are those of this reactor. Before the next check, the change files and their copies
// can each grow by about one interval of the log.
bool Checkpointer::is_disk_space_low(uint64_t data_size_bytes, uint64_t unsaved_size_bytes) const {
  const auto space = context_.runtime.get_file_system().get_space(context_.change_directory);
  // Some file systems report no size.
  if (!space.ok() || space->capacity_bytes == 0) return false;
  const size_t reactor_count = context_.runtime.get_reactor_count();
  const uint64_t reserve_bytes = compute_disk_reserve_bytes(
      context_.options, data_size_bytes * reactor_count, space->capacity_bytes);
  return space->free_bytes < (2 * (reserve_bytes + context_.options.checkpoint_log_size_bytes)) +
                                 (unsaved_size_bytes * reactor_count);
}

Task<> Checkpointer::write_checkpoint() {
  // The later records of the log would overwrite the replica's damaged state.
  if (context_.is_offline && context_.statistics.detected_damage_count > 0) {
    co_return context_.runtime.request_stop(absl::CancelledError("a replica is damaged"));
  }
  is_writing_ = true;
  const bool is_replaying = context_.is_replay_paused = context_.is_replaying();
  const bool has_timed_out = !is_replaying && logged_size_bytes_ <= log_limit_bytes_ &&
                             !is_pinning_log() && waiters_.empty();
  const storage::WriteBackLimits limits = choose_write_back_limits(has_timed_out);
  const storage::DirtySet& dirty_set = context_.cache.begin_checkpoint(limits);
  const bool is_partial = dirty_set.is_partial();
  // A full checkpoint that was requested under load keeps the file for the next partial one.
  const bool removes_change_file = (has_timed_out || is_disk_space_low_) && !is_partial &&
                                   std::exchange(may_have_change_file_, false);
  may_have_change_file_ |= is_partial;
  is_writing_awaited_ = !waiters_.empty() || !limits.records_changes;
  covered_size_bytes_ = std::exchange(logged_size_bytes_, 0);
  log_limit_bytes_ = draw_log_limit();
  if (!is_replaying) due_time_ = MonotonicTime::max();
  timer_->cancel();
  std::vector<Callback<>> waiters;
  if (!is_replaying) waiters.swap(waiters_);
  const MonotonicTime start_time = context_.reactor.get_time();
  const storage::LogPosition log_position = context_.log.get_end_position();

  uint64_t data_size_bytes = 0;
  for (const Replica* replica : replicas_.list_replicas())
    data_size_bytes += replica->get_size_bytes();
  const storage::CacheStatistics& cache = context_.cache.get_statistics();
  const uint64_t unsaved_size_bytes = cache.dirty_bytes + cache.checkpoint_bytes;
  bool is_space_low = false;
  LocalWrites writes;
  replicas_.save_changes(writes, dirty_set);
  context_.reactor.get_scheduler().set_backlog(WorkClass::Checkpoint, compute_backlog());
  co_await context_.run_background_job(
      context_.commit_executor, WorkClass::Checkpoint,
      [&, batch = context_.engine.create_batch(), writes = std::move(writes)]() mutable {
        RETURN_IF_ERROR(commit_checkpoint(dirty_set, std::move(writes), *batch));
        if (removes_change_file) RETURN_IF_ERROR(change_file_.remove_file());
        is_space_low = !is_replaying && is_disk_space_low(data_size_bytes, unsaved_size_bytes);
        return absl::OkStatus();
      });

  is_disk_space_low_ = is_space_low;
  context_.cache.finish_checkpoint();
  context_.is_replay_paused = false;
  if (!is_replaying) context_.log.release(context_.reactor, log_position);
  ++context_.statistics.checkpoint_count;
  context_.statistics.partial_checkpoint_count += static_cast<uint64_t>(is_partial);
  const MonotonicTime now = context_.reactor.get_time();
  earliest_start_time_ = now + std::min((now - start_time) * idle_to_busy_ratio, max_idle_duration);
  for (Callback<>& on_done : waiters) on_done();
  is_writing_ = false;
  covered_size_bytes_ = 0;
  schedule_checkpoint(std::exchange(due_time_, MonotonicTime::max()));
  for (Replica* replica : replicas_.list_replicas()) replica->resume_blocked_work();
  on_changes(0);
}

absl::Status Checkpointer::commit_checkpoint(const storage::DirtySet& dirty_set, LocalWrites writes,
                                             storage::BatchWriter& batch) {
  const bool had_extents = !change_file_.get_extents().empty();
  RETURN_IF_ERROR(dirty_set.append_changes(change_file_));
  // The next checkpoint replaces these states, so compactions should not handle them.
  change_file_.remove_group(machine_state_group);
  if (dirty_set.is_partial()) {
    RETURN_IF_ERROR(
        change_file_.append_changes(machine_state_group, writes.extract_machine_states()));
    RETURN_IF_ERROR(change_file_.sync());
  }
  if (had_extents || dirty_set.is_partial()) {
    std::vector<storage::ChangeExtent> extents = change_file_.get_extents();
    if (!extents.empty()) extents.back().dependent_shards = writes.get_dependent_shards();
    writes.put_change_extents(context_.reactor.get_index(), extents);
  }
  RETURN_IF_ERROR(dirty_set.write_to(batch));
  RETURN_IF_ERROR(writes.commit(batch));
  change_file_.release_space();
  return absl::OkStatus();
}

}  // namespace hivegraph::kv
