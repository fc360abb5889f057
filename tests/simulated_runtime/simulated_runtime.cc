#include "simulated_runtime/simulated_runtime.h"

#include <utility>

#include "simulated_runtime/simulated_network.h"

namespace hivegraph::simulation {

// A job takes effect atomically in the middle of its duration, so its result can be stale by the
// time that a reactor receives it.
class SimulatedExecutor final : public Executor {
 public:
  SimulatedExecutor(Process& process, std::string name, size_t thread_count)
      : process_(process), name_(std::move(name)), idle_thread_count_(thread_count) {}

  void submit(Callback<> job) override { submit_with_pause(0ns, std::move(job)); }

  void submit_with_pause(Duration pause, Callback<> job) override {
    if (process_.events.is_stopped) return;
    jobs_.emplace_back(pause + delay_, std::move(job));
    start_next_job();
  }

  void discard_jobs() { jobs_.clear(); }
  const std::string& get_name() const { return name_; }
  void set_delay(Duration delay) { delay_ = delay; }

 private:
  static constexpr Duration stall_poll_interval = 10ms;

  Duration draw_half_latency() {
    return process_.machine.scheduler.draw_delay(process_.machine.disk.get_latency()) / 2;
  }

  void start_next_job() {
    if (idle_thread_count_ == 0 || jobs_.empty()) return;
    --idle_thread_count_;
    auto& [pause, job] = jobs_.front();
    schedule_job(pause + draw_half_latency(), std::move(job));
    jobs_.pop_front();
  }

  void schedule_job(Duration delay, Callback<> job) {
    process_.schedule_after(delay, [this, job = std::move(job)]() mutable {
      if (process_.machine.disk.is_stalled()) {
        schedule_job(stall_poll_interval, std::move(job));
      } else {
        run_job(job);
      }
    });
  }

  void run_job(Callback<>& job) {
    std::vector<PostedTask> posts;
    process_.job_posts = &posts;
    job();
    process_.job_posts = nullptr;
    process_.schedule_after(draw_half_latency(), [this, posts = std::move(posts)]() mutable {
      for (auto& [reactor, task] : posts) reactor->post(std::move(task));
      ++idle_thread_count_;
      start_next_job();
    });
  }

  Process& process_;
  std::string name_;
  Duration delay_{};
  size_t idle_thread_count_;
  std::deque<std::pair<Duration, Callback<>>> jobs_;
};

SimulatedRuntime::SimulatedRuntime(Machine& machine, size_t reactor_count) : process_{machine} {
  for (size_t index = 0; index < reactor_count; ++index) reactors_.emplace_back(process_, index);
  machine.network.set_host_silent(machine.host, false);
}

SimulatedRuntime::~SimulatedRuntime() { crash({.loses_unsynced_writes = false}); }

Executor& SimulatedRuntime::create_executor(const std::string& name, size_t thread_count,
                                            JobPriority /*priority*/) {
  return *executors_.emplace_back(
      std::make_unique<SimulatedExecutor>(process_, name, thread_count));
}

void SimulatedRuntime::set_executor_delay(const std::string& name, Duration delay) {
  for (const auto& executor : executors_) {
    if (executor->get_name() == name) executor->set_delay(delay);
  }
}

void SimulatedRuntime::generate_secure_random(std::span<char> output) {
  for (char& byte : output) byte = static_cast<char>(process_.machine.scheduler.generate_random());
}

void SimulatedRuntime::request_stop(absl::Status reason) {
  schedule_stop(std::move(reason), {.loses_unsynced_writes = false});
}

void SimulatedRuntime::pause() { Scheduler::pause_group(process_.events); }

void SimulatedRuntime::resume() {
  if (!stop_reason_) process_.machine.scheduler.resume_group(process_.events);
}

void SimulatedRuntime::crash(const CrashOptions& options) {
  if (process_.events.is_stopped) return;
  if (!stop_reason_) stop_reason_ = absl::CancelledError("simulated crash");
  Machine& machine = process_.machine;
  machine.scheduler.cancel_event(stop_event_);
  // Destroyed callbacks can own streams, whose closing must not be heard from a silent host.
  machine.network.set_host_silent(machine.host, !options.resets_connections);
  machine.scheduler.stop_group(process_.events);
  machine.network.close_sockets(process_);
  for (SimulatedReactor& reactor : reactors_) reactor.discard_deferred_tasks();
  for (const auto& executor : executors_) executor->discard_jobs();
  machine.disk.clear_interruption();
  if (options.loses_unsynced_writes) machine.disk.lose_unsynced_writes();
}

void SimulatedRuntime::crash_after_disk_mutations(size_t mutation_count,
                                                  const CrashOptions& options) {
  if (stop_reason_) return;
  process_.machine.disk.interrupt_after(mutation_count, [this, options] {
    schedule_stop(absl::CancelledError("simulated crash"), options);
  });
}

void SimulatedRuntime::schedule_stop(absl::Status reason, const CrashOptions& options) {
  if (stop_reason_) return;
  stop_reason_ = reason;
  pause();
  stop_event_ =
      process_.machine.scheduler.schedule_after(0ns, [this, options, reason = std::move(reason)] {
        crash(options);
        if (on_stopped_) std::exchange(on_stopped_, nullptr)(reason);
      });
}

}  // namespace hivegraph::simulation
