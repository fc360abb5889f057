#pragma once

#include "rpc/uptime.h"

namespace hivegraph::server {

// Determines the earliest time at which the input of one connection can have arrived, had the node
// always been reading. The timeout of a write starts then, and nothing extends it.
//
// That is normally the last time at which the socket was empty. But while the node does not read,
// input can also queue in a proxy and in the client's kernel, and an empty socket does not show
// that those queues have drained. After such backpressure the time stands still until the node has
// waited for input long enough. No wait is a proof, so once the queued writes have expired, it
// takes a wait that would make a write late on any connection. See journal/late-pipeline-writes.md,
// interrupted-backlogs.md and write-after-read-pipeline.md.
class ArrivalTracker {
 public:
  // What the connection was doing when a read completed.
  enum class Activity : uint8_t {
    Idle,       // It had answered all of its input.
    Receiving,  // It needed more of a command that the previous read did not complete either.
    Partial,    // The previous read completed a command, and ended inside another.
    Busy,       // Its input ended with a whole command.
  };

  struct Read {
    rpc::Uptime end_time;
    rpc::Uptime polled_time;  // See PollMonitor::record_completion().
    size_t size_bytes = 0;
    bool has_drained_socket = false;
    Activity activity = Activity::Busy;
    Duration monotonic_duration{};  // Since its start. Unlike uptime, it has no jumps.
  };

  // No input can have arrived before `earliest_input_time`.
  // The node did not read until `now`.
  ArrivalTracker(rpc::Uptime earliest_input_time, rpc::Uptime now);

  void record_read_start(rpc::Uptime now) { read_start_time_ = now; }
  // Returns the earliest arrival time of the bytes of `read`. It never decreases.
  rpc::Uptime record_read(const Read& read);

  // For how long the node has blocked input that may still be on its way, up to the last read.
  Duration get_backpressure_duration() const;
  // An idle connection that waits this long for input has none on its way.
  Duration get_min_idle_duration() const;
  // Whether queued writes have expired, and more of them may be on their way.
  bool has_backlog_expired() const;
  // Whether the input after an expired backlog is probably new.
  bool has_expired_backlog_ended() const { return has_expired_backlog_ended_; }

 private:
  void finish_burst();
  void record_wait(Duration duration, const Read& read);
  bool record_idle_period(Duration duration, const Read& read);
  bool has_stream_caught_up() const;
  void check_backlog_drained(Duration wait_duration, const Read& read);

  rpc::Uptime empty_time_;  // The socket had no input then.
  rpc::Uptime arrival_time_ = empty_time_;
  rpc::Uptime read_start_time_ = empty_time_;
  rpc::Uptime read_end_time_ = empty_time_;
  // A burst is the input between two times at which the socket was empty.
  size_t burst_size_bytes_ = 0;
  Duration burst_duration_{};
  Duration backpressure_duration_{};  // Zero unless older input may still be on its way.
  Duration catch_up_duration_{};      // The wait for input since then, less any new backpressure.
  Duration total_wait_duration_{};    // The same, whether or not it was between commands.
  // The input since the backpressure began: what came almost without waiting, and what followed.
  size_t backlog_size_bytes_ = 0;
  size_t paced_size_bytes_ = 0;
  int idle_period_count_ = 0;  // Since the backlog expired.
  // After an expired backlog: the sum of the latest idle periods that less than a segment followed.
  Duration small_read_idle_duration_{};
  size_t bytes_since_idle_ = 0;
  bool is_socket_drained_ = true;
  bool has_expired_backlog_ended_ = false;
};

}  // namespace hivegraph::server
