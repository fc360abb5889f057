#pragma once

#include <array>
#include <deque>
#include <vector>

#include "runtime/core_scheduler.h"
#include "runtime/network.h"
#include "runtime/reactor.h"
#include "simulated_runtime/machine.h"

namespace hivegraph::simulation {

struct PostedTask {
  Reactor* reactor;
  Callback<> task;
};

// The state that the reactors and executors of one runtime share.
struct Process {
  Machine& machine;
  EventGroup events;
  // Set during an executor job, whose posts take effect only when its duration has elapsed.
  std::vector<PostedTask>* job_posts = nullptr;

  EventId schedule_after(Duration delay, Callback<> action) {
    return machine.scheduler.schedule_after(delay, std::move(action), &events);
  }
};

class SimulatedReactor final : public Reactor, private Network {
 public:
  SimulatedReactor(Process& process, size_t index);

  size_t get_index() const override { return index_; }
  MonotonicTime read_time() const override { return process_.machine.clock.get_time(); }
  WallTime get_wall_time() const override { return process_.machine.clock.get_wall_time(); }
  // Simulated code takes no time, so each measured step has a nominal cost.
  Duration read_thread_cpu_time() const override { return cpu_time_ += 100us; }
  uint64_t generate_random() override { return process_.machine.scheduler.generate_random(); }
  void post(Callback<> task) override;
  void defer(Phase phase, Callback<> task) override;
  std::unique_ptr<Timer> create_timer(Callback<> on_expiry) override;
  Network& get_network() override { return *this; }
  CoreScheduler& get_scheduler() override { return core_scheduler_; }

  void discard_deferred_tasks();

 private:
  absl::StatusOr<std::unique_ptr<Listener>> listen(
      const std::string& address, Callback<std::unique_ptr<Stream>> on_accepted) override;
  void connect(const std::string& address, Duration timeout,
               Callback<absl::StatusOr<std::unique_ptr<Stream>>> on_connected) override;
  void transfer_stream(std::unique_ptr<Stream> stream, Reactor& target,
                       Callback<std::unique_ptr<Stream>> on_transferred) override;

  void run_deferred_tasks();

  Process& process_;
  size_t index_;
  Duration last_post_time_{};
  std::array<std::deque<Callback<>>, 2> deferred_tasks_;  // By phase.
  bool is_iteration_open_ = false;
  mutable Duration cpu_time_{};
  CoreScheduler core_scheduler_;
};

}  // namespace hivegraph::simulation
