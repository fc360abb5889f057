// Decides which connections have commands refused instead of delayed. See
// journal/admission-control.md and journal/admission-by-destination.md.
#pragma once

#include <atomic>
#include <cstdint>
#include <utility>

#include "base/types.h"

namespace hivegraph::server {

// The connections of a node that are in each state of LoadShedder. Thread-safe.
struct SheddingCounts {
  std::atomic<size_t> lagging_count = 0;
  std::atomic<size_t> backlogged_count = 0;
};

// What the LoadShedders of one reactor share. Not thread-safe.
class ReactorShedder {
 public:
  // Refusals end the symptoms of an overload, so only their absence for this long shows its end.
  static constexpr Duration quiet_duration = 1s;
  static constexpr Duration min_pooled_latency = 250ms;
  static constexpr int min_pooled_connection_count = 128;

  void record_refusal(MonotonicTime now) { refusal_time_ = now; }
  // Whether the symptom that was last seen at `symptom_time` still permits refusals.
  bool is_overload_current(MonotonicTime symptom_time, MonotonicTime now) const {
    return now < std::max(symptom_time, refusal_time_) + quiet_duration;
  }

  // A connection without a long pipeline has received its last reply after `latency`.
  void record_pooled_reply(MonotonicTime now, Duration latency);
  // True once `min_pooled_connection_count` such connections have waited at a time, each for
  // `min_pooled_latency`, for a second. Their queue is then in the client, where it is invisible.
  bool is_pool_exhausted() const { return is_pool_exhausted_; }

 private:
  MonotonicTime refusal_time_;
  MonotonicTime exhaustion_time_;
  MonotonicTime period_start_time_;
  Duration period_latency_sum_{};
  int slow_period_count_ = 0;
  bool is_pool_exhausted_ = false;
};

// Waiting suits a finite pipeline, a bulk load, a client that limits its outstanding commands, and
// a failover. But under sustained overload it moves an ever longer queue into the clients. So
// commands are refused only once several connections of the node, none of them a bulk load, are in
// one of these states although they make progress:
//
// - Lagging: the unanswered input keeps growing. Commands for congested destinations are refused.
// - Backlogged: the window has stayed full, so no single destination is the cause. Any command
//   beyond the window is refused too, which costs far less than finding its destination.
class LoadShedder {
 public:
  static constexpr size_t min_connection_count = 4;
  static constexpr Duration min_backlog_duration = 1s;
  // A connection that sends this many writes in a row, or only writes, is a bulk load.
  static constexpr uint64_t bulk_write_count = 256;

  // The oldest requests of a connection have completed.
  struct Replies {
    size_t count = 0;
    Duration latency{};        // Of the first of them, since the node read it.
    size_t pending_count = 0;  // The started requests that remain.
    size_t unparsed_size_bytes = 0;
  };

  LoadShedder(SheddingCounts& counts, ReactorShedder& reactor_shedder)
      : counts_(counts), reactor_shedder_(reactor_shedder) {}
  LoadShedder(const LoadShedder&) = delete;
  ~LoadShedder();

  // Call it for data commands only.
  void record_command(bool is_write) {
    if (!std::exchange(has_recorded_command_, true)) consecutive_write_count_ = bulk_write_count;
    consecutive_write_count_ = is_write ? consecutive_write_count_ + 1 : 0;
  }

  // A command found the window full. Returns whether to refuse it.
  bool record_full_window(MonotonicTime now);

  // A request starts while no other awaits its reply.
  void record_first_request(MonotonicTime now) { progress_time_ = round_start_time_ = now; }
  void record_replies(MonotonicTime now, const Replies& replies);

  // All input has been consumed, or the connection is waiting for its client.
  void record_no_backlog(MonotonicTime now);

  bool is_backlogged() const { return is_backlogged_; }
  // Whether the client sends at a pace of its own, which is higher than that of the replies.
  bool is_input_growing() const { return growth_step_count_ >= min_joining_step_count; }
  // Whether a command for a congested destination is refused.
  bool sheds_by_destination() const {
    return (is_lagging_ ? counts_.lagging_count >= min_connection_count
                        : is_pooled_ && reactor_shedder_.is_pool_exhausted()) &&
           !is_bulk_load();
  }

 private:
  // Enough to be lagging beside other lagging connections, which would otherwise get all refusals.
  static constexpr uint8_t min_joining_step_count = 3;

  bool is_bulk_load() const { return consecutive_write_count_ >= bulk_write_count; }
  void record_round_progress(MonotonicTime now, const Replies& replies);
  void record_growth(MonotonicTime now, const Replies& replies);
  void start_lagging(MonotonicTime now);
  void check_lag_ended(MonotonicTime now);

  SheddingCounts& counts_;
  ReactorShedder& reactor_shedder_;
  MonotonicTime full_window_time_;
  MonotonicTime progress_time_;
  MonotonicTime catch_up_deadline_;  // Until then a backlog is attributed to an outage.
  Duration backlog_duration_{};
  uint64_t consecutive_write_count_ = 0;
  // A round ends when the requests that were pending at its start have their replies.
  MonotonicTime round_start_time_;
  uint32_t round_pending_count_ = 0;
  // A growth step is a new maximum of the unanswered commands since the last prompt reply.
  uint32_t growth_command_count_ = 0;
  MonotonicTime growth_time_;
  MonotonicTime lag_time_;
  uint8_t growth_step_count_ = 0;
  uint8_t consecutive_slow_round_count_ = 0;
  bool is_lagging_ = false;
  bool is_backlogged_ = false;
  bool is_pooled_ = true;
  bool has_recorded_command_ = false;
};

}  // namespace hivegraph::server
