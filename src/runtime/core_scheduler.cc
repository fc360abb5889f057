#include "runtime/core_scheduler.h"

#include <algorithm>
#include <cmath>

#include "runtime/reactor_meter.h"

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
// Requests can begin to wait for a checkpoint at any time.
constexpr Duration max_checkpoint_pause_duration = 10ms;
// The base latency follows a disk that has become slower within about this many syncs.
constexpr int base_latency_sync_count = 4096;
// A class may make up for this much time that it has spent waiting for the disk or the CPU.
constexpr Duration max_credit_duration = 4ms;

// The time constants of moving averages.
constexpr Duration recent_delay_duration = 4ms;
constexpr Duration usual_delay_duration = 2s;
constexpr Duration mean_usage_duration = 20s;
constexpr double tolerated_delay_ratio = 1.25;
constexpr double min_share_factor = 1.0 / 16;

// The ratio of a recurring class's base share to its mean usage, and 0 for the other classes.
constexpr double get_pace_ratio(WorkClass work_class) {
  return work_class == WorkClass::Rewrite ? 1.25 : 0;
}

double to_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

void update_average(std::atomic<double>& average, double value, Duration elapsed,
                    Duration time_constant) {
  const double weight = to_seconds(elapsed) / to_seconds(elapsed + time_constant + 1ns);
  average.store(std::lerp(average.load(), value, weight), std::memory_order_relaxed);
}

}  // namespace

void CoreScheduler::DelayAverages::add_sample(Duration delay, Duration elapsed) {
  update_average(recent, to_seconds(delay), elapsed, recent_delay_duration);
  update_average(usual, to_seconds(delay), elapsed, sampled_duration);
  sampled_duration = std::min(sampled_duration + elapsed, usual_delay_duration);
}

double CoreScheduler::DelayAverages::compute_share_factor(Duration target) const {
  const double limit = std::max(to_seconds(target), usual * tolerated_delay_ratio);
  const double ratio = limit / std::max(recent.load(), limit);
  return std::max(ratio * ratio, min_share_factor);
}

void CoreScheduler::set_backlog(WorkClass work_class, double backlog) {
  get_bucket(work_class).backlog.store(std::clamp(backlog, 0.0, 1.0), std::memory_order_relaxed);
}

void CoreScheduler::add_usage(WorkClass work_class, Duration cpu_time) {
  get_bucket(work_class).unpaid_usage_ns += cpu_time.count();
}

double CoreScheduler::get_cpu_share(WorkClass work_class, MonotonicTime now) const {
  if (!has_interactive_load(now)) return 1;
  const Share share = compute_share(work_class, now);
  return share.guaranteed + share.spare;
}

Duration CoreScheduler::get_step_duration(WorkClass work_class, MonotonicTime now) const {
  if (!has_interactive_load(now)) return max_pause_duration;
  const std::chrono::duration<double> iteration_duration(iteration_durations_.recent.load());
  return std::chrono::duration_cast<Duration>(2 * get_cpu_share(work_class, now) *
                                              iteration_duration);
}

