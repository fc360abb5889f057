#include "simulated_runtime/simulated_reactor.h"

#include <utility>

#include "simulated_runtime/simulated_network.h"

namespace hivegraph::simulation {
namespace {

constexpr DelayRange post_delay{1us, 30us};
// The events of this interval share the deferred phases, as those of a real iteration do.
constexpr DelayRange iteration_duration{1us, 50us};

// The event of a scheduled timer owns the callback, which can own the timer, so that stopping the
// process destroys both.
class SimulatedTimer final : public Timer {
 public:
  SimulatedTimer(Process& process, Callback<> on_expiry)
      : process_(process),
        scheduler_(process.machine.scheduler),
        clock_(process.machine.clock),
        idle_callback_(std::make_shared<Callback<>>(std::move(on_expiry))),
        callback_(idle_callback_) {}
  ~SimulatedTimer() override { cancel(); }

  void schedule_at(MonotonicTime deadline) override {
    if (process_.events.is_stopped) return;
    cancel();
    auto expire = [this, deadline, callback = std::move(idle_callback_)] {
      idle_callback_ = callback;
      if (clock_.get_time() < deadline) return schedule_at(deadline);  // The clock's rate changed.
      (*callback)();
    };
    event_ = process_.schedule_after(clock_.get_delay_until(deadline), std::move(expire));
  }

  void cancel() override {
    idle_callback_ = callback_.lock();
    scheduler_.cancel_event(event_);
  }

  void schedule_after(Duration delay) override { schedule_at(clock_.get_time() + delay); }
  bool is_scheduled() const override { return scheduler_.is_pending(event_); }

 private:
  Process& process_;
  Scheduler& scheduler_;
  SimulatedClock& clock_;
  std::shared_ptr<Callback<>> idle_callback_;
  std::weak_ptr<Callback<>> callback_;
  EventId event_;
};

}  // namespace

// The target is the mean duration, so that the spare share both rises and falls.
SimulatedReactor::SimulatedReactor(Process& process, size_t index)
    : process_(process),
      index_(index),
      core_scheduler_(*this, {.target_iteration_duration = 25us}) {}

void SimulatedReactor::post(Callback<> task) {
  if (process_.job_posts != nullptr) {
    process_.job_posts->push_back({this, std::move(task)});
    return;
  }
  Scheduler& scheduler = process_.machine.scheduler;
  const Duration now = scheduler.get_elapsed_time();
  last_post_time_ = std::max(last_post_time_, now + scheduler.draw_delay(post_delay));
  process_.schedule_after(last_post_time_ - now, std::move(task));
}

void SimulatedReactor::defer(Phase phase, Callback<> task) {
  if (process_.events.is_stopped) return;
  deferred_tasks_[static_cast<size_t>(phase)].push_back(std::move(task));
  if (std::exchange(is_iteration_open_, true)) return;
  process_.schedule_after(process_.machine.scheduler.draw_delay(iteration_duration),
                          [this, start_time = get_time()] {
                            run_deferred_tasks();
                            core_scheduler_.record_iteration(start_time, get_time());
                          });
}

std::unique_ptr<Timer> SimulatedReactor::create_timer(Callback<> on_expiry) {
  return std::make_unique<SimulatedTimer>(process_, std::move(on_expiry));
}

void SimulatedReactor::discard_deferred_tasks() { deferred_tasks_ = {}; }

absl::StatusOr<std::unique_ptr<Listener>> SimulatedReactor::listen(
    const std::string& address, Callback<std::unique_ptr<Stream>> on_accepted) {
  return process_.machine.network.listen(process_, address, std::move(on_accepted));
}

void SimulatedReactor::connect(const std::string& address, Duration timeout,
                               Callback<absl::StatusOr<std::unique_ptr<Stream>>> on_connected) {
  process_.machine.network.connect(process_, address, timeout, std::move(on_connected));
}

void SimulatedReactor::transfer_stream(std::unique_ptr<Stream> stream, Reactor& target,
                                       Callback<std::unique_ptr<Stream>> on_transferred) {
  target.post([stream = std::move(stream), on_transferred = std::move(on_transferred)]() mutable {
    on_transferred(std::move(stream));
  });
}

void SimulatedReactor::run_deferred_tasks() {
  while (!process_.events.is_paused) {
    auto& tasks = deferred_tasks_[deferred_tasks_[0].empty() ? 1 : 0];
    if (tasks.empty()) {
      is_iteration_open_ = false;
      return;
    }
    Callback<> task = std::move(tasks.front());
    tasks.pop_front();
    task();
  }
  process_.schedule_after(0ns, [this] { run_deferred_tasks(); });
}

}  // namespace hivegraph::simulation
