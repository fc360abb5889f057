#include "bench/driver/driver_thread.h"

#include <algorithm>
#include <thread>
#include <utility>

namespace hivegraph::bench {
namespace {

// Beyond this, an operation fails without being sent, which bounds the driver's memory.
constexpr size_t max_outstanding_count = 500'000;
// Lets a thread that is behind its schedule still read replies.
constexpr int max_operations_per_tick = 2000;
constexpr Duration idle_tick = 1ms;

size_t get_max_pipeline_depth(const RunOptions& options) {
  if (options.is_pooled) return 1;
  return options.pipeline_depth > 0 ? options.pipeline_depth : SIZE_MAX;
}

}  // namespace

DriverThread::DriverThread(Reactor& reactor, Store& store, OperationSource& source,
                           const RunOptions& options, RunState& state)
    : reactor_(reactor),
      source_(source),
      options_(options),
      state_(state),
      timer_(reactor.create_timer([this] { handle_tick(); })) {
  const auto get_first_connection_index = [&](size_t thread_index) {
    return options.connection_count * thread_index / state.thread_count;
  };
  const size_t first_index = get_first_connection_index(reactor.get_index());
  connection_count_ = get_first_connection_index(reactor.get_index() + 1) - first_index;
  session_ = store.open_session(
      {.reactor = reactor,
       .first_connection_index = first_index,
       .connection_count = connection_count_,
       .max_pipeline_depth = get_max_pipeline_depth(options),
       .separates_writes = options.separates_writes,
       .is_pooled = options.is_pooled,
       .on_completed = std::bind_front(&DriverThread::complete_operation, this)});
  timer_->schedule_after(idle_tick);
}

void DriverThread::handle_tick() {
  const Clock::time_point now = Clock::now();
  Clock::time_point wake_time = now + idle_tick;
  if (stage_ == Stage::Connecting && session_->is_ready()) {
    stage_ = Stage::Ready;
    ++state_.ready_count;
  } else if (stage_ == Stage::Ready && state_.is_started) {
    stage_ = Stage::Running;
    next_time_ = state_.warmup_start_time;
  } else if (stage_ == Stage::Running && options_.pipeline_depth > 0) {
    is_fill_paused_ = false;
    if (now >= next_time_) fill_pipelines();
  } else if (stage_ == Stage::Running) {
    submit_due_operations(now);
    wake_time = next_time_ <= now ? now : std::max(next_time_, now + options_.tick);
  } else if (stage_ == Stage::Draining && get_outstanding_count() == 0) {
    ++state_.finished_count;
    return;
  }
  if (unreported_miss_count_ > 0) state_.miss_count += std::exchange(unreported_miss_count_, 0);
  if (options_.is_pooled && stage_ >= Stage::Running) {
    if (stage_ == Stage::Draining) flush_operations();
    std::this_thread::sleep_until(now + options_.tick);
    // An expired timer makes the reactor poll its sockets without blocking.
    return timer_->schedule_after(0us);
  }
  timer_->schedule_after(std::max<Duration>(wake_time - now, 1us));
}

void DriverThread::submit_due_operations(Clock::time_point now) {
  const Clock::time_point end_time = state_.end_time;
  submit_probes(now);
  for (int count = 0; count < max_operations_per_tick && next_time_ <= std::min(now, end_time);
       ++count) {
    submit_operation(next_time_, now);
    advance_schedule();
  }
  if (next_time_ > end_time) stage_ = Stage::Draining;
  flush_operations();
}

void DriverThread::fill_pipelines() {
  const Clock::time_point now = Clock::now();
  if (now >= state_.end_time.load()) stage_ = Stage::Draining;
  for (size_t count = get_outstanding_count(); stage_ == Stage::Running && !is_fill_paused_ &&
                                               count < connection_count_ * options_.pipeline_depth;
       ++count) {
    if (submit_operation(now, now)) continue;
    if (get_outstanding_count() == 0) stage_ = Stage::Draining;
    break;
  }
  flush_operations();
  is_fill_deferred_ = false;
}

bool DriverThread::submit_operation(Clock::time_point scheduled_time, Clock::time_point now) {
  Operation& operation = acquire_operation(scheduled_time, now);
  if (!source_.create_operation(operation)) {
    free_operations_.push_back(&operation);
    return false;
  }
  if (get_outstanding_count() > max_outstanding_count) {
    complete_operation(operation, {.error = "BACKLOG too many operations are outstanding"});
  } else {
    dispatch_operation(operation);
  }
  return true;
}

void DriverThread::submit_probes(Clock::time_point now) {
  while (true) {
    Operation& operation = acquire_operation(now, now);
    if (!source_.create_probe(operation)) {
      free_operations_.push_back(&operation);
      return;
    }
    dispatch_operation(operation);
  }
}

void DriverThread::dispatch_operation(Operation& operation) {
  if (options_.is_pooled) return waiting_operations_.push_back(&operation);
  session_->submit_operation(operation);
}

void DriverThread::flush_operations() {
  while (!waiting_operations_.empty() &&
         get_outstanding_count() - waiting_operations_.size() < connection_count_) {
    Operation& operation = *waiting_operations_.front();
    waiting_operations_.pop_front();
    session_->submit_operation(operation);
  }
  session_->flush_operations();
}

void DriverThread::advance_schedule() {
  double remaining_seconds = Seconds(next_time_ - state_.start_time).count();
  const RatePhase* phase = options_.phases.data();
  for (; phase != &options_.phases.back() && remaining_seconds >= phase->duration_seconds;
       ++phase) {
    remaining_seconds -= phase->duration_seconds;
  }
  const Seconds interval(absl::Exponential(random_, phase->rate / state_.thread_count));
  next_time_ += std::chrono::round<Clock::duration>(interval);
}

Operation& DriverThread::acquire_operation(Clock::time_point scheduled_time,
                                           Clock::time_point now) {
  if (free_operations_.empty()) free_operations_.push_back(&operations_.emplace_back());
  Operation& operation = *free_operations_.back();
  free_operations_.pop_back();
  static_cast<OperationFields&>(operation) = {.scheduled_time = scheduled_time,
                                              .creation_time = now};
  operation.cursor.clear();
  operation.raw_command.clear();
  return operation;
}

void DriverThread::complete_operation(Operation& operation, const Outcome& outcome) {
  record_outcome(operation, outcome);
  is_fill_paused_ |= !outcome.error.empty();
  Verdict verdict = outcome.is_malformed ? Verdict{true, "a reply has the wrong shape"}
                                         : source_.complete_operation(operation, outcome);
  result_.checked_page_count += verdict.is_checked && operation.kind == OperationKind::Page;
  result_.record_verdict(std::move(verdict));
  free_operations_.push_back(&operation);
  if (options_.pipeline_depth > 0 && !std::exchange(is_fill_deferred_, true)) {
    reactor_.defer(Phase::Flush, [this] { fill_pipelines(); });
  }
}

void DriverThread::record_outcome(const Operation& operation, const Outcome& outcome) {
  const Clock::time_point now = Clock::now();
  const bool has_failed = !outcome.error.empty();
  const bool is_probe = operation.operation_class == OperationClass::Probe;
  if (!has_failed && !is_probe && now >= state_.start_time && now < state_.end_time.load()) {
    ++result_.get_second((now - state_.start_time) / 1s).completed_count;
  }
  if (operation.scheduled_time < state_.start_time) return;

  const uint64_t latency_us = (now - operation.scheduled_time) / 1us;
  const auto record_in = [&](Histogram& histogram) {
    has_failed ? histogram.record_failures(1) : histogram.record_latency(latency_us);
  };
  record_in(result_.get_class(operation.operation_class));
  if (is_probe) return;
  const size_t second_index = (operation.scheduled_time - state_.start_time) / 1s;
  record_in(result_.get_minute(second_index / 60)[static_cast<size_t>(operation.operation_class)]);
  TimelineSecond& second = result_.get_second(second_index);
  const bool is_write =
      operation.kind == OperationKind::Add || operation.kind == OperationKind::Remove;
  record_in(is_write ? second.writes : second.reads);
  unreported_miss_count_ += has_failed || latency_us >= 1000 * latency_target_ms;
  if (has_failed) {
    ++result_.error_counts[std::string(outcome.error.substr(0, outcome.error.find(' ')))];
  } else if (operation.kind == OperationKind::Page) {
    ++result_.page_count;
    result_.link_count += outcome.integer;
  }
}

}  // namespace hivegraph::bench
