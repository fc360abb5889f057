#pragma once

#include <atomic>
#include <cstdint>
#include <utility>

#include "base/types.h"

namespace hivegraph::server {

// Decides whether a connection whose window is full waits or has its excess commands refused.
//
// Waiting suits a finite pipeline, a bulk load and a failover, but under sustained overload it
// moves an ever longer queue into the clients. So commands are refused only once several
// connections of the node, none of them a bulk load, have a persistent backlog although they make
// progress. See journal/admission-control.md.
class LoadShedder {
 public:
  static constexpr size_t min_backlogged_connection_count = 4;
  static constexpr Duration min_backlog_duration = 1s;
  // A connection that sends this many writes in a row, or only writes, is a bulk load.
  static constexpr uint64_t bulk_write_count = 256;

  // The counter is shared by all connections of the node.
  explicit LoadShedder(std::atomic<size_t>& backlogged_connection_count)
      : backlogged_connection_count_(backlogged_connection_count) {}
  LoadShedder(const LoadShedder&) = delete;
  ~LoadShedder() { set_backlogged(false); }

  // Call it for data commands only.
  void record_command(bool is_write) {
    if (!std::exchange(has_recorded_command_, true)) consecutive_write_count_ = bulk_write_count;
    consecutive_write_count_ = is_write ? consecutive_write_count_ + 1 : 0;
  }

  // A command found the window full. Returns whether to refuse it.
  bool record_full_window(MonotonicTime now);

  // A request starts while no other awaits its reply.
  void record_first_request(MonotonicTime now) { progress_time_ = round_start_time_ = now; }
  // The oldest `reply_count` requests have completed, and `pending_count` remain.
  void record_replies(MonotonicTime now, size_t reply_count, size_t pending_count);

  // All input has been consumed, or the connection is waiting for its client.
  void record_no_backlog(MonotonicTime now);

  bool is_backlogged() const { return is_backlogged_; }

 private:
  void set_backlogged(bool is_backlogged);

  std::atomic<size_t>& backlogged_connection_count_;
  MonotonicTime full_window_time_;
  MonotonicTime progress_time_;
  MonotonicTime catch_up_deadline_;  // Until then a backlog is attributed to an outage.
  Duration backlog_duration_{};
  uint64_t consecutive_write_count_ = 0;
  // A round ends when the requests that were pending at its start have their replies.
  MonotonicTime round_start_time_;
  uint32_t round_pending_count_ = 0;
  uint8_t consecutive_slow_round_count_ = 0;
  bool is_backlogged_ = false;
  bool has_recorded_command_ = false;
};

}  // namespace hivegraph::server
