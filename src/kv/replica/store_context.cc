#include "kv/replica/store_context.h"

#include "base/codec.h"
#include "runtime/thread_scheduling.h"

namespace hivegraph::kv {

Task<> StoreContext::run_storage_job(Executor& executor,
                                     absl::AnyInvocable<absl::Status()> job) const {
  co_await await_callback([&](auto on_success) {
    executor.submit(std::move(job), reactor,
                    [this, on_success = std::move(on_success)](const absl::Status& status) mutable {
                      if (status.ok()) return on_success();
                      runtime.request_stop(status);
                    });
  });
}

Task<> StoreContext::run_background_job(Executor& executor, WorkClass work_class,
                                        absl::AnyInvocable<absl::Status()> job) const {
  CoreScheduler& scheduler = reactor.get_scheduler();
  // The job is queued at once, which keeps the order of the executor's jobs.
  co_await run_storage_job(executor, [&scheduler, work_class, job = std::move(job)]() mutable {
    const WorkScope scope(scheduler, work_class);
    return job();
  });
  co_await scheduler.wait_for_turn(work_class);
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
