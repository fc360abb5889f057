// The operations that workloads create and that stores execute.
#pragma once

#include <array>
#include <chrono>
#include <span>
#include <string>
#include <string_view>

#include "bench/model/edge_set.h"

namespace hivegraph::bench {

using Clock = std::chrono::steady_clock;
using Seconds = std::chrono::duration<double>;

inline Clock::duration convert_seconds(double seconds) {
  return std::chrono::duration_cast<Clock::duration>(Seconds(seconds));
}

inline constexpr size_t page_limit = 100;

// Latency is reported for each class.
enum class OperationClass : uint8_t {
  PageOut,
  PageIn,
  HubPage,
  Add,
  Remove,
  HotPage,
  HotAdd,
  HotDegree,
  HotExists,
  Command,
  // An extra read that follows an acknowledged write. It is checked, but counts toward no rate.
  Probe,
};

inline constexpr std::array operation_class_names = {
    "page_out", "page_in",    "hub_page",   "add",     "remove", "hot_page",
    "hot_add",  "hot_degree", "hot_exists", "command", "probe"};

enum class OperationKind : uint8_t { Page, Add, Remove, Raw };

// The fields of an operation that are reset before each reuse.
struct OperationFields {
  OperationKind kind = OperationKind::Page;
  OperationClass operation_class = OperationClass::PageOut;
  bool needs_neighbors = false;  // Otherwise a page's neighbors are only counted.
  bool needs_cursor = false;     // The page's scan will be continued.
  bool needs_times = false;      // The page has WITHTIMES.
  // An Add stores its edge's properties. A Page, which must need times too, has WITHPROPS.
  bool has_properties = false;
  ListId list;       // Of a Page.
  Edge edge;         // Of an Add or a Remove.
  uint64_t tag = 0;  // For the workload's own use.
  Clock::time_point scheduled_time;
  Clock::time_point creation_time;  // Precedes the send.
};

struct Operation : OperationFields {
  std::string cursor;           // Of a Page; empty for a first page.
  client::Command raw_command;  // Of a Raw operation. Only Hivegraph executes these.
};

// Valid only during the call that receives it.
struct Outcome {
  std::string_view error;     // Empty on success.
  int64_t integer = 0;        // A write's 0 or 1, or a page's link count.
  bool is_malformed = false;  // A wrong answer, whatever the operation.
  bool is_last_page = false;
  std::string_view cursor;                       // If `needs_cursor` and not `is_last_page`.
  std::span<const uint64_t> neighbors;           // If `needs_neighbors`.
  std::span<const uint64_t> times_ms;            // If `needs_neighbors` and `needs_times`.
  std::span<const std::string_view> properties;  // If `needs_neighbors` and `has_properties`.
  std::string_view raw_reply;                    // Of a Raw operation.
};

struct Verdict {
  bool is_checked = false;
  std::string violation;  // Empty unless the answer is wrong.
};

// Creates and checks the operations of one driver thread.
class OperationSource {
 public:
  virtual ~OperationSource() = default;

  // Fills the next operation, whose times are set. Returns false if there is none; a closed
  // loop then ends once no operation is outstanding.
  virtual bool create_operation(Operation& operation) = 0;
  // Called once for every operation, failed ones included.
  virtual Verdict complete_operation(const Operation& operation, const Outcome& outcome) = 0;
  // Fills an operation that is sent at once, in addition to the scheduled ones.
  virtual bool create_probe(Operation& /*operation*/) { return false; }
};

}  // namespace hivegraph::bench
