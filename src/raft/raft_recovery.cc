// The recovery of a replica whose disk is a copy or whose state is damaged. See
// journal/raft-without-heartbeats.md and journal/damaged-replicas.md.
#include <algorithm>
#include <utility>

#include "raft/raft.h"

namespace hivegraph::raft {

void Raft::mark_restarted() {
  if (!hard_state_.is_quarantined) restart_end_index_ = get_last_index() + 1;
}

// A replica that has given way no longer defends its history.
Position Raft::get_committed_position() const {
  return hard_state_.is_divergent ? Position{} : log_.get_position(commit_index_);
}

bool Raft::conflicts_with_history(const TermHistory& history) const {
  return history.find_relation(log_.get_position(commit_index_)) == LogRelation::Differs;
}

bool Raft::is_replaced_without_confirmation(Position replacement) const {
  if (!is_unconfirmed_term(replacement.term) || replacement.index <= commit_index_ ||
      log_.contains_position(replacement)) {
    return false;
  }
  for (Index index = replacement.index; index <= get_last_index(); ++index) {
    if (get_entry(index).kind == EntryKind::Command) return true;
  }
  return false;
}

bool Raft::would_discard_unconfirmed_command(const Message& request) const {
  if (request.kind != MessageKind::Append || request.position.index >= get_last_index() ||
      request.term < hard_state_.term) {
    return false;
  }
  const auto first_new_entry = std::ranges::find_if_not(
      request.entries, [this](const Entry& entry) { return contains_position(entry.position); });
  return first_new_entry != request.entries.end() &&
         is_replaced_without_confirmation(first_new_entry->position);
}

bool Raft::would_discard_unconfirmed_command(const TermHistory& history) const {
  return std::ranges::any_of(history.term_starts, [this](Position start) {
    return is_replaced_without_confirmation(start);
  });
}

// A reported position that a crash then removed would leave a vote floor that no log reaches.
void Raft::answer_report_request(const Message& request) {
  if (std::exchange(answered_nonces_[request.from.replica], request.sequence) != request.sequence) {
    report_token_ = static_cast<uint32_t>(environment_.generate_random()) | 1U;
  }
  const Position last_position = log_.get_last_position();
  const LogRelation relation =
      !hard_state_.is_divergent && log_.diverges_through(commit_index_, request.position)
          ? LogRelation::Conflicts
          : log_.get_history_through(last_position.index).find_relation(request.position);
  send_when_durable(request.from,
                    {.kind = MessageKind::Report,
                     .position = get_vote_threshold(),
                     .commit_index = hard_state_.loss_term,
                     .sequence = request.sequence,
                     .entries = {make_configuration_entry(last_position, get_configuration())},
                     .relation = relation});
}

// With more than three voters a quarantine can end without a report from the leader or candidate.
// That replica must not combine what the restored one acknowledged before it forgot with what a
// reporter acknowledges after its report: no report would cover the resulting quorum.
void Raft::observe_report_token(const Message& message) {
  uint32_t& observed_token = observed_report_tokens_[message.from.replica];
  if (std::exchange(observed_token, message.report_token) == message.report_token) return;
  election_.votes.clear();
  for (Follower& follower : leadership_.followers) follower.progress.discard_acknowledgments();
}

void Raft::continue_quarantine() {
  const std::optional<Position> vote_floor = quarantine_->get_vote_floor();
  if (!vote_floor) {
    for (const Peer peer : quarantine_->take_due_requests(environment_.get_time())) {
      send_message(peer, {.kind = MessageKind::ReportRequest,
                          .position = get_committed_position(),
                          .sequence = quarantine_->get_nonce()});
    }
    return;
  }
  if (quarantine_->is_history_refuted()) mark_divergent();
  hard_state_.vote_floor = std::max(hard_state_.vote_floor, *vote_floor);
  raise_loss_term(quarantine_->get_loss_term());
  // The term is at least that of every report, and the replica may have voted in it.
  hard_state_.vote = self_.replica;
  end_quarantine();
}

void Raft::end_quarantine() {
  quarantine_.reset();
  hard_state_.is_quarantined = false;
  mark_hard_state_changed();
  quarantine_end_sequence_ = hard_state_sequence_;
  if (leader_ == Peer{}) {
    election_.backoff_start = environment_.get_time();  // on_persisted() schedules the election.
  }
}

void Raft::raise_loss_term(Term term) {
  if (term <= hard_state_.loss_term) return;
  hard_state_.loss_term = term;
  mark_hard_state_changed();
}

void Raft::mark_damaged() {
  if (std::exchange(hard_state_.is_damaged, true)) return;
  mark_hard_state_changed();
  append_state_ = {};
  election_.pre_votes.clear();
  election_.votes.clear();
  if (is_leader()) step_down();
}

void Raft::mark_divergent() {
  if (!std::exchange(hard_state_.is_divergent, true)) mark_hard_state_changed();
  mark_damaged();
}

void Raft::send_due_damage_notices() {
  const MonotonicTime now = environment_.get_time();
  if (now < damage_notice_deadline_) return;
  damage_notice_deadline_ = now + damage_notice_interval;
  for (const Member& member : get_configuration().members) {
    if (member.peer != self_) send_message(member.peer, {.kind = MessageKind::DamageNotice});
  }
}

// The snapshot of a damaged replica can precede entries that the replica has acknowledged.
HardState Raft::get_hard_state_for_snapshot() const {
  HardState state = hard_state_;
  if (std::exchange(state.is_damaged, false)) state.vote_floor = get_vote_threshold();
  state.is_divergent = false;
  return state;
}

}  // namespace hivegraph::raft
