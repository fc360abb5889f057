#include "kv/replica/store_context.h"

#include "base/codec.h"
#include "runtime/thread_scheduling.h"

namespace hivegraph::kv {

// A replay cannot wait, and can add the three quarters that were dirty before the restart.
bool StoreContext::is_cache_too_dirty() const {
  const storage::CacheStatistics& usage = cache.get_statistics();
  return usage.dirty_bytes + usage.checkpoint_bytes >
         get_reactor_share(options.cache_size_bytes) / 4 * (is_replaying() ? 1 : 3);
}

Task<> StoreContext::run_storage_job(Executor& executor,
                                     absl::AnyInvocable<absl::Status()> job) const {
  if (&executor == &commit_executor) {
    job = [this, commit = std::move(job)]() mutable {
      const absl::ReaderMutexLock lock(commit_mutex.get());
      if (commit_status.ok()) commit_status = commit();
      return commit_status;
    };
  }
  co_await await_callback([&](auto on_success) {
    executor.submit(std::move(job), reactor,
                    [this, on_success = std::move(on_success)](const absl::Status& status) mutable {
                      if (status.ok()) return on_success();
                      runtime.request_stop(status);
                    });
  });
}

Task<absl::Status> StoreContext::run_read_job(Executor& executor,
                                              std::optional<WorkClass> work_class,
                                              absl::AnyInvocable<absl::Status()> job) {
  absl::Status status;
  const auto read_keys = [&] {
    status = std::exchange(job, nullptr)();
    return absl::IsDataLoss(status) ? absl::OkStatus() : status;
  };
  Task<> task = work_class ? run_background_job(executor, *work_class, read_keys)
                           : run_storage_job(executor, read_keys);
  co_await std::move(task);
  if (!status.ok()) on_damaged_read();
  co_return status;
}

Task<> StoreContext::run_background_job(Executor& executor, WorkClass work_class,
                                        absl::AnyInvocable<absl::Status()> job) const {
  CoreScheduler& scheduler = reactor.get_scheduler();
  // The job is queued at once, which keeps the order of the executor's jobs.
  co_await run_storage_job(executor, [&scheduler, work_class, job = std::move(job)]() mutable {
    const WorkScope scope(scheduler, work_class);
    return job();
  });
  // A finished checkpoint must be published at once, and starts no further job.
  if (work_class != WorkClass::Checkpoint) co_await scheduler.wait_for_turn(work_class);
}

std::optional<Route> StoreContext::find_route(std::string_view key) const {
  const Route* route = router.get_routes().find_route(key);
  return route ? std::optional(*route) : std::nullopt;
}

void StoreContext::send_redirect(const Responder& responder, std::string_view key) const {
  endpoint.send_message(responder.address, message_types::redirect,
                        encode(Redirect{responder.attempt_id, find_route(key)}));
}

}  // namespace hivegraph::kv
