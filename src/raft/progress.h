#pragma once

#include <optional>

#include "raft/log.h"
#include "raft/message.h"
#include "raft/timing.h"

namespace hivegraph::raft {

// An Append exceeds this size only if it has a single entry.
inline constexpr size_t max_append_size_bytes = 128 * kibibyte;
// No further entries are sent to a follower that has not acknowledged this much.
inline constexpr size_t max_in_flight_bytes = 512 * kibibyte;
// A follower that catches up would receive that much at once for every shard, and stall its node's
// clients. Unless the quorum needs it, it receives this multiple of what the log grows by, or a
// small window for each round trip if that is more. See journal/failover.md.
inline constexpr size_t catch_up_rate_factor = 3;
inline constexpr size_t min_catch_up_window_bytes = 8 * kibibyte;

// The leader's replication to one follower: log matching, flow control and retransmission.
//
// Responses echo a generation, which rises whenever the leader starts probing again. A rejection of
// the current generation is therefore never stale, even if it is below the match index.
class Progress {
 public:
  // Assumes that the follower holds all of `log`, which must outlive this object.
  Progress(const Log& log, bool is_down);

  Index get_match_index() const { return match_index_; }
  // The match index as far as it counts toward a quorum.
  Index get_counted_index() const { return is_quarantined_ ? 0 : match_index_; }
  bool is_down() const { return is_down_; }
  bool is_replicating() const { return state_ == State::Replicate && !is_down_; }
  bool needs_commit_index(Index commit_index) const {
    return is_replicating() && sent_commit_index_ < commit_index;
  }
  bool has_nothing_to_send() const {
    return is_down_ ||
           (state_ == State::Replicate && !is_append_due_ && sent_index_ == log_->get_last_index());
  }
  // Whether committed entries remain to be sent.
  bool is_catching_up(Index commit_index) const {
    return !is_replicating() || sent_index_ < commit_index;
  }
  // Follows the recent delay of acknowledgments, so that overload causes no retransmissions.
  Duration get_retransmission_timeout() const {
    return std::clamp(3 * response_delay_, min_retransmission_timeout, max_retransmission_timeout);
  }
  // Valid once take_append() has returned nullopt.
  MonotonicTime get_deadline() const { return deadline_; }

  // Call it before each series of take_append() calls.
  void update_window(bool is_paced);
  // If an Append is due, returns its entries, and stores all else but its header in `append`.
  std::optional<EntryRange> take_append(Index commit_index, MonotonicTime now, Message& append);
  // Makes an Append due even if it has no entries.
  void request_append() { is_append_due_ = true; }

  void on_accepted(const Message& response, MonotonicTime now);
  // Returns true if the follower needs a snapshot.
  bool on_rejected(const Message& response, bool is_voter, MonotonicTime now);
  void on_snapshot_finished(std::optional<Index> index, MonotonicTime now);
  void on_deadline(MonotonicTime now);
  void set_down(bool is_down);
  // The follower may have restarted and lost its commit index and unsynced entries.
  void resynchronize();
  // Discards the acknowledgments received so far and those in transit.
  void discard_acknowledgments();

 private:
  enum class State : uint8_t {
    Probe,      // One empty Append at a time searches for the matching position.
    Replicate,  // Entries are pipelined.
    Snapshot,   // Waiting for on_snapshot_finished().
  };

  void start_probe(Index previous_index);
  void delay_probe(MonotonicTime deadline);
  Index find_batch_end() const;
  void update_deadline(Index commit_index, MonotonicTime now);

  const Log* log_;
  State state_ = State::Replicate;
  bool is_down_;
  bool is_quarantined_ = false;
  bool is_append_due_ = false;
  uint64_t generation_ = 1;
  Index match_index_ = 0;
  Index sent_index_;
  uint64_t acknowledged_offset_;
  uint64_t log_end_offset_;  // At the last update_window().
  uint64_t window_end_offset_ = 0;
  Index sent_commit_index_ = 0;
  Index acknowledged_commit_index_ = 0;
  Duration response_delay_{};  // A decaying maximum.
  MonotonicTime deadline_ = no_deadline;
  std::optional<MonotonicTime> stalled_since_;
  std::optional<MonotonicTime> uninitialized_since_;
};

}  // namespace hivegraph::raft
