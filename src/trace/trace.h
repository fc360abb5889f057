// The stages of one request. See journal/request-tracing.md.
#pragma once

#include <array>
#include <bit>
#include <memory>
#include <string_view>
#include <utility>

#include "base/bytes.h"
#include "base/types.h"
#include "runtime/reactor_meter.h"

namespace hivegraph::trace {

// The values index `stage_names`. docs/monitoring.md defines each stage.
enum class Stage : uint8_t {
  Socket,
  Admission,
  Ordering,
  Routing,
  Hop,
  SecondHop,
  Queue,
  Confirmation,
  Conflict,
  Log,
  Replication,
  Load,
  Apply,
  Stall,
  EarlierReplies,
  Send,
};

inline constexpr auto stage_names = std::to_array<std::string_view>(
    {"socket", "admission", "ordering", "routing", "hop", "second_hop", "queue", "confirmation",
     "conflict", "log", "replication", "load", "apply", "stall", "earlier_replies", "send"});
inline constexpr size_t stage_count = stage_names.size();

constexpr std::string_view get_stage_name(Stage stage) {
  return stage_names[static_cast<size_t>(stage)];
}

// An instant in whole microseconds, modulo 2^32. Consecutive intervals between such instants add up
// without a rounding error.
class Timestamp {
 public:
  Timestamp() = default;
  template <typename Clock>
  explicit Timestamp(std::chrono::time_point<Clock, Duration> time)
      : value_us_(static_cast<uint32_t>(time.time_since_epoch() / 1us)) {}

  // Zero if `earlier` is later. Valid for intervals of up to 35 minutes.
  uint32_t get_us_since(Timestamp earlier) const {
    return std::max(static_cast<int32_t>(value_us_ - earlier.value_us_), 0);
  }
  void add_us(uint32_t duration_us) { value_us_ += duration_us; }

 private:
  uint32_t value_us_ = 0;
};

// A contiguous part of a request's time, and its cause.
struct Wait {
  NodeId node{};  // Zero for the node that holds the trace.
  uint32_t duration_us = 0;
  Stage stage{};
};

// Divides the interval from a start time to an end time among the stages, and keeps the longest
// wait. The durations of the stages always sum to that interval. Only durations cross the network:
// the receiver of a trace nests it in an interval of its own clock.
class Trace {
 public:
  using Durations = std::array<uint32_t, stage_count>;

  Trace() = default;
  explicit Trace(MonotonicTime start_time) : end_time_(start_time) {}

  // Like an assignment of a new trace, whose copy would wait for the stores that built it.
  void restart(MonotonicTime start_time) { std::construct_at(this, start_time); }

  Timestamp get_end_time() const { return end_time_; }
  uint32_t get_total_us() const { return total_us_; }
  const Durations& get_durations_us() const { return durations_us_; }
  // For a wait behind another request, its stage and node are those that delayed that request.
  const Wait& get_longest_wait() const { return longest_wait_; }

  // Extends the trace to `now` with a wait for `node`. If this reactor has stalled for most of that
  // wait, that part counts as its own Stall instead.
  void end_stage(Stage stage, MonotonicTime now, NodeId node = {}) {
    const uint32_t duration_us = Timestamp(now).get_us_since(end_time_);
    add_remainder({node, duration_us, stage}, duration_us, now);
  }
  // Extends the trace to `end_time` with a wait behind a request whose longest wait was `cause`.
  void end_dependent_stage(Stage stage, Timestamp end_time, const Wait& cause) {
    extend(stage, {cause.node, end_time.get_us_since(end_time_), cause.stage});
  }
  // Extends the trace by the duration of `wait`.
  void add_wait(const Wait& wait) { extend(wait.stage, wait); }

