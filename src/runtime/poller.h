// Edge-triggered readiness of a reactor's descriptors. See journal/edge-triggered-polling.md.
#pragma once

#include <utility>

#include <boost/intrusive/list.hpp>

#include <array>
#include <cstdint>

#include "base/types.h"

namespace hivegraph {

using AutoUnlink = boost::intrusive::link_mode<boost::intrusive::auto_unlink>;
template <typename T>
using IntrusiveList = boost::intrusive::list<T, boost::intrusive::constant_time_size<false>>;

class Poller;

// Runs a callback in the I/O step of a reactor iteration. Destroying it cancels it.
class IoEvent : public boost::intrusive::list_base_hook<AutoUnlink> {
 public:
  IoEvent(Poller& poller, Callback<> on_ready) : poller_(poller), on_ready_(std::move(on_ready)) {}

  // Ends its wait for a descriptor, if any.
  void set_ready();
  void run_callback() { on_ready_(); }

 private:
  Poller& poller_;
  Callback<> on_ready_;
};

enum class IoDirection : uint8_t { Read, Write };

// Registers a descriptor, which must outlive it, and remembers whether that is ready. A descriptor
// counts as ready from an edge until its user reports otherwise, so a wait needs no system call.
class DescriptorWatch {
 public:
  DescriptorWatch(Poller& poller, int descriptor);
  DescriptorWatch(const DescriptorWatch&) = delete;
  ~DescriptorWatch();

  bool is_ready(IoDirection direction) const { return get_state(direction).is_ready; }
  // An operation has failed with EAGAIN.
  void record_blocked(IoDirection direction) { get_state(direction).is_ready = false; }
  // A read of a stream socket has returned less than it asked for.
  void record_short_read() {
    if (!can_read_stop_early_) record_blocked(IoDirection::Read);
  }

  // Sets `event` ready once the descriptor is, but not before the next poll. A busy descriptor thus
  // has one turn in each iteration.
  void wait_until_ready(IoDirection direction, IoEvent& event);

 private:
  friend Poller;

  struct State {
    bool is_ready = false;
    IntrusiveList<IoEvent> waiters;
  };

  State& get_state(IoDirection direction) { return states_[static_cast<size_t>(direction)]; }
  const State& get_state(IoDirection direction) const {
    return states_[static_cast<size_t>(direction)];
  }
  void record_events(uint32_t epoll_events);

  Poller& poller_;
  const int descriptor_;
  // An end of the stream, an error or urgent data can follow a short read without a further edge.
  bool can_read_stop_early_ = false;
  std::array<State, 2> states_;
};

// Collects the IoEvents that are ready. It runs no callback. Only wake_up() is thread-safe.
class Poller {
 public:
  Poller();
  Poller(const Poller&) = delete;
  ~Poller();

  IntrusiveList<IoEvent>& get_ready_events() { return ready_events_; }
  // Whether an event is ready, or will be after the next poll.
  bool has_events() const { return !ready_events_.empty() || !postponed_events_.empty(); }

  // With `should_sleep`, it first waits for an edge, wake_up() or the wake-up time. Returns whether
  // a signal, such as SIGSTOP, interrupted that wait.
  bool poll_descriptors(bool should_sleep);
  // Ends the current sleep, or else the next one.
  void wake_up() const;
  // The maximum unless a wake-up is scheduled.
  MonotonicTime get_wake_up_time() const { return wake_up_time_; }
  // Replaces any earlier schedule. `time` must be after `now`.
  void schedule_wake_up(MonotonicTime time, MonotonicTime now);

 private:
  friend DescriptorWatch;

  void add_descriptor(int descriptor, uint32_t epoll_events, void* tag) const;

  const int epoll_descriptor_;
  // The addresses of these two identify their edges.
  int event_descriptor_;
  int timer_descriptor_;
  MonotonicTime wake_up_time_ = MonotonicTime::max();
  IntrusiveList<IoEvent> ready_events_;
  IntrusiveList<IoEvent> postponed_events_;  // Their descriptors are still ready.
};

inline void IoEvent::set_ready() {
  unlink();
  poller_.get_ready_events().push_back(*this);
}

}  // namespace hivegraph
