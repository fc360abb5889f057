// The reactor of the system runtime. Asio reports readiness; its handlers only queue work, so that
// one iteration handles each ready socket once and then runs the deferred phases.
#pragma once

#include <utility>

#include <boost/asio/io_context.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/intrusive/list.hpp>
#include <boost/intrusive/set.hpp>

#include <array>
#include <atomic>
#include <memory>
#include <mutex>
#include <optional>
#include <random>
#include <vector>

#include "runtime/aio_reader.h"
#include "runtime/core_scheduler.h"
#include "runtime/network.h"
#include "runtime/reactor.h"

namespace hivegraph {

using AutoUnlink = boost::intrusive::link_mode<boost::intrusive::auto_unlink>;
template <typename T>
using IntrusiveList = boost::intrusive::list<T, boost::intrusive::constant_time_size<false>>;

// An object that stores completions, which a stopping runtime must destroy.
class CallbackOwner : public boost::intrusive::list_base_hook<AutoUnlink> {
 public:
  // May destroy this object, if a callback owns it.
  virtual void discard_callbacks() = 0;

 protected:
  ~CallbackOwner() = default;
};

class SystemReactor;

// Runs a callback in the I/O step of a reactor iteration. Destroying it cancels it.
class IoEvent : public boost::intrusive::list_base_hook<AutoUnlink> {
 public:
  IoEvent(SystemReactor& reactor, Callback<> on_ready)
      : reactor_(reactor), on_ready_(std::move(on_ready)) {}
  ~IoEvent() { *self_ = nullptr; }

  void set_ready();

  template <typename Socket>
  void wait_for(Socket& socket, typename Socket::wait_type wait_type) {
    socket.async_wait(wait_type, [self = self_](const boost::system::error_code&) {
      if (*self) (*self)->set_ready();
    });
  }

  void run_callback() { on_ready_(); }

 private:
  SystemReactor& reactor_;
  Callback<> on_ready_;
  std::shared_ptr<IoEvent*> self_ = std::make_shared<IoEvent*>(this);
};

class SystemReactor final : public Reactor {
 public:
  SystemReactor(size_t index, uint64_t random_seed);
  ~SystemReactor() override;

  size_t get_index() const override { return index_; }
  MonotonicTime get_time() const override;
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
  boost::asio::io_context& get_io_context() { return io_context_; }
  void add_ready_event(IoEvent& event) { ready_events_.push_back(event); }
  void add_callback_owner(CallbackOwner& owner) { callback_owners_.push_back(owner); }

  void run_loop();
  // Thread-safe.
  void request_stop();
  // Returns whether there were any, in which case their destructors may have added more.
  bool discard_callbacks();

 private:
  struct SystemTimer final : Timer, boost::intrusive::set_base_hook<AutoUnlink> {
    SystemTimer(SystemReactor& owner, Callback<> callback)
        : reactor(owner), on_expiry(std::move(callback)) {}

    void schedule_at(MonotonicTime time) override;
    void schedule_after(Duration delay) override { schedule_at(reactor.get_time() + delay); }
    void cancel() override { unlink(); }
    bool is_scheduled() const override { return is_linked(); }
    bool operator<(const SystemTimer& other) const { return deadline < other.deadline; }

    SystemReactor& reactor;
    Callback<> on_expiry;
    MonotonicTime deadline;
  };

  void finish_extended_iteration();
  void poll_events();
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
  mutable std::optional<MonotonicTime> time_;
  mutable std::optional<WallTime> wall_time_;

  IntrusiveList<IoEvent> ready_events_;
  IntrusiveList<CallbackOwner> callback_owners_;
  boost::intrusive::multiset<SystemTimer, boost::intrusive::constant_time_size<false>> timers_;
  MonotonicTime last_expiry_time_;

  boost::asio::io_context io_context_{BOOST_ASIO_CONCURRENCY_HINT_UNSAFE_IO};
  // Armed only before sleeping, so that rescheduling a timer makes no system call.
  boost::asio::steady_timer wakeup_timer_{io_context_};
  Duration iteration_duration_{};
  MonotonicTime extended_iteration_end_;
  MonotonicTime wakeup_time_ = MonotonicTime::max();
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

inline void IoEvent::set_ready() {
  if (!is_linked()) reactor_.add_ready_event(*this);
}

}  // namespace hivegraph
