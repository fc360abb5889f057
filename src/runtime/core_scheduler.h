// Divides one core, and its use of the disk, among interactive requests and background work. See
// journal/core-scheduler.md.
#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <atomic>
#include <cstdint>

#include "runtime/interactive_load.h"
#include "runtime/load_meter.h"
#include "runtime/task.h"

namespace hivegraph {

enum class WorkClass : uint8_t {
  Rewrite,
  Checkpoint,  // It gets no spare time, and does not wait at all at its full backlog.
  Transfer,    // Of log entries to a lagging replica.
  Snapshot,
  Warming,      // Of the cache.
  Bulk,         // Scans and loads that a client has requested.
  Maintenance,  // Scrubbing, status summaries and other background jobs.
};

struct SchedulerOptions {
  // Background work takes spare time while requests see shorter reactor iterations than this. An
  // edge write waits for about 15 iterations.
  Duration target_iteration_duration = 500us;
  // Likewise for the delay of the log's syncs beyond their recent minimum.
  Duration target_sync_delay = 3ms;
  // What a class is guaranteed without a backlog.
  double min_cpu_share = 0.03;
  // What a class is guaranteed at its full backlog, and the limit for the sum of all guarantees.
  double max_guaranteed_cpu_share = 0.5;
  // The limit for all classes together, while there is interactive load.
  double max_cpu_share = 0.8;
};

// How often, and for how long in total, requests have waited for a read from the disk.
struct ReadWaits {
  uint64_t count = 0;
  Duration duration{};
};

// Each class of work is a token bucket that fills at its CPU share. The share has two parts:
// - A guarantee that rises with the class's backlog, so it settles where the work keeps up.
//   Rewrites recur, so theirs starts slightly above their mean usage, which keeps their pace even.
//   Guarantees yield while iterations or syncs are slower than usual.
// - An equal part of the spare share, which rises additively while interactive requests meet the
//   targets for the reactor and the disk, and otherwise falls multiplicatively.
// Without interactive load nothing waits. Only performance depends on this class.
class CoreScheduler {
 public:
  explicit CoreScheduler(Reactor& reactor, const SchedulerOptions& options = {})
      : reactor_(reactor), options_(options) {}

  // These calls are thread-safe. `now` is of the reactor's clock.

  const Reactor& get_reactor() const { return reactor_; }
  // `backlog` is 0 if the work can wait, and 1 or more if requests are about to wait for it.
  void set_backlog(WorkClass work_class, double backlog);
  double get_backlog(WorkClass work_class) const {
    return buckets_[static_cast<size_t>(work_class)].backlog;
  }
  void add_usage(WorkClass work_class, Duration cpu_time);
  // Returns when the class has paid for its usage.
  MonotonicTime get_resume_time(WorkClass work_class, MonotonicTime now);
  double get_cpu_share(WorkClass work_class, MonotonicTime now) const;
  // Returns the length at which one step in each iteration amply fills the class's share. Every
  // reply waits for the slowest reactor, so longer steps cost more latency for the same work.
  Duration get_step_duration(WorkClass work_class, MonotonicTime now) const;
  bool has_interactive_load(MonotonicTime now) const { return now < interactive_end_time_.load(); }
  ReadWaits get_read_waits() const { return {read_wait_count_, read_wait_duration_}; }

  // Only the reactor's thread may make the remaining calls.

  bool has_interactive_load() const { return has_interactive_load(reactor_.get_time()); }
  // Suspends only if the class has exceeded its share.
  Task<> wait_for_turn(WorkClass work_class);
  // Runs `step` in a later callback, once it is the class's turn, and adds its CPU time to the
  // usage. A step delays every request of the reactor, so it should take at most about 200 us.
  Task<> run_step(WorkClass work_class, absl::FunctionRef<void()> step);

  double get_utilization() const { return load_meter_.get_utilization(reactor_.get_time()); }
  void record_iteration(MonotonicTime start_time, MonotonicTime end_time);
  // `latency` is from the append of a log record to its completion.
  void record_sync_latency(Duration latency);
  // The store calls this for each read that a request or a log entry has awaited. `duration`
  // includes the time in every queue. Slow-node detection depends on it.
  void record_read_wait(Duration duration);

 private:
  struct Bucket {
    std::atomic<double> backlog = 0;
    std::atomic<double> mean_guaranteed_usage = 0;  // A share of the core.
    std::atomic<int64_t> sampled_usage_ns = 0;      // Within the guarantee.
    std::atomic<int64_t> unpaid_usage_ns = 0;
    std::atomic<MonotonicTime> resume_time = MonotonicTime::min();
  };

  // Moving averages of a delay that requests see, in seconds.
  struct DelayAverages {
    void add_sample(Duration delay, Duration elapsed);
    // Falls below 1 when the recent delay exceeds both `target` and the usual delay.
    double compute_share_factor(Duration target) const;

    std::atomic<double> recent = 0;
    std::atomic<double> usual = 0;
    Duration sampled_duration{};
  };

  struct Share {
    double guaranteed;
    double spare;
  };

  // The observations since the last adjustment of the spare share.
  struct Sample {
    MonotonicTime start_time;
    uint64_t request_count = 0;
    Duration iteration_duration_sum{};  // Over the requests.
    bool is_disk_congested = false;
  };

  Bucket& get_bucket(WorkClass work_class) { return buckets_[static_cast<size_t>(work_class)]; }
  Share compute_share(WorkClass work_class, MonotonicTime now) const;
  void update_mean_usage(Duration elapsed);
  void detect_interactive_load(uint64_t request_count, MonotonicTime now);
  void adjust_spare_share(MonotonicTime now);

  Reactor& reactor_;
  const SchedulerOptions options_;
  uint64_t seen_request_count_ = routed_interactive_request_count;
  LoadMeter load_meter_;
  Sample sample_;
  MonotonicTime detection_start_time_;
  uint64_t detected_request_count_ = 0;
  Duration base_sync_latency_ = 1s;
  Duration sync_delay_{};  // Of the last sync in the sample.

  // Other threads use these.
  alignas(64) std::array<Bucket, static_cast<size_t>(WorkClass::Maintenance) + 1> buckets_;
  DelayAverages iteration_durations_;
  DelayAverages sync_delays_;
  std::atomic<uint64_t> read_wait_count_ = 0;
  std::atomic<Duration> read_wait_duration_{};
  std::atomic<double> spare_share_ = 0;
  std::atomic<MonotonicTime> interactive_end_time_ = MonotonicTime::min();
};

}  // namespace hivegraph