  // Extends the trace to `now` with the stages of `inner`, which are scaled down if they do not
  // fit. The remaining time is a wait of `stage` for `node`.
  void append_trace(const Trace& inner, MonotonicTime now, Stage stage, NodeId node);
  // Extends the trace to `now` with the response whose callback is running, if any. The remaining
  // time counts as Routing. The response's Hop becomes `hop_stage`.
  void append_response(MonotonicTime now, Stage hop_stage = Stage::Hop);

  // The encoding holds the stages that are not zero, the longest wait, and a final wait in the
  // Queue, which is all that most reads have.
  size_t get_encoded_size_bytes() const {
    constexpr size_t min_size_bytes = sizeof(uint32_t) + sizeof(stage_mask_);
    if (stage_mask_ == 0) return min_size_bytes;
    return min_size_bytes + ((std::popcount(stage_mask_) + 1) * sizeof(uint32_t)) + 1 +
           (longest_wait_.node == NodeId{} ? 0 : sizeof(NodeId));
  }
  // Returns the address that follows the encoding.
  char* encode(char* output, uint32_t queue_us = 0) const {
    output = store_value(store_value(output, queue_us), stage_mask_);
    return stage_mask_ == 0 ? output : encode_stages(output);
  }
  // Extends an empty trace with an encoded one that `sender` has held.
  void decode(ByteReader& input, NodeId sender) {
    const auto queue_us = input.read_value<uint32_t>();
    if (const auto mask = input.read_value<uint16_t>()) decode_stages(input, mask, sender);
    add_wait({sender, queue_us, Stage::Queue});
  }
  // Like append_trace() with an encoded trace, whose sender is the node of the remaining Hop.
  void append_reply(ByteReader& input, MonotonicTime now, NodeId sender);
  // Call it before the trace passes through a node other than its receiver.
  void set_local_node(NodeId node) {
    if (longest_wait_.node == NodeId{}) longest_wait_.node = node;
  }

 private:
  static constexpr uint32_t min_stall_us = ReactorMeter::min_stall_duration / 1us;

  void extend(Stage stage, const Wait& wait) {
    if (wait.duration_us == 0) return;
    add_duration(static_cast<size_t>(stage), wait.duration_us);
    if (wait.duration_us > longest_wait_.duration_us) longest_wait_ = wait;
  }
  void add_duration(size_t stage_index, uint32_t duration_us) {
    stage_mask_ |= 1U << stage_index;
    durations_us_[stage_index] += duration_us;
    total_us_ += duration_us;
    end_time_.add_us(duration_us);
  }
  // `wait` took place at some time in the `window_us` before `now`.
  void add_remainder(const Wait& wait, uint32_t window_us, MonotonicTime now) {
    if (wait.duration_us < min_stall_us) [[likely]]
      return add_wait(wait);
    add_long_wait(wait, window_us, now);
  }
  void add_long_wait(Wait wait, uint32_t window_us, MonotonicTime now);
  char* encode_stages(char* output) const;
  void decode_stages(ByteReader& input, uint16_t stage_mask, NodeId sender);
  Trace scale_to(uint32_t total_us) const;
  void rename_stage(Stage old_stage, Stage new_stage);

  Wait longest_wait_;
  Timestamp end_time_;
  uint32_t total_us_ = 0;
  uint16_t stage_mask_ = 0;  // Has a bit for each stage whose duration can be above zero.
  Durations durations_us_{};
};

// Publishes the trace of a response while its callback runs. The trace thus reaches the client's
// request, or the next request of the same operation, through layers that know nothing of it.
class ResponseScope {
 public:
  explicit ResponseScope(const Trace& trace) : outer_(std::exchange(current_response, &trace)) {}
  ResponseScope(const ResponseScope&) = delete;
  ~ResponseScope() { current_response = outer_; }

  // Null outside of a response's callback.
  static const Trace* find_response() { return current_response; }

 private:
  static inline constinit thread_local const Trace* current_response = nullptr;

  const Trace* const outer_;
};

}  // namespace hivegraph::trace
