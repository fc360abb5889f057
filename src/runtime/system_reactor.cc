#include "runtime/system_reactor.h"

#include <algorithm>
#include <ctime>
#include <thread>

#include "base/logging.h"
#include "runtime/reactor_meter.h"
#include "runtime/thread_scheduling.h"

namespace hivegraph {

SystemReactor::SystemReactor(size_t index, uint64_t random_seed)
    : index_(index), random_(random_seed) {}

SystemReactor::~SystemReactor() = default;

MonotonicTime SystemReactor::read_time() const {
  const MonotonicTime time = read_monotonic_clock();
  if (is_running_) cached_time_ = time;
  return time;
}

WallTime SystemReactor::get_wall_time() const {
  if (!wall_time_ || !is_running_) {
    // Both cached times must denote one instant, because callers convert deadlines between them.
    const MonotonicTime time = get_time();
    wall_time_ = std::chrono::system_clock::now();
    *wall_time_ -= read_monotonic_clock() - time;
  }
  return *wall_time_;
}

Duration SystemReactor::read_thread_cpu_time() const { return read_clock(CLOCK_THREAD_CPUTIME_ID); }

// Created on demand, because clients read no files and a host has few AIO contexts.
AsyncReader* SystemReactor::get_async_reader() {
  if (!std::exchange(has_requested_aio_, true)) {
    if (auto reader = AioReader::create(poller_); reader.ok()) {
      aio_reader_ = *std::move(reader);
    } else {
      log_warning("reactor {} leaves its file reads to threads: {}", index_,
                  std::string(reader.status().message()));
    }
  }
  return aio_reader_.get();
}

void SystemReactor::post(Callback<> task) {
  {
    const std::lock_guard lock(post_mutex_);
    posted_tasks_.push_back(std::move(task));
    if (!std::exchange(is_sleeping_, false)) return;
  }
  poller_.wake_up();
}

void SystemReactor::defer(Phase phase, Callback<> task) {
  deferred_tasks_[static_cast<size_t>(phase)].push_back(std::move(task));
}

std::unique_ptr<Timer> SystemReactor::create_timer(Callback<> on_expiry) {
  return std::make_unique<SystemTimer>(*this, std::move(on_expiry));
}

void SystemReactor::SystemTimer::schedule_at(MonotonicTime time) {
  // A timer that reschedules itself in the past must wait for the next iteration.
  reactor.timers_.set_deadline(*this, std::max(time, reactor.last_expiry_time_ + 1ns));
}

void SystemReactor::request_stop() {
  is_stopping_ = true;
  post([] {});
}

void SystemReactor::run_loop() {
  is_running_ = true;
  while (!is_stopping_) {
    const bool is_interrupted = poll_events();
    const MonotonicTime start_time = read_monotonic_clock();
    // A stopped process can have missed input during all of its sleep, even if no timer is late.
    reactor_meter.start_iteration(start_time,
                                  is_interrupted ? MonotonicTime{} : timers_.get_first_deadline());
    run_ready_events();
    run_posted_tasks();
    run_timers();
    if (aio_reader_ && begin_callback()) aio_reader_->run_completions();
    run_phase(Phase::Process);
    run_phase(Phase::Flush);
    if (aio_reader_) aio_reader_->submit_reads();
    // Completes the writes of the Flush phase, which would otherwise need one more iteration.
    run_ready_events();
    scheduler_.record_iteration(start_time, read_monotonic_clock());
    if (iteration_duration_ > 0ns) finish_extended_iteration();
  }
}

// Only consecutive extended iterations sleep, so that no other iteration needs its start time.
void SystemReactor::finish_extended_iteration() {
  const MonotonicTime now = read_monotonic_clock();
  extended_iteration_end_ =
      std::max(now, extended_iteration_end_ + std::exchange(iteration_duration_, {}));
  const ReactorStateScope idle(ReactorState::Idle);
  std::this_thread::sleep_for(extended_iteration_end_ - now);
}

bool SystemReactor::poll_events() {
  if (!prepare_to_sleep()) return poller_.poll_descriptors(/*should_sleep=*/false);
  const ReactorStateScope idle(ReactorState::Idle);
  const bool is_interrupted = poller_.poll_descriptors(/*should_sleep=*/true);
  const std::lock_guard lock(post_mutex_);
  is_sleeping_ = false;
  return is_interrupted;
}

bool SystemReactor::prepare_to_sleep() {
  if (poller_.has_events() || !deferred_tasks_[0].empty() || !deferred_tasks_[1].empty()) {
    return false;
  }
  if (aio_reader_ && !aio_reader_->can_sleep()) return false;
  // Armed only before sleeping, so that rescheduling a timer makes no system call.
  if (const MonotonicTime deadline = timers_.get_first_deadline();
      deadline < poller_.get_wake_up_time()) {
    cached_time_.reset();
    if (deadline <= get_time()) return false;
    poller_.schedule_wake_up(deadline, get_time());
  }
  const std::lock_guard lock(post_mutex_);
  is_sleeping_ = posted_tasks_.empty();
  return is_sleeping_;
}

bool SystemReactor::begin_callback() {
  cached_time_.reset();
  wall_time_.reset();
  return !is_stopping_.load(std::memory_order_relaxed);
}

void SystemReactor::run_ready_events() {
  IntrusiveList<IoEvent> events;
  events.swap(poller_.get_ready_events());
  while (!events.empty() && begin_callback()) {
    IoEvent& event = events.front();
    events.pop_front();
    event.run_callback();
  }
}

void SystemReactor::run_posted_tasks() {
  {
    const std::lock_guard lock(post_mutex_);
    running_tasks_.swap(posted_tasks_);
  }
  run_tasks();
}

void SystemReactor::run_timers() {
  cached_time_.reset();
  last_expiry_time_ = get_time();
  while (timers_.get_first_deadline() <= last_expiry_time_ && begin_callback()) {
    auto& timer = static_cast<SystemTimer&>(timers_.pop_node());
    timer.on_expiry();
  }
}

void SystemReactor::run_phase(Phase phase) {
  std::vector<Callback<>>& tasks = deferred_tasks_[static_cast<size_t>(phase)];
  while (!tasks.empty() && !is_stopping_) {
    running_tasks_.swap(tasks);
    run_tasks();
  }
}

void SystemReactor::run_tasks() {
  for (Callback<>& task : running_tasks_) {
    // The remaining tasks are destroyed after every thread has been joined.
    if (!begin_callback()) return;
    task();
    task = nullptr;
  }
  running_tasks_.clear();
}

bool SystemReactor::discard_callbacks() {
  bool has_discarded = !timers_.empty() || !callback_owners_.empty();
  if (aio_reader_) has_discarded |= aio_reader_->discard_callbacks();
  for (auto* tasks : {&running_tasks_, &posted_tasks_, &deferred_tasks_[0], &deferred_tasks_[1]}) {
    has_discarded |= !std::exchange(*tasks, {}).empty();
  }
  while (!timers_.empty()) {
    auto& timer = static_cast<SystemTimer&>(timers_.pop_node());
    const Callback<> discarded = std::move(timer.on_expiry);
  }
  while (!callback_owners_.empty()) {
    CallbackOwner& owner = callback_owners_.front();
    callback_owners_.pop_front();
    owner.discard_callbacks();
  }
  return has_discarded;
}

}  // namespace hivegraph
