#include "simulated_runtime/scheduler.h"

#include <algorithm>
#include <utility>

namespace hivegraph::simulation {

void Scheduler::run_for(Duration duration) {
  const Duration deadline = now_ + duration;
  while (run_next_event(deadline)) {
  }
}

bool Scheduler::run_until(absl::FunctionRef<bool()> is_done, Duration timeout) {
  const Duration deadline = now_ + timeout;
  while (!is_done()) {
    if (!run_next_event(deadline)) return is_done();
  }
  return true;
}

EventId Scheduler::schedule_after(Duration delay, Callback<> action, EventGroup* group) {
  if (group != nullptr && group->is_stopped) return {};
  if (free_slot_indexes_.empty()) {
    free_slot_indexes_.push_back(slots_.size());
    slots_.emplace_back();
  }
  const EventId event{now_ + std::max(delay, 0ns), ++last_sequence_, free_slot_indexes_.back()};
  free_slot_indexes_.pop_back();
  slots_[event.slot_index] = {std::move(action), group, event.sequence};
  queue_.push(event);
  return event;
}

bool Scheduler::is_pending(const EventId& event) const {
  return event.sequence != 0 && slots_[event.slot_index].sequence == event.sequence;
}

void Scheduler::cancel_event(const EventId& event) {
  if (is_pending(event)) release_slot(event.slot_index);
}

void Scheduler::resume_group(EventGroup& group) {
  group.is_paused = false;
  for (const EventId& event : std::exchange(group.held_events, {})) queue_.push(event);
}

void Scheduler::stop_group(EventGroup& group) {
  group.is_stopped = true;
  for (size_t index = 0; index < slots_.size(); ++index) {
    if (slots_[index].group == &group) release_slot(index);
  }
}

bool Scheduler::draw_boolean(double true_probability) {
  return std::bernoulli_distribution(true_probability)(random_);
}

Duration Scheduler::draw_delay(const DelayRange& range) {
  return range.min + Duration(draw_below((range.max - range.min).count() + 1));
}

Callback<> Scheduler::release_slot(size_t slot_index) {
  free_slot_indexes_.push_back(slot_index);
  return std::exchange(slots_[slot_index], {}).action;
}

bool Scheduler::run_next_event(Duration deadline) {
  while (!queue_.empty() && queue_.top().time <= deadline) {
    const EventId event = queue_.top();
    queue_.pop();
    if (!is_pending(event)) continue;
    if (EventGroup* group = slots_[event.slot_index].group; group != nullptr && group->is_paused) {
      group->held_events.push_back(event);
      continue;
    }
    now_ = std::max(now_, event.time);
    release_slot(event.slot_index)();
    return true;
  }
  now_ = std::max(now_, deadline);
  return false;
}

}  // namespace hivegraph::simulation
