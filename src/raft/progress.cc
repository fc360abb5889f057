#include "raft/progress.h"

#include <algorithm>

namespace hivegraph::raft {

Progress::Progress(const Log& log, bool is_down)
    : log_(&log),
      is_down_(is_down),
      sent_index_(log.get_last_index()),
      acknowledged_offset_(log.get_end_offset(sent_index_)),
      log_end_offset_(acknowledged_offset_) {}

void Progress::update_window(bool is_paced) {
  const uint64_t end_offset = log_->get_end_offset(log_->get_last_index());
  const uint64_t growth_bytes = end_offset - std::exchange(log_end_offset_, end_offset);
  const uint64_t max_end_offset = acknowledged_offset_ + max_in_flight_bytes;
  if (!is_replicating()) {
    window_end_offset_ = 0;
  } else if (is_paced) {
    // A window that grows with the lag bounds the number of round trips.
    const uint64_t min_window_bytes =
        min_catch_up_window_bytes + ((end_offset - acknowledged_offset_) / 1024);
    window_end_offset_ =
        std::min(std::max(window_end_offset_ + (catch_up_rate_factor * growth_bytes),
                          acknowledged_offset_ + min_window_bytes),
                 max_end_offset);
  } else {
    window_end_offset_ = max_end_offset;
  }
}

std::optional<EntryRange> Progress::take_append(Index commit_index, MonotonicTime now,
                                                Message& append) {
  if (is_down_ || state_ == State::Snapshot) {
    deadline_ = no_deadline;
    return std::nullopt;
  }
  // Only a rejection leads to a snapshot, so none is produced for an unresponsive follower.
  if (const Index base_index = log_->get_base().index; sent_index_ < base_index) {
    if (state_ == State::Replicate) start_probe(base_index);
    sent_index_ = base_index;
  }
  const Index batch_end = find_batch_end();
  if (batch_end == sent_index_ && !is_append_due_) {
    update_deadline(commit_index, now);
    return std::nullopt;
  }
  is_append_due_ = false;
  sent_commit_index_ = commit_index;
  const Index previous_index = std::exchange(sent_index_, batch_end);
  append.kind = MessageKind::Append;
  append.position = log_->get_position(previous_index);
  append.commit_index = commit_index;
  append.sequence = generation_;
  return EntryRange(*log_, previous_index + 1, batch_end);
}

Index Progress::find_batch_end() const {
  const Index last_index = log_->get_last_index();
  if (state_ != State::Replicate || sent_index_ == last_index) return sent_index_;
  const uint64_t start_offset = log_->get_end_offset(sent_index_);
  if (start_offset >= window_end_offset_) return sent_index_;
  const uint64_t max_end_offset =
      std::min(start_offset + max_append_size_bytes, window_end_offset_);
  Index batch_end = sent_index_ + 1;
  while (batch_end < last_index && log_->get_end_offset(batch_end + 1) <= max_end_offset) {
    ++batch_end;
  }
  return batch_end;
}

void Progress::update_deadline(Index commit_index, MonotonicTime now) {
  const Index last_index = log_->get_last_index();
  const bool is_current = state_ == State::Replicate && match_index_ == last_index &&
                          acknowledged_commit_index_ >= sent_commit_index_ &&
                          (!is_quarantined_ || commit_index == last_index);
  if (is_current) {
    deadline_ = no_deadline;
    stalled_since_.reset();
  } else if (deadline_ == no_deadline) {
    if (!stalled_since_) stalled_since_ = now;
    deadline_ = now + get_backoff(now - *stalled_since_, get_retransmission_timeout());
  }
}

void Progress::on_accepted(const Message& response, MonotonicTime now) {
  if (response.sequence != generation_ || state_ == State::Snapshot) return;
  is_quarantined_ = response.is_quarantined;
  acknowledged_commit_index_ = std::max(acknowledged_commit_index_, response.commit_index);
  sent_index_ = std::max(sent_index_, response.position.index);
  if (state_ == State::Replicate && response.durable_index <= match_index_) return;
  if (state_ == State::Replicate && stalled_since_) {
    response_delay_ = std::max(now - *stalled_since_, response_delay_ * 7 / 8);
  }
  state_ = State::Replicate;
  match_index_ = std::max(match_index_, response.durable_index);
  acknowledged_offset_ = log_->get_end_offset(match_index_);
  deadline_ = no_deadline;
  stalled_since_.reset();
}

bool Progress::on_rejected(const Message& response, bool is_voter, MonotonicTime now) {
  if (response.sequence != generation_ || state_ == State::Snapshot) return false;
  const Index candidate_index = log_->find_match_candidate(response.position);
  if (candidate_index < match_index_) match_index_ = 0;  // The follower's disk was restored.
  start_probe(candidate_index);
  if (candidate_index >= log_->get_base().index) return false;

  // The follower initializes itself when it applies the split that created this group.
  if (is_voter && log_->get_base() == initial_position) {
    if (!uninitialized_since_) uninitialized_since_ = now;
    if (const Duration elapsed = now - *uninitialized_since_; elapsed < split_grace_period) {
      delay_probe(now + get_backoff(elapsed, 1ms));
      return false;
    }
  }
  state_ = State::Snapshot;
  return true;
}

void Progress::on_snapshot_finished(std::optional<Index> index, MonotonicTime now) {
  if (state_ != State::Snapshot) return;
  start_probe(std::min(index.value_or(0), log_->get_last_index()));
  if (!index) delay_probe(now + snapshot_retry_delay);
}

// An empty Append repeats a lost acknowledgment, and is rejected if entries were lost. A follower
// that is merely slow thus receives no entry twice.
void Progress::on_deadline(MonotonicTime now) {
  if (now < deadline_) return;
  deadline_ = no_deadline;
  is_append_due_ = true;
}

void Progress::set_down(bool is_down) {
  is_down_ = is_down;
  if (!is_down) resynchronize();
}

void Progress::resynchronize() {
  if (state_ == State::Replicate) start_probe(sent_index_);
  is_append_due_ = true;
}

void Progress::discard_acknowledgments() {
  match_index_ = 0;
  if (state_ != State::Snapshot) start_probe(sent_index_);
}

void Progress::start_probe(Index previous_index) {
  state_ = State::Probe;
  ++generation_;
  sent_index_ = previous_index;
  acknowledged_commit_index_ = 0;
  is_append_due_ = true;
  deadline_ = no_deadline;
  stalled_since_.reset();
}

void Progress::delay_probe(MonotonicTime deadline) {
  is_append_due_ = false;
  deadline_ = deadline;
}

}  // namespace hivegraph::raft
