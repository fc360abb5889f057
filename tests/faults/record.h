// One request with its reply, and the history file that holds them.
#pragma once

#include <compare>
#include <cstdint>
#include <deque>
#include <fstream>
#include <mutex>
#include <span>
#include <string>
#include <vector>

#include "base/types.h"

namespace hivegraph::faults {

enum class Action : uint8_t {
  // Writes of a register.
  Add,
  Remove,
  Put,
  PutIfAbsent,
  CompareAndSet,
  // Reads of a register.
  Get,
  // Reads of a list.
  Exists,  // Asks for the list's head.
  Page,
  Degree,
  Cursors,  // Divides a scan into ranges, which are then read in order.
};

enum class Outcome : uint8_t {
  Succeeded,
  Refused,        // UNAVAILABLE, OVERLOADED or FULL.
  Indeterminate,  // INDETERMINATE.
  Disconnected,   // The connection failed or timed out.
  Abandoned,      // The client closed the connection before the reply was due.
  Truncated,      // The client closed the connection in the middle of the request.
  Invalid,        // Any other error, or a reply of the wrong shape.
};

// A link or, in a range of keys, a value and the key's target.
struct Link {
  uint64_t time = 0;
  uint64_t neighbor = 0;

  auto operator<=>(const Link&) const = default;
};

// Results other than 0 and 1.
inline constexpr int32_t unknown_bulk_result = 2;  // EDGE.ADDMANY created only some of its edges.
inline constexpr int32_t range_end_result = 2;     // A page ends a range but not its scan.

// Of an edge write.
enum class WriteCondition : uint8_t {
  None,
  IfAbsent,      // NX.
  IfPresent,     // XX.
  IfTime,        // IFTIME, with the expected value.
  IfGuard,       // IF.
  UnlessGuard,   // UNLESS.
  IfBelowLimit,  // MAXDEGREE, with the limit.
};

struct Record {
  Action action = Action::Get;
  Outcome outcome = Outcome::Succeeded;
  uint8_t node_index = 0;
  // If nonzero, the position in a pipeline that must take effect in order, counted from 1.
  uint8_t pipeline_position = 0;
  uint32_t subject = 0;   // Index of the register or the list.
  Duration start_time{};  // CLOCK_MONOTONIC.
  Duration end_time{};

  uint64_t value = 0;       // Written, or returned by Get. 0 means absent.
  uint32_t properties = 0;  // Likewise. 0 means none.
  uint64_t expected_value = 0;
  uint32_t scan_id = 0;  // Shared by the pages of one scan. 0 for a first page that stands alone.
  uint16_t limit = 0;
  uint16_t timeout_ms = 0;  // If nonzero, an edge write has a DEADLINE this long after its start.

  WriteCondition condition = WriteCondition::None;
  uint32_t guard = 0;        // Index of a register.
  bool is_rejected = false;  // Such a request has succeeded, with result 0.

  int32_t result = 0;  // A write's 0 or 1, a degree, a bit mask for Exists, or 1 for a last page.
  std::vector<Link> links;
  std::string error;

  bool is_write() const { return action < Action::Get; }
  bool is_list_read() const { return action > Action::Get; }
  bool has_guard() const {
    return condition == WriteCondition::IfGuard || condition == WriteCondition::UnlessGuard;
  }
  bool has_succeeded() const { return outcome == Outcome::Succeeded; }
  bool has_unknown_outcome() const {
    return outcome >= Outcome::Indeterminate && outcome <= Outcome::Abandoned;
  }
};

using Records = std::deque<Record>;

Duration get_monotonic_time();
std::string_view get_action_name(Action action);
std::string describe_record(const Record& record);

// Thread-safe. Throws on I/O errors.
class HistoryWriter {
 public:
  explicit HistoryWriter(const std::string& path);

  void append_records(std::span<const Record> records);

 private:
  std::mutex mutex_;
  std::ofstream file_;
};

// Throws if the file is missing or malformed.
Records read_history(const std::string& path);

}  // namespace hivegraph::faults