CoreScheduler::Share CoreScheduler::compute_share(WorkClass work_class, MonotonicTime now) const {
  const auto get_guarantee = [&](const Bucket& bucket) {
    const double pace_ratio = get_pace_ratio(static_cast<WorkClass>(&bucket - buckets_.data()));
    const double base_share = std::clamp(pace_ratio * bucket.mean_guaranteed_usage,
                                         options_.min_cpu_share, options_.max_guaranteed_cpu_share);
    // The power keeps the share steady at the backlogs of normal operation.
    return std::lerp(base_share, options_.max_guaranteed_cpu_share,
                     std::pow(bucket.backlog.load(), pace_ratio > 0 ? 4 : 2));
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
  double spare_share = std::min(spare_share_.load(), options_.max_cpu_share - guaranteed_share);
  if (get_pace_ratio(work_class) > 0) {
    // Nobody waits for recurring work without a backlog, so it leaves a busy reactor's spare time.
    const double busy_ratio =
        iteration_durations_.recent / to_seconds(options_.target_iteration_duration / 2);
    spare_share *= std::max(1 - busy_ratio, std::pow(own_bucket.backlog.load(), 4));
  }
  // Its CPU time is small, but it would write megabytes at once, for which every sync then waits.
  if (work_class == WorkClass::Checkpoint) spare_share = 0;
  const double factor =
      std::min(iteration_durations_.compute_share_factor(options_.target_iteration_duration),
               sync_delays_.compute_share_factor(options_.target_sync_delay));
  return {.guaranteed = factor * guaranteed_share * get_guarantee(own_bucket) / guarantee_sum,
          .spare = factor * spare_share / active_count};
}

MonotonicTime CoreScheduler::get_resume_time(WorkClass work_class, MonotonicTime now) {
  Bucket& bucket = get_bucket(work_class);
  const Duration usage(bucket.unpaid_usage_ns.exchange(0));
  const bool is_checkpoint = work_class == WorkClass::Checkpoint;
  if (!has_interactive_load(now) || (is_checkpoint && bucket.backlog == 1)) return now;
  const Duration max_pause = is_checkpoint ? max_checkpoint_pause_duration : max_pause_duration;
  const Share share = compute_share(work_class, now);
  const auto cost = std::chrono::duration_cast<Duration>(usage / (share.guaranteed + share.spare));
  bucket.sampled_usage_ns += std::chrono::duration_cast<Duration>(cost * share.guaranteed).count();
  MonotonicTime previous_time = bucket.resume_time;
  MonotonicTime resume_time;
  do {
    resume_time = std::min(std::max(previous_time, now - usage - max_credit_duration) + cost,
                           now + max_pause);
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
  const ReactorStateScope background(ReactorState::Background);
  step();
  add_usage(work_class, reactor_.read_thread_cpu_time() - start_time);
}

void CoreScheduler::record_iteration(MonotonicTime start_time, MonotonicTime end_time) {
  load_meter_.record_iteration(start_time, end_time);
  const uint64_t request_count = routed_interactive_request_count - seen_request_count_;
  if (request_count == 0) return;
  seen_request_count_ += request_count;
  sample_.request_count += request_count;
  sample_.iteration_duration_sum += (end_time - start_time) * request_count;
  iteration_durations_.add_sample(end_time - start_time, end_time - start_time);
  sync_delays_.add_sample(sync_delay_, end_time - start_time);
  // Linux notices the end of a time slice when it updates the thread's CPU time. A runnable thread,
  // such as the log's, would otherwise wait for the next tick.
  reactor_.read_thread_cpu_time();
  if (end_time < sample_.start_time + sample_duration) return;
  detect_interactive_load(sample_.request_count, end_time);
  adjust_spare_share(end_time);
  update_mean_usage(end_time - sample_.start_time);
  sync_delay_ = 0s;
  sample_ = {.start_time = end_time};
}

void CoreScheduler::record_sync_latency(Duration latency) {
  const Duration delay = latency - base_sync_latency_;
  base_sync_latency_ += delay < 0s ? delay : delay / base_latency_sync_count;
  sample_.is_disk_congested |= delay > options_.target_sync_delay;
  sync_delay_ = std::max<Duration>(delay, 0s);
}

void CoreScheduler::record_read_wait(Duration duration) {
  read_wait_count_.store(read_wait_count_ + 1, std::memory_order_relaxed);
  read_wait_duration_.store(read_wait_duration_.load() + duration, std::memory_order_relaxed);
}

void CoreScheduler::update_mean_usage(Duration elapsed) {
  for (Bucket& bucket : buckets_) {
    const Duration usage(bucket.sampled_usage_ns.exchange(0));
    update_average(bucket.mean_guaranteed_usage, to_seconds(usage) / to_seconds(elapsed), elapsed,
                   mean_usage_duration);
  }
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
