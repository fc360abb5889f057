// Checks the history of one register: an edge, as seen from both directions, or a key.
#pragma once

#include <cstdint>
#include <limits>
#include <optional>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "base/types.h"

namespace hivegraph::simulation {

// The value of an absent edge or key, and the initial one. An edge's value is its time.
inline constexpr uint64_t absent_value = 0;
// An unacknowledged write takes effect within this time of its start, or never.
inline constexpr Duration settlement_timeout = 10s;

// Holds for the values in [min_value, max_value] or, if negated, for all others.
struct Condition {
  uint64_t min_value = 0;
  uint64_t max_value = std::numeric_limits<uint64_t>::max();
  bool is_negated = false;

  bool operator==(const Condition&) const = default;
};

constexpr Condition expect_value(uint64_t value, bool is_equal = true) {
  return {value, value, !is_equal};
}
constexpr Condition expect_presence(bool is_present) {
  return expect_value(absent_value, !is_present);
}

// At one instant of its interval, an operation's expectations hold and its changes take effect.
struct Operation {
  std::string_view name;  // A literal.
  Condition condition;
  std::optional<uint64_t> expected_properties;
  std::optional<uint64_t> new_value;
  std::optional<uint64_t> new_properties;
  bool is_optional = false;  // It may also have had no effect.
  Duration start_time{};
  Duration end_time{};
};

class History {
 public:
  void add_operation(const Operation& operation) { operations_.push_back(operation); }

  const std::vector<Operation>& get_operations() const { return operations_; }

  // Adds `operation` with the interval of `outcome`, unless that says that it was not applied.
  template <typename Outcome>
  void record_outcome(const Outcome& outcome, Operation operation) {
    operation.start_time = outcome.start_time;
    operation.end_time = outcome.end_time;
    if (absl::IsUnknown(outcome.result.status())) {
      operation.is_optional = true;
      operation.end_time = outcome.start_time + settlement_timeout;
    } else if (!outcome.result.ok()) {
      return;
    }
    add_operation(operation);
  }

  // The error lists the first operation that no order explains, and those around it.
  absl::Status check_linearizability() const;

 private:
  std::vector<Operation> operations_;
};

}  // namespace hivegraph::simulation
