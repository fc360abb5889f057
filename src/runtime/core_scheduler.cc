#include "runtime/core_scheduler.h"

#include <algorithm>
#include <cmath>

namespace hivegraph {
namespace {

constexpr Duration sample_duration = 10ms;
constexpr double spare_share_increase = 0.02;  // For each sample.
constexpr double spare_share_decrease_factor = 0.7;
// Fewer requests, such as health checks, are no interactive load.
constexpr uint64_t min_interactive_request_count = 4;
constexpr Duration detection_duration = 200ms;
// Bounds the pause after a long step, so that a rising backlog takes effect.
constexpr Duration max_pause_duration = 100ms;
// The base latency follows a disk that has become slower within about this many syncs.
constexpr int base_latency_sync_count = 4096;

}  // namespace

void CoreScheduler::set_backlog(WorkClass work_class, double backlog) {
  get_bucket(work_class).backlog.store(std::clamp(backlog, 0.0, 1.0), std::memory_order_relaxed);
}

void CoreScheduler::add_usage(WorkClass work_class, Duration cpu_time) {
  get_bucket(work_class).unpaid_usage_ns += cpu_time.count();
}

double CoreScheduler::get_cpu_share(WorkClass work_class, MonotonicTime now) const {
  if (!has_interactive_load(now)) return 1;
  // The square keeps the share steady at the small backlogs of normal operation.
  const auto get_guarantee = [&](const Bucket& bucket) {
    const double backlog = bucket.backlog;
    return std::lerp(options_.min_cpu_share, options_.max_guaranteed_cpu_share, backlog * backlog);
  };
  const Bucket& own_bucket = buckets_[static_cast<size_t>(work_class)];
  double guarantee_sum = 0;
  int active_count = 0;
  for (const Bucket& bucket : buckets_) {
    if (&bucket != &own_bucket && bucket.resume_time.load() < now - sample_duration) continue;
    guarantee_sum += get_guarantee(bucket);
    ++active_count;
  }
  const double guaranteed_share = std::min(guarantee_sum, options_.max_guaranteed_cpu_share);
  const double spare_share =
      std::min(spare_share_.load(), options_.max_cpu_share - guaranteed_share);
  return (guaranteed_share * get_guarantee(own_bucket) / guarantee_sum) +
         (spare_share / active_count);
}

MonotonicTime CoreScheduler::get_resume_time(WorkClass work_class, MonotonicTime now) {
  Bucket& bucket = get_bucket(work_class);
  const Duration usage(bucket.unpaid_usage_ns.exchange(0));
  if (!has_interactive_load(now)) return now;
  const auto cost = std::chrono::duration_cast<Duration>(usage / get_cpu_share(work_class, now));
  MonotonicTime previous_time = bucket.resume_time;
  MonotonicTime resume_time;
  do {
    resume_time = std::min(std::max(previous_time, now - usage) + cost, now + max_pause_duration);
  } while (!bucket.resume_time.compare_exchange_weak(previous_time, resume_time));
  return resume_time;
}

Task<> CoreScheduler::wait_for_turn(WorkClass work_class) {
  const MonotonicTime now = reactor_.get_time();
  const Duration delay = get_resume_time(work_class, now) - now;
  if (delay > 0s) co_await sleep_for(reactor_, delay);
}

Task<> CoreScheduler::run_step(WorkClass work_class, absl::FunctionRef<void()> step) {
  co_await switch_to(reactor_);
  co_await wait_for_turn(work_class);
  const Duration start_time = reactor_.read_thread_cpu_time();
  step();
  add_usage(work_class, reactor_.read_thread_cpu_time() - start_time);
}

void CoreScheduler::record_iteration(MonotonicTime start_time, MonotonicTime end_time) {
  const uint64_t request_count = routed_interactive_request_count - seen_request_count_;
  if (request_count == 0) return;
  seen_request_count_ += request_count;
  sample_.request_count += request_count;
  sample_.iteration_duration_sum += (end_time - start_time) * request_count;
  if (end_time < sample_.start_time + sample_duration) return;
  detect_interactive_load(sample_.request_count, end_time);
  adjust_spare_share(end_time);
  sample_ = {.start_time = end_time};
}

void CoreScheduler::record_sync_latency(Duration latency) {
  const Duration delay = latency - base_sync_latency_;
  base_sync_latency_ += delay < 0s ? delay : delay / base_latency_sync_count;
  sample_.is_disk_congested |= delay > options_.target_sync_delay;
}

void CoreScheduler::detect_interactive_load(uint64_t request_count, MonotonicTime now) {
  if (now > detection_start_time_ + detection_duration) {
    detection_start_time_ = now;
    detected_request_count_ = 0;
  }
  detected_request_count_ += request_count;
  if (detected_request_count_ >= min_interactive_request_count) {
    interactive_end_time_ = now + detection_duration;
  }
}

void CoreScheduler::adjust_spare_share(MonotonicTime now) {
  const bool is_congested =
      sample_.is_disk_congested ||
      sample_.iteration_duration_sum > options_.target_iteration_duration * sample_.request_count;
  // A sample that spans a pause of the requests says little about the load that follows it.
  const Duration duration = std::min(now - sample_.start_time, detection_duration / 2);
  const double increase = spare_share_increase * duration / sample_duration;
  spare_share_ = is_congested ? spare_share_ * spare_share_decrease_factor
                              : std::min(spare_share_ + increase, options_.max_cpu_share);
}

}  // namespace hivegraph
