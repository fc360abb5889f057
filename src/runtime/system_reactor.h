// The reactor of the system runtime. One iteration handles each ready socket once, and then runs
// the deferred phases.
#pragma once

#include <array>
#include <atomic>
#include <memory>
#include <mutex>
#include <optional>
#include <random>
#include <utility>
#include <vector>

#include "runtime/aio_reader.h"
#include "runtime/core_scheduler.h"
#include "runtime/network.h"
#include "runtime/poller.h"
#include "runtime/reactor.h"
#include "runtime/timer_heap.h"

namespace hivegraph {

// An object that stores completions, which a stopping runtime must destroy.
class CallbackOwner : public boost::intrusive::list_base_hook<AutoUnlink> {
 public:
  // May destroy this object, if a callback owns it.
  virtual void discard_callbacks() = 0;

 protected:
  ~CallbackOwner() = default;
};

class SystemReactor final : public Reactor {
 public:
  SystemReactor(size_t index, uint64_t random_seed);
  ~SystemReactor() override;

  size_t get_index() const override { return index_; }
  WallTime get_wall_time() const override;
  Duration read_thread_cpu_time() const override;
  uint64_t generate_random() override { return random_(); }
  void post(Callback<> task) override;
  void defer(Phase phase, Callback<> task) override;
  void extend_iteration(Duration duration) override { iteration_duration_ = duration; }
  std::unique_ptr<Timer> create_timer(Callback<> on_expiry) override;
  Network& get_network() override { return *network_; }
  CoreScheduler& get_scheduler() override { return scheduler_; }
  AsyncReader* get_async_reader() override;

  void set_network(std::unique_ptr<Network> network) { network_ = std::move(network); }
  Poller& get_poller() { return poller_; }
  void add_callback_owner(CallbackOwner& owner) { callback_owners_.push_back(owner); }

  void run_loop();
  // Thread-safe.
  void request_stop();
  // Returns whether there were any, in which case their destructors may have added more.
  bool discard_callbacks();

 private:
  struct SystemTimer final : Timer, TimerHeap::Node {
    SystemTimer(SystemReactor& owner, Callback<> callback)
        : reactor(owner), on_expiry(std::move(callback)) {}
    ~SystemTimer() override { cancel(); }

    void schedule_at(MonotonicTime time) override;
    void schedule_after(Duration delay) override { schedule_at(reactor.get_time() + delay); }
    void cancel() override {
      if (is_in_heap()) reactor.timers_.erase_node(*this);
    }
    bool is_scheduled() const override { return is_in_heap(); }

    SystemReactor& reactor;
    Callback<> on_expiry;
  };

  MonotonicTime read_time() const override;
  void finish_extended_iteration();
  // Returns whether the sleep was interrupted.
  bool poll_events();
  bool prepare_to_sleep();
  // Returns false if no further callback may run.
  bool begin_callback();
  void run_ready_events();
  void run_posted_tasks();
  void run_timers();
  void run_phase(Phase phase);
  void run_tasks();

  const size_t index_;
  std::mt19937_64 random_;
  std::atomic<bool> is_stopping_ = false;
  bool is_running_ = false;  // The clocks are cached only while callbacks are dispatched.
  mutable std::optional<WallTime> wall_time_;

  Poller poller_;
  IntrusiveList<CallbackOwner> callback_owners_;
  TimerHeap timers_;
  MonotonicTime last_expiry_time_;

  Duration iteration_duration_{};
  MonotonicTime extended_iteration_end_;
  std::unique_ptr<Network> network_;
  std::unique_ptr<AioReader> aio_reader_;
  bool has_requested_aio_ = false;

  std::array<std::vector<Callback<>>, 2> deferred_tasks_;
  std::vector<Callback<>> running_tasks_;
  CoreScheduler scheduler_{*this};

  // On a cache line of their own, because other threads write them.
  alignas(64) std::mutex post_mutex_;
  std::vector<Callback<>> posted_tasks_;
  bool is_sleeping_ = false;
};

}  // namespace hivegraph
