// Decides which connections have commands refused instead of delayed. See
// journal/admission-control.md and journal/admission-by-destination.md.
#pragma once

#include <algorithm>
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

enum class SheddingState : uint8_t {
  Off,
  // The symptom has ended, perhaps only through refusals. They continue where they have begun.
  Continuing,
  Lagging,  // Refusals can begin for any congested destination.
};

// What the LoadShedders of one reactor share. Not thread-safe.
class ReactorShedder {
 public:
  // Refusals end the symptoms of an overload, so only their absence for this long shows its end.
  static constexpr Duration quiet_duration = 1s;
  static constexpr Duration min_pooled_latency = 250ms;
  static constexpr int min_pooled_connection_count = 128;

  // Where requests are usually fast, a growing delay is clear sooner, and an earlier refusal leaves
  // a shorter queue. The limit is about a third of the timeout; the rest is for refusals to act.
  void set_usual_request_age(Duration age) {
    lagging_latency_ =
        std::clamp(lagging_latency_to_age_ratio * age, min_lagging_latency, max_lagging_latency);
  }
  Duration get_lagging_latency() const { return lagging_latency_; }

  void record_refusal(MonotonicTime now) { refusal_time_ = now; }
  // Returns the state that follows a symptom at `symptom_time`, unless it has been Off since.
  SheddingState get_state_after(MonotonicTime symptom_time, MonotonicTime now) const {
    if (now < symptom_time + quiet_duration) return SheddingState::Lagging;
    return now < refusal_time_ + quiet_duration ? SheddingState::Continuing : SheddingState::Off;
  }

  // A connection without a long pipeline has received its last reply after `latency`.
  void record_pooled_reply(MonotonicTime now, Duration latency);
  // Lagging once `min_pooled_connection_count` such connections have waited at a time, each for
  // `min_pooled_latency`, for a second. Their queue is then in the client, where it is invisible.
  SheddingState get_pool_state() const { return pool_state_; }

 private:
  static constexpr int lagging_latency_to_age_ratio = 100;
  static constexpr Duration min_lagging_latency = 300ms;
  static constexpr Duration max_lagging_latency = 1500ms;

  Duration lagging_latency_ = max_lagging_latency;
  MonotonicTime refusal_time_;
  MonotonicTime exhaustion_time_;
  MonotonicTime period_start_time_;
  Duration period_latency_sum_{};
  int slow_period_count_ = 0;
  SheddingState pool_state_ = SheddingState::Off;
};

// Waiting suits a finite pipeline, a bulk load, a client that limits its outstanding commands, and
// a failover. But under sustained overload it moves an ever longer queue into the clients. So
// commands are refused only once several connections of the node, none of them a bulk load, are in
// one of these states although they make progress:
//
// - Lagging: the unanswered input keeps growing, and the replies have become as late as
//   the lagging latency. Commands for congested destinations are refused. Stalls do not cause
//   this, however frequent or long, if the connection catches up after each.
// - Backlogged: the window has stayed full too, so no single destination is the cause. A command
//   that has waited for it is refused, which costs far less than finding its destination. A shorter
//   wait is not, so the state ends as soon as the cluster can carry the load.
class LoadShedder {
 public:
  static constexpr size_t min_connection_count = 4;
  static constexpr Duration min_backlog_duration = 1s;
  static constexpr Duration min_refused_wait = 200ms;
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

  // A command found the window full. Returns whether to refuse it. For `backpressure_duration`, see
  // ArrivalTracker.
  bool record_full_window(MonotonicTime now, Duration backpressure_duration = {});

  // A request starts while no other awaits its reply.
  void record_first_request(MonotonicTime now) { progress_time_ = round_start_time_ = now; }
  // Returns true if they show that the connection is falling behind, which precedes lagging.
  bool record_replies(MonotonicTime now, const Replies& replies);

  // All input has been consumed, or the connection is waiting for its client.
  void record_no_backlog(MonotonicTime now);

  bool is_backlogged() const { return is_backlogged_; }
  bool is_lagging() const { return lag_state_ != SheddingState::Off; }
  // Whether the client sends at a pace of its own, which is higher than that of the replies.
  bool is_input_growing() const { return growth_step_count_ >= min_joining_step_count; }
  // Whether a command for a congested destination is refused.
  SheddingState get_state() const {
    using enum SheddingState;
    if (is_bulk_load()) return Off;
    if (is_lagging()) return counts_.lagging_count >= min_connection_count ? lag_state_ : Off;
    return is_pooled_ ? reactor_shedder_.get_pool_state() : Off;
  }

 private:
  // Enough to be lagging beside other lagging connections, which would otherwise get all refusals.
  static constexpr uint8_t min_joining_step_count = 3;

  bool is_bulk_load() const { return consecutive_write_count_ >= bulk_write_count; }
  void record_round_progress(MonotonicTime now, const Replies& replies);
  // Returns whether it has made a growth step.
  bool record_growth(MonotonicTime now, const Replies& replies);
  void start_lagging(MonotonicTime now);
  void update_lag_state(MonotonicTime now);
  void set_lag_state(SheddingState state);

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
  // A growth step is a new maximum of the unanswered commands, since they last fell by half.
  uint32_t growth_command_count_ = 0;
  Duration growth_latency_{};  // At the last step.
  MonotonicTime growth_time_;
  MonotonicTime lag_time_;
  uint8_t growth_step_count_ = 0;
  uint8_t consecutive_slow_round_count_ = 0;
  SheddingState lag_state_ = SheddingState::Off;
  bool is_backlogged_ = false;
  bool is_pooled_ = true;
  bool has_recorded_command_ = false;
};

}  // namespace hivegraph::server
