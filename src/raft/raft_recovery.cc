// The recovery of a replica whose disk is a copy or whose state is damaged. See
// journal/raft-without-heartbeats.md and journal/damaged-replicas.md.
#include <algorithm>
#include <utility>

#include "raft/raft.h"

namespace hivegraph::raft {

// A reported position that a crash then removed would leave a vote floor that no log reaches.
void Raft::answer_report_request(const Message& request) {
  if (std::exchange(answered_nonces_[request.from.replica], request.sequence) != request.sequence) {
    report_token_ = static_cast<uint32_t>(environment_.generate_random()) | 1U;
  }
  const Position last_position = log_.get_last_position();
  send_when_durable(request.from,
                    {.kind = MessageKind::Report,
                     .position = get_vote_threshold(),
                     .sequence = request.sequence,
                     .entries = {make_configuration_entry(last_position, get_configuration())}});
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
      send_message(peer,
                   {.kind = MessageKind::ReportRequest, .sequence = quarantine_->get_nonce()});
    }
    return;
  }
  hard_state_.vote_floor = std::max(hard_state_.vote_floor, *vote_floor);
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
