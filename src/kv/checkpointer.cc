#include "kv/checkpointer.h"

namespace hivegraph::kv {
namespace {

// Frequent checkpoints coalesce few writes, so those that no limit forces keep this distance.
constexpr int idle_to_busy_ratio = 8;
constexpr Duration max_idle_duration = 1s;

}  // namespace

Checkpointer::Checkpointer(StoreContext& context, ReplicaSet& replicas)
    : context_(context),
      replicas_(replicas),
      timer_(context.reactor.create_timer([this] { on_changes(0); })) {}

void Checkpointer::on_changes(size_t logged_size_bytes) {
  logged_size_bytes_ += logged_size_bytes;
  if (is_writing_ || context_.is_replaying) return;
  const StoreOptions& options = context_.options;
  const size_t dirty_bytes = context_.cache.get_statistics().dirty_bytes;
  const MonotonicTime now = context_.reactor.get_time();
  if (now >= std::max(due_time_, earliest_start_time_) ||
      logged_size_bytes_ > context_.get_reactor_share(options.checkpoint_log_size_bytes) ||
      dirty_bytes > context_.get_reactor_share(options.cache_size_bytes) / 3) {
    spawn_task(write_checkpoint());
  } else if (logged_size_bytes_ > 0 || dirty_bytes > 0) {
    schedule_checkpoint(now + options.checkpoint_interval);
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

Task<> Checkpointer::wait_until_saved(ShardId shard, raft::Index index) {
  if (saved_indexes_[shard] < index) co_await wait_for_checkpoint(0s);
}

Task<> Checkpointer::write_checkpoint_now() {
  co_await await_callback([this](auto on_done) {
    waiters_.emplace_back(std::move(on_done));
    spawn_task(write_checkpoint());
  });
}

Task<> Checkpointer::write_checkpoint() {
  is_writing_ = true;
  logged_size_bytes_ = 0;
  due_time_ = MonotonicTime::max();
  timer_->cancel();
  std::vector<Callback<>> waiters = std::exchange(waiters_, {});
  const MonotonicTime start_time = context_.reactor.get_time();
  const storage::LogPosition log_position = context_.log.get_end_position();

  LocalWrites writes;
  replicas_.save_changes(writes);
  absl::flat_hash_map<ShardId, raft::Index> indexes;
  for (Replica* replica : replicas_.list_replicas()) {
    indexes[replica->get_name().shard] = replica->get_applied_index();
  }
  co_await context_.run_storage_job(
      context_.commit_executor,
      [batch = context_.engine.create_batch(), &dirty_set = context_.cache.begin_checkpoint(),
       writes = std::move(writes)]() mutable {
        RETURN_IF_ERROR(dirty_set.write_to(*batch));
        return writes.commit(*batch);
      });

  context_.cache.finish_checkpoint();
  context_.log.release(context_.reactor, log_position);
  ++context_.statistics.checkpoint_count;
  saved_indexes_ = std::move(indexes);
  const MonotonicTime now = context_.reactor.get_time();
  earliest_start_time_ = now + std::min((now - start_time) * idle_to_busy_ratio, max_idle_duration);
  for (Callback<>& on_done : waiters) on_done();
  is_writing_ = false;
  schedule_checkpoint(std::exchange(due_time_, MonotonicTime::max()));
  for (Replica* replica : replicas_.list_replicas()) replica->resume_blocked_work();
  on_changes(0);
}

}  // namespace hivegraph::kv
