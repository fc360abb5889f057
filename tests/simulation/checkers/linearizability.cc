#include "simulation/checkers/linearizability.h"

#include <algorithm>
#include <bitset>
#include <string>
#include <tuple>

namespace hivegraph::simulation {
namespace {

constexpr size_t max_concurrent_operation_count = 256;
using SlotSet = std::bitset<max_concurrent_operation_count>;

bool is_write(const Operation& operation) {
  return operation.new_value || operation.new_properties;
}

// Sweeps over time and keeps every state that some order of the operations so far produces.
class Search {
 public:
  void start_operation(const Operation& operation) {
    const size_t slot = find_slot(nullptr);
    if (slot == slots_.size()) slots_.emplace_back();
    slots_[slot] = &operation;
    reads_.set(slot, !is_write(operation));
    optional_writes_.set(slot, is_write(operation) && operation.is_optional);
  }

  // Returns false if no order includes `operation` by now.
  bool finish_operation(const Operation& operation) {
    const size_t slot = find_slot(&operation);
    std::vector<State> survivors;
    for (State state : expand_states(slot)) {
      if (!state.applied[slot] && !operation.is_optional) continue;
      state.applied.reset(slot);
      insert_state(survivors, state);
    }
    slots_[slot] = nullptr;
    states_ = std::move(survivors);
    return !states_.empty();
  }

 private:
  struct State {
    uint64_t value = absent_value;
    uint64_t properties = 0;
    SlotSet applied;  // Among the operations in progress.
  };

  size_t find_slot(const Operation* operation) const {
    return std::ranges::find(slots_, operation) - slots_.begin();
  }

  bool can_apply(const State& state, size_t slot) const {
    const Operation* operation = slots_[slot];
    if (operation == nullptr || state.applied[slot]) return false;
    const auto [min_value, max_value, is_negated] = operation->condition;
    return (min_value <= state.value && state.value <= max_value) != is_negated &&
           operation->expected_properties.value_or(state.properties) == state.properties;
  }

  // A state with more reads and fewer optional writes applied allows every future of the other.
  // Discarding the other keeps the search from growing exponentially with unacknowledged writes.
  bool subsumes_state(const State& state, const State& other) const {
    return state.value == other.value && state.properties == other.properties &&
           (state.applied & ~other.applied & ~reads_).none() &&
           (other.applied & ~state.applied & ~optional_writes_).none();
  }

  bool insert_state(std::vector<State>& states, const State& state) const {
    if (std::ranges::any_of(states, [&](const State& old) { return subsumes_state(old, state); })) {
      return false;
    }
    std::erase_if(states, [&](const State& old) { return subsumes_state(state, old); });
    states.push_back(state);
    return true;
  }

  std::vector<State> expand_states(size_t finished_slot) {
    std::vector<State> states;
    std::vector<State> queue = std::exchange(states_, {});
    for (size_t index = 0; index < queue.size(); ++index) {
      State state = queue[index];
      for (size_t slot = 0; slot < slots_.size(); ++slot) {
        if (reads_[slot] && can_apply(state, slot)) state.applied.set(slot);
      }
      // Writes that can follow the finished operation are tried when a later one finishes.
      if (!insert_state(states, state) || state.applied[finished_slot]) continue;
      for (size_t slot = 0; slot < slots_.size(); ++slot) {
        if (!can_apply(state, slot)) continue;
        queue.push_back({slots_[slot]->new_value.value_or(state.value),
                         slots_[slot]->new_properties.value_or(state.properties),
                         SlotSet(state.applied).set(slot)});
      }
    }
    return states;
  }

  std::vector<const Operation*> slots_;  // The operations in progress; null marks a free slot.
  SlotSet reads_;
  SlotSet optional_writes_;
  std::vector<State> states_ = std::vector<State>(1);
};

std::string format_operation(const Operation& operation) {
  const auto format_field = [](std::string_view name, std::optional<uint64_t> value) {
    return value ? fmt::format(", {} {}", name, *value) : "";
  };
  const Condition& condition = operation.condition;
  return fmt::format("[{:.6f}, {:.6f}] {}{}: value {}in [{}, {}]{}{}{}",
                     operation.start_time / 1.0s, operation.end_time / 1.0s, operation.name,
                     operation.is_optional ? " (optional)" : "", condition.is_negated ? "not " : "",
                     condition.min_value, condition.max_value,
                     format_field("properties", operation.expected_properties),
                     format_field("new value", operation.new_value),
                     format_field("new properties", operation.new_properties));
}

absl::Status describe_violation(std::vector<Operation> operations, const Operation& violation) {
  constexpr size_t listed_count = 8;  // Of reads, and of writes.
  std::ranges::sort(operations, std::greater(), &Operation::start_time);
  std::string context;
  size_t read_count = 0;
  size_t write_count = 0;
  for (const Operation& operation : operations) {
    if (operation.start_time > violation.end_time) continue;
    if (++(is_write(operation) ? write_count : read_count) <= listed_count) {
      context.insert(0, "\n  " + format_operation(operation));
    }
  }
  return absl::InternalError(
      fmt::format("no order explains {}, after:{}", format_operation(violation), context));
}

}  // namespace

absl::Status History::check_linearizability() const {
  std::vector<std::tuple<Duration, bool /*is_end*/, const Operation*>> events;
  for (const Operation& operation : operations_) {
    events.emplace_back(operation.start_time, false, &operation);
    events.emplace_back(operation.end_time, true, &operation);
  }
  std::ranges::sort(events);
  Search search;
  for (const auto& [time, is_end, operation] : events) {
    if (!is_end) {
      search.start_operation(*operation);
    } else if (!search.finish_operation(*operation)) {
      return describe_violation(operations_, *operation);
    }
  }
  return absl::OkStatus();
}

}  // namespace hivegraph::simulation
