#include "kv/persistence/checkpointer.h"

#include "base/codec.h"
#include "base/logging.h"
#include "slices/slice_store.h"

namespace hivegraph::kv {
namespace {

// The log's positions include the padding of its syncs.
constexpr size_t log_allowance_bytes = 32 * mebibyte;
constexpr Duration poll_interval = 100ms;
constexpr Duration full_disk_retry_interval = 500ms;
// No request waits for a replacement, so beside requests several share one paced checkpoint. An
// installation occupies its sender and lags meanwhile, whereas a removal only holds disk space.
constexpr Duration installation_delay = 100ms;
constexpr Duration removal_delay = 1s;
constexpr double awaited_backlog = 0.4;

}  // namespace

Checkpointer::Checkpointer(StoreContext& context, ReplicaSet& replicas)
    : context_(context),
      replicas_(replicas),
      timer_(context.reactor.create_timer([this] { on_changes(0); })),
      poll_timer_(context.reactor.create_timer([this] { on_changes(0); })),
      log_limit_bytes_(draw_log_limit()) {
  context.slice_store.set_usage_listener([this] { poll_timer_->schedule_after(0s); });
}

// Random, because reactors log at the same rate and would otherwise all write at once.
size_t Checkpointer::draw_log_limit() {
  const size_t max_bytes = context_.get_reactor_share(context_.options.checkpoint_log_size_bytes);
  return max_bytes - (context_.reactor.generate_random() % ((max_bytes / 3) + 1));
}

// The shared log frees only a prefix, so one record of a quiet reactor keeps all later ones.
bool Checkpointer::is_pinning_log() const {
  return logged_size_bytes_ > 0 &&
         context_.log.get_end_position() - first_logged_position_ >
             context_.options.checkpoint_log_size_bytes + log_allowance_bytes;
}

// A restart holds the unreleased log in memory. The limit exceeds that at which a checkpoint
// starts, so one is always running or due when it is reached.
size_t Checkpointer::get_max_log_bytes() const {
  const size_t interval_bytes = context_.options.checkpoint_log_size_bytes;
  const size_t max_bytes = std::clamp(context_.options.memory_bytes, 2 * interval_bytes,
                                      (2 * interval_bytes) + log_allowance_bytes);
  return context_.get_reactor_share(max_bytes);
}

// The running checkpoint stops yielding to requests when applying is halfway to a pause.
double Checkpointer::compute_backlog() const {
  if (context_.is_apply_paused) return 1;
  const size_t max_bytes = get_max_log_bytes();
  const size_t spare_log_bytes = max_bytes - std::min(covered_size_bytes_, max_bytes);
  return std::max({2 * slices::compute_ratio(logged_size_bytes_, spare_log_bytes),
                   2 * context_.slice_store.get_unsaved_delta_backlog(),
                   is_awaited_ || !waiters_.empty() ? awaited_backlog : 0});
}

void Checkpointer::update_backlog() {
  context_.reactor.get_scheduler().set_backlog(WorkClass::Checkpoint, compute_backlog());
}

void Checkpointer::update_apply_pause() {
  const slices::SliceStore& store = context_.slice_store;
  const bool is_log_too_long = covered_size_bytes_ + logged_size_bytes_ > get_max_log_bytes();
  // A replay releases no log. It must end on a full disk too, so that the node can serve reads.
  const bool awaits_checkpoint = context_.is_started()
                                     ? store.has_excess_unsaved_deltas() || is_log_too_long
                                     : store.has_excess_unsaved_deltas() && !is_waiting_for_space_;
  // Without disk space no rewrite can end the backlog. The node then refuses new data, and the
  // removals that free the space must still apply.
  const bool awaits_rewrites = store.must_wait_for_rewrites() && !store.is_waiting_for_space();
  // An offline store applies one bounded part of the log, and saves it at the end.
  const bool is_paused = !context_.is_offline && (awaits_checkpoint || awaits_rewrites);
  if (!is_paused) {
    apply_wait_.reset();
  } else if (!apply_wait_) {
    apply_wait_.emplace(DiskOperation::Kind::RequestWait);
  }
  if (std::exchange(context_.is_apply_paused, is_paused) && !is_paused) {
    // The next pause can begin before all have had their turn.
    std::vector<Replica*> replicas = replicas_.list_replicas();
    if (replicas.empty()) return;
    const auto first_index = static_cast<ptrdiff_t>(++resume_count_ % replicas.size());
    std::ranges::rotate(replicas, replicas.begin() + first_index);
    for (Replica* replica : replicas) replica->resume_blocked_work();
  }
}

void Checkpointer::on_changes(size_t logged_size_bytes) {
  if (logged_size_bytes_ == 0) first_logged_position_ = context_.log.get_end_position();
  logged_size_bytes_ += logged_size_bytes;
  update_apply_pause();
  if ((logged_size_bytes_ > 0 || context_.is_apply_paused) && !poll_timer_->is_scheduled()) {
    poll_timer_->schedule_after(poll_interval);
  }
  if (is_writing_) update_backlog();
  if (is_writing_ || context_.is_offline) return;
  const slices::SliceStore& store = context_.slice_store;
  const MonotonicTime now = context_.reactor.get_time();
  if (context_.is_started() && (logged_size_bytes_ > log_limit_bytes_ || is_pinning_log() ||
                                now >= due_time_ || store.has_due_obsolete_files())) {
    spawn_task(write_checkpoint());
  } else if (store.has_due_deltas()) {
    spawn_task(save_deltas());
  } else if (logged_size_bytes_ > 0 || store.has_unsaved_changes()) {
    schedule_checkpoint(now + context_.options.checkpoint_interval);
  }
}

void Checkpointer::schedule_checkpoint(MonotonicTime due_time) {
  if (due_time >= due_time_) return;
  due_time_ = due_time;
  timer_->schedule_at(due_time_);
}

Task<> Checkpointer::wait_for_checkpoint(Duration max_delay) {
  schedule_checkpoint(context_.reactor.get_time() + max_delay);
  poll_timer_->schedule_after(0s);  // The due time can have passed during the replay.
  co_await await_callback([this](auto on_done) { waiters_.emplace_back(std::move(on_done)); });
}

Task<std::vector<Replica*>> Checkpointer::replace_replicas(ReplicaReplacement replacement) {
  replicas_.begin_replacement(replacement);
  const Duration delay = replacement.new_replicas.empty() ? removal_delay : installation_delay;
  co_await wait_for_checkpoint(context_.reactor.get_scheduler().has_interactive_load() ? delay
                                                                                       : 0s);
  co_return replicas_.finish_replacement(std::move(replacement));
}

Task<absl::Status> Checkpointer::save_replicas() {
  // The replay skips the records up to each replica's own log sequence.
  return context_.slice_store.write_checkpoint(
      [this] {
        return slices::CheckpointState{context_.log.get_end_position(),
                                       encode(replicas_.get_reactor_state())};
      },
      [this](ShardId shard) {
        if (Replica* replica = replicas_.find_replica(shard)) replica->save_changes();
      });
}

Task<> Checkpointer::save_and_stop() {
  // The later records of the log would overwrite the replica's damaged state.
  if (context_.statistics.detected_damage_count > 0) {
    co_return context_.runtime.request_stop(absl::CancelledError("a replica is damaged"));
  }
  context_.runtime.request_stop(co_await save_replicas());
}

Task<> Checkpointer::write_until_saved(absl::AnyInvocable<Task<absl::Status>()> write) {
  update_backlog();
  while (true) {
    const absl::Status status = co_await write();
    if (status.ok()) break;
    if (!absl::IsResourceExhausted(status)) {
      co_await await_callback([&](auto /*on_done*/) { context_.runtime.request_stop(status); });
    }
    if (!std::exchange(is_waiting_for_space_, true)) {
      log_warning("a checkpoint waits for disk space: {}", status.ToString());
    }
    co_await sleep_for(context_.reactor, full_disk_retry_interval);
  }
  is_waiting_for_space_ = false;
}

Task<> Checkpointer::save_deltas() {
  is_writing_ = true;
  co_await write_until_saved([this] { return context_.slice_store.save_deltas(); });
  is_writing_ = false;
  on_changes(0);
}

Task<> Checkpointer::write_checkpoint() {
  is_writing_ = true;
  std::vector<Callback<>> waiters = std::exchange(waiters_, {});
  is_awaited_ = !waiters.empty();
  due_time_ = MonotonicTime::max();
  timer_->cancel();
  covered_size_bytes_ = std::exchange(logged_size_bytes_, 0);
  log_limit_bytes_ = draw_log_limit();
  const storage::LogPosition log_position = context_.log.get_end_position();
  co_await write_until_saved([this] { return save_replicas(); });
  context_.log.release(context_.reactor, log_position);
  ++context_.statistics.checkpoint_count;
  for (Callback<>& on_done : waiters) on_done();
  is_writing_ = is_awaited_ = false;
  covered_size_bytes_ = 0;
  on_changes(0);
}

}  // namespace hivegraph::kv
