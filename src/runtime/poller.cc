#include "runtime/poller.h"

#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/timerfd.h>
#include <unistd.h>

#include <cerrno>
#include <span>

#include "base/status.h"

namespace hivegraph {
namespace {

constexpr uint32_t failure_events = EPOLLERR | EPOLLHUP;
constexpr uint32_t early_stop_events = failure_events | EPOLLRDHUP | EPOLLPRI;
constexpr size_t max_events_per_call = 256;

int check_result(int result, const char* function_name) {
  HIVEGRAPH_CHECK(result >= 0, "{} failed with errno={}", function_name, errno);
  return result;
}

}  // namespace

DescriptorWatch::DescriptorWatch(Poller& poller, int descriptor)
    : poller_(poller), descriptor_(descriptor) {
  poller.add_descriptor(descriptor, EPOLLIN | EPOLLOUT | early_stop_events, this);
}

DescriptorWatch::~DescriptorWatch() {
  check_result(epoll_ctl(poller_.epoll_descriptor_, EPOLL_CTL_DEL, descriptor_, nullptr),
               "epoll_ctl");
}

void DescriptorWatch::wait_until_ready(IoDirection direction, IoEvent& event) {
  State& state = get_state(direction);
  event.unlink();
  (state.is_ready ? poller_.postponed_events_ : state.waiters).push_back(event);
}

void DescriptorWatch::record_events(uint32_t epoll_events) {
  const auto set_ready = [this](State& state) {
    state.is_ready = true;
    poller_.ready_events_.splice(poller_.ready_events_.end(), state.waiters);
  };
  can_read_stop_early_ |= (epoll_events & early_stop_events) != 0;
  if ((epoll_events & (EPOLLIN | early_stop_events)) != 0) set_ready(get_state(IoDirection::Read));
  if ((epoll_events & (EPOLLOUT | failure_events)) != 0) set_ready(get_state(IoDirection::Write));
}

// Each write to the eventfd and each expiry of the timer is an edge, so neither is ever read.
Poller::Poller()
    : epoll_descriptor_(check_result(epoll_create1(EPOLL_CLOEXEC), "epoll_create1")),
      event_descriptor_(check_result(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "eventfd")),
      timer_descriptor_(
          check_result(timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC), "timerfd_create")) {
  add_descriptor(event_descriptor_, EPOLLIN, &event_descriptor_);
  add_descriptor(timer_descriptor_, EPOLLIN, &timer_descriptor_);
}

Poller::~Poller() {
  for (const int descriptor : {timer_descriptor_, event_descriptor_, epoll_descriptor_}) {
    close(descriptor);
  }
}

void Poller::add_descriptor(int descriptor, uint32_t epoll_events, void* tag) const {
  epoll_event event{.events = epoll_events | EPOLLET, .data = {.ptr = tag}};
  check_result(epoll_ctl(epoll_descriptor_, EPOLL_CTL_ADD, descriptor, &event), "epoll_ctl");
}

bool Poller::poll_descriptors(bool should_sleep) {
  ready_events_.splice(ready_events_.end(), postponed_events_);
  std::array<epoll_event, max_events_per_call> events;  // NOLINT(*-member-init)
  bool is_interrupted = false;
  while (true) {
    const int count = epoll_wait(epoll_descriptor_, events.data(), events.size(),
                                 std::exchange(should_sleep, false) ? -1 : 0);
    // After SIGSTOP and SIGCONT, input may have arrived that the timers must not overtake.
    if (count < 0 && errno == EINTR) {
      is_interrupted = true;
      continue;
    }
    for (const epoll_event& event : std::span(events).first(check_result(count, "epoll_wait"))) {
      if (event.data.ptr == &timer_descriptor_) {
        wake_up_time_ = MonotonicTime::max();
      } else if (event.data.ptr != &event_descriptor_) {
        static_cast<DescriptorWatch*>(event.data.ptr)->record_events(event.events);
      }
    }
    if (count < std::ssize(events)) return is_interrupted;
  }
}

void Poller::wake_up() const { check_result(eventfd_write(event_descriptor_, 1), "eventfd_write"); }

void Poller::schedule_wake_up(MonotonicTime time, MonotonicTime now) {
  wake_up_time_ = time;
  const Duration delay = time - now;
  const itimerspec setting{.it_value = {delay / 1s, (delay % 1s) / 1ns}};
  check_result(timerfd_settime(timer_descriptor_, 0, &setting, nullptr), "timerfd_settime");
}

}  // namespace hivegraph
