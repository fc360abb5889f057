#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <queue>
#include <random>
#include <vector>

#include "base/types.h"

namespace hivegraph::simulation {

// A uniform distribution over [min, max].
struct DelayRange {
  Duration min{};
  Duration max{};
};

// Identifies a scheduled event, and orders events. The default value identifies none.
struct EventId {
  Duration time{};
  uint64_t sequence = 0;
  size_t slot_index = 0;

  auto operator<=>(const EventId&) const = default;
};

// Events that are paused and cancelled together. Only the scheduler changes the fields.
struct EventGroup {
  bool is_paused = false;
  bool is_stopped = false;
  std::vector<EventId> held_events;
};

// Simulated time, its events, and the random generator from which every choice derives.
class Scheduler {
 public:
  explicit Scheduler(uint64_t seed) : random_(seed) {}

  Duration get_elapsed_time() const { return now_; }

  void run_for(Duration duration);
  // Evaluates `is_done` after every event. Returns false if `timeout` elapses first.
  [[nodiscard]] bool run_until(absl::FunctionRef<bool()> is_done, Duration timeout = 60s);

  // Events with equal times run in the order of scheduling.
  EventId schedule_after(Duration delay, Callback<> action, EventGroup* group = nullptr);
  bool is_pending(const EventId& event) const;
  void cancel_event(const EventId& event);

  static void pause_group(EventGroup& group) { group.is_paused = true; }
  void resume_group(EventGroup& group);
  // Destroys the group's pending events, and those scheduled later.
  void stop_group(EventGroup& group);

  uint64_t generate_random() { return random_(); }
  uint64_t draw_below(uint64_t bound) { return random_() % bound; }
  bool draw_boolean(double true_probability);
  Duration draw_delay(const DelayRange& range);

 private:
  struct Slot {
    Callback<> action;
    EventGroup* group = nullptr;
    uint64_t sequence = 0;  // Zero if the slot is free.
  };

  Callback<> release_slot(size_t slot_index);
  // Returns false, with the time at `deadline`, if no event is due by then.
  bool run_next_event(Duration deadline);

  std::mt19937_64 random_;
  Duration now_{};
  uint64_t last_sequence_ = 0;
  std::vector<Slot> slots_;
  std::vector<size_t> free_slot_indexes_;
  std::priority_queue<EventId, std::vector<EventId>, std::greater<>> queue_;
};

}  // namespace hivegraph::simulation
