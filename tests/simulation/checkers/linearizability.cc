#include "simulation/checkers/linearizability.h"

#include <boost/dynamic_bitset.hpp>

#include <algorithm>
#include <ranges>
#include <set>
#include <string>
#include <tuple>

namespace hivegraph::simulation {
namespace {

constexpr size_t max_state_count = 20000;  // For each step.
using SlotSet = boost::dynamic_bitset<>;

bool is_write(const Operation& operation) {
  return operation.new_value || operation.new_properties;
}

struct State {
  uint64_t value = absent_value;
  uint64_t properties = 0;
  SlotSet applied;  // Among the operations in progress.
};

// The operations that are in progress when one of them ends.
struct Step {
  size_t ending_slot = 0;
  std::vector<const Operation*> slots;  // Null marks a free slot.
  SlotSet reads;
  SlotSet optional_writes;

  bool can_apply(const State& state, size_t slot) const {
    const Operation* operation = slots[slot];
    if (operation == nullptr || state.applied[slot]) return false;
    const auto [min_value, max_value, is_negated] = operation->condition;
    return (min_value <= state.value && state.value <= max_value) != is_negated &&
           operation->expected_properties.value_or(state.properties) == state.properties;
  }

  // A state with more reads and fewer optional writes applied allows every future of the other.
  bool subsumes_state(const State& state, const State& other) const {
    return state.value == other.value && state.properties == other.properties &&
           (state.applied - other.applied).is_subset_of(reads) &&
           (other.applied - state.applied).is_subset_of(optional_writes);
  }
};

std::vector<Step> list_steps(const std::vector<Operation>& operations) {
  std::vector<std::tuple<Duration, bool /*is_end*/, const Operation*>> events;
  for (const Operation& operation : operations) {
    events.emplace_back(operation.start_time, false, &operation);
    events.emplace_back(operation.end_time, true, &operation);
  }
  std::ranges::sort(events);
  std::vector<Step> steps;
  Step step;
  for (const auto& [time, is_end, operation] : events) {
    const size_t slot =
        std::ranges::find(step.slots, is_end ? operation : nullptr) - step.slots.begin();
    if (is_end) steps.emplace_back(step).ending_slot = slot;
    if (slot == step.slots.size()) {
      step.slots.emplace_back();
      step.reads.push_back(false);
      step.optional_writes.push_back(false);
    }
    step.slots[slot] = is_end ? nullptr : operation;
    step.reads.set(slot, !is_write(*operation));
    step.optional_writes.set(slot, is_write(*operation) && operation->is_optional);
  }
  return steps;
}

// Properties that no read returned are interchangeable, and an optional update to them is useless.
std::vector<Operation> merge_unread_properties(std::vector<Operation> operations) {
  constexpr uint64_t unread_properties = std::numeric_limits<uint64_t>::max();
  std::set<std::optional<uint64_t>> read_properties = {std::nullopt};
  for (const Operation& operation : operations)
    read_properties.insert(operation.expected_properties);
  for (Operation& operation : operations) {
    if (!read_properties.contains(operation.new_properties))
      operation.new_properties = unread_properties;
  }
  std::erase_if(operations, [&](const Operation& operation) {
    return operation.is_optional && !operation.new_value &&
           operation.new_properties.value_or(unread_properties) == unread_properties;
  });
  return operations;
}

// Returns the slots of the writes that can come next, the most probable first. Of writes with equal
// effects, it is enough to try the one that ends first.
std::vector<size_t> list_next_writes(const Step& step, const State& state) {
  std::vector<size_t> slots;
  for (size_t slot = 0; slot < step.slots.size(); ++slot) {
    if (step.can_apply(state, slot)) slots.push_back(slot);
  }
  std::ranges::sort(slots, {}, [&](size_t slot) {
    return std::pair(step.slots[slot]->is_optional, step.slots[slot]->end_time);
  });
  const auto get_effect = [&](size_t slot) {
    const Operation& write = *step.slots[slot];
    return std::tie(write.condition, write.new_value, write.new_properties, write.is_optional);
  };
  std::vector<size_t> distinct_slots;
  for (const size_t slot : slots) {
    if (std::ranges::count(distinct_slots, get_effect(slot), get_effect) == 0)
      distinct_slots.push_back(slot);
  }
  return distinct_slots;
}

struct SearchResult {
  size_t passed_step_count = 0;
  bool is_conclusive = false;
};

// A depth-first search for an order of the operations. It applies a read as early and a write as
// late as possible.
SearchResult search_order(const std::vector<Step>& steps) {
  std::vector<std::vector<State>> visited_states(steps.size());
  std::vector<std::pair<size_t, State>> stack(1);
  size_t passed_count = 0;
  while (!stack.empty() && passed_count < steps.size()) {
    auto [index, state] = std::move(stack.back());
    stack.pop_back();
    const Step& step = steps[index];
    state.applied.resize(step.slots.size());
    for (size_t slot = 0; slot < step.slots.size(); ++slot) {
      if (step.reads[slot] && step.can_apply(state, slot)) state.applied.set(slot);
    }
    const auto is_better = [&](const State& other) { return step.subsumes_state(other, state); };
    if (std::ranges::any_of(visited_states[index], is_better)) continue;
    visited_states[index].push_back(state);
    if (visited_states[index].size() > max_state_count) return {passed_count, false};

    if (!state.applied[step.ending_slot]) {
      for (const size_t slot : list_next_writes(step, state) | std::views::reverse) {
        const Operation& write = *step.slots[slot];
        stack.emplace_back(index, State{write.new_value.value_or(state.value),
                                        write.new_properties.value_or(state.properties),
                                        SlotSet(state.applied).set(slot)});
      }
      if (!step.optional_writes[step.ending_slot]) continue;
    }
    state.applied.reset(step.ending_slot);
    stack.emplace_back(index + 1, std::move(state));
    passed_count = std::max(passed_count, index + 1);
  }
  return {passed_count, true};
}

// An order that omits optional writes is also an order of the whole history, and the search for it
// is smaller. This omits those whose value no read returned, and restores one after each failure.
bool has_order_with_fewer_writes(std::vector<Operation> operations) {
  std::set<uint64_t> read_values;
  for (const Operation& operation : operations) {
    if (!operation.condition.is_negated) read_values.insert(operation.condition.min_value);
  }
  const auto unread = std::ranges::partition(operations, [&](const Operation& operation) {
    return !operation.is_optional || !operation.new_value ||
           read_values.contains(*operation.new_value);
  });
  std::vector<Operation> omitted(unread.begin(), unread.end());
  operations.erase(unread.begin(), unread.end());
  std::ranges::sort(omitted, std::greater(), &Operation::start_time);
  while (true) {
    const std::vector<Step> steps = list_steps(operations);
    const auto [index, is_conclusive] = search_order(steps);
    if (index == steps.size()) return true;
    const Duration failure_time = steps[index].slots[steps[index].ending_slot]->end_time;
    const auto next =
        std::ranges::lower_bound(omitted, failure_time, std::greater(), &Operation::start_time);
    if (!is_conclusive || next == omitted.end()) return false;
    operations.push_back(*next);
    omitted.erase(next);
  }
}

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

std::string describe_violation(std::vector<Operation> operations, const Operation& violation) {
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
  return fmt::format("no order explains {}, after:{}", format_operation(violation), context);
}

}  // namespace

absl::Status History::check_linearizability() const {
  const std::vector<Operation> operations = merge_unread_properties(operations_);
  const std::vector<Step> steps = list_steps(operations);
  const auto [index, is_conclusive] = search_order(steps);
  if (index == steps.size()) return absl::OkStatus();
  if (!is_conclusive && has_order_with_fewer_writes(operations)) return absl::OkStatus();
  return absl::InternalError(
      (is_conclusive ? "" : "within the search limit, ") +
      describe_violation(operations_, *steps[index].slots[steps[index].ending_slot]));
}

}  // namespace hivegraph::simulation
