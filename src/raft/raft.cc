// Inputs, outputs, terms and persistence. The raft_*.cc files hold the other members of Raft.
#include "raft/raft.h"

#include <algorithm>
#include <utility>

namespace hivegraph::raft {

Raft::Raft(Environment& environment, Peer self, PersistentState state)
    : environment_(environment),
      self_(self),
      hard_state_(state.hard_state),
      log_(state.base, std::move(state.configuration), std::move(state.entries),
           std::move(state.term_starts)) {
  commit_index_ = std::clamp(state.commit_index, state.base.index, log_.get_last_index());
  if (const Term last_term = log_.get_last_position().term; hard_state_.term < last_term) {
    hard_state_.term = last_term;
    hard_state_.vote = {};
  }
  const MonotonicTime now = environment_.get_time();
  if (hard_state_.is_quarantined && get_base_index() != 0) {
    quarantine_ = std::make_unique<Quarantine>(log_, self_, environment_.generate_random(), now);
  }
  election_.backoff_start = damage_notice_deadline_ = now;
  schedule_election(is_quorum({self_}) ? Duration::zero() : startup_election_delay);
}

void Raft::receive_message(Message&& message) {
  if (message.to != self_) return;
  if (message.report_token != 0) observe_report_token(message);
  if (check_term(message)) dispatch_message(message);
}

// Adopts a later term. Returns false if `message` is obsolete.
bool Raft::check_term(const Message& message) {
  using enum MessageKind;
  const MessageKind kind = message.kind;
  if (kind == PreVote || kind == PreVoteGranted || kind == ReportRequest || kind == DamageNotice) {
    return true;
  }
  if (message.term > hard_state_.term) advance_term(message.term);
  if (message.term == hard_state_.term || kind == Report || kind == LeaderProbe) return true;
  if (message.is_request() || kind == LeaderPresent) {
    send_message(message.from, {.kind = StaleTerm});
  }
  return false;
}

void Raft::dispatch_message(Message& message) {
  using enum MessageKind;
  switch (message.kind) {
    case Append:
      handle_append(message);
      break;
    case AppendAccepted:
    case AppendRejected:
    case ReadConfirmed:
      handle_follower_response(message);
      break;
    case ConfirmRead:
      follow_leader(message.from);
      send_message(message.from, {.kind = ReadConfirmed, .sequence = message.sequence});
      break;
    case PreVote:
      handle_pre_vote(message);
      break;
    case PreVoteGranted:
      if (message.term == hard_state_.term + 1 && !election_.pre_votes.empty() &&
          !lacks_committed_position(message)) {
        count_pre_vote(message.from, /*is_voter_restarted=*/message.sequence != 0);
      }
      break;
    case Vote:
      handle_vote(message);
      break;
    case VoteGranted:
      if (!is_leader()) raise_loss_term(message.sequence);
      if (election_.votes.empty() || lacks_committed_position(message)) break;
      election_.votes.push_back(message.from);
      check_election_result();
      break;
    case TimeoutNow:
      handle_timeout_now(message);
      break;
    case TransferRefused:
      handle_transfer_refusal(message.from);
      break;
    case LeaderProbe:
      answer_leader_probe(message.from);
      break;
    case LeaderPresent:
      follow_leader(message.from);
      record_leader_contact();
      break;
    case LeaderAbsent:
      if (message.from == leader_) start_failover();
      break;
    case ReportRequest:
      answer_report_request(message);
      break;
    case Report:
      if (quarantine_) quarantine_->add_report(message);
      break;
    case DamageNotice:
      if (Follower* follower = find_follower(message.from)) follower->progress.resynchronize();
      break;
    case StaleTerm:
      break;
  }
}

void Raft::advance_term(Term term) {
  environment_.on_term_ending();
  hard_state_.term = term;
  hard_state_.vote = {};
  mark_hard_state_changed();
  append_state_ = {};
  forget_leader();
  schedule_election(vote_timeout);
}

void Raft::on_persisted(uint64_t write_sequence) {
  HIVEGRAPH_CHECK(write_sequence <= write_sequence_, "write_sequence {} exceeds the last one, {}",
                  write_sequence, write_sequence_);
  const bool was_hard_state_durable = is_hard_state_durable();
  persisted_sequence_ = std::max(persisted_sequence_, write_sequence);
  log_.finish_writes(write_sequence);
  if (quarantine_end_sequence_ != 0 && write_sequence >= quarantine_end_sequence_) {
    quarantine_end_sequence_ = 0;
    append_state_.is_response_due = leader_ != Peer{};
  }
  auto deferred = deferred_messages_.begin();
  for (; deferred != deferred_messages_.end() && deferred->write_sequence <= write_sequence;
       ++deferred) {
    queued_messages_.push_back(std::move(deferred->message));
  }
  deferred_messages_.erase(deferred_messages_.begin(), deferred);

  if (is_leader()) {
    update_commit_index();
  } else if (!was_hard_state_durable && leader_ == Peer{}) {
    schedule_election(vote_timeout);  // The duration of the sync does not count.
    check_election_result();
  }
}

void Raft::on_node_down(NodeId node) {
  if (!is_leader()) {
    if (node == leader_.node) start_failover();
    return;
  }
  for (Follower& follower : leadership_.followers) {
    if (follower.member.peer.node == node) follower.progress.set_down(true);
  }
  if (!has_live_quorum()) {
    step_down();
  } else if (get_configuration().find_member(node) != nullptr) {
    send_read_round_to_all();
  }
}

void Raft::on_node_up(NodeId node) {
  const Member* member = get_configuration().find_member(node);
  if (member == nullptr) return;
  const MonotonicTime now = environment_.get_time();
  if (quarantine_) quarantine_->reset_backoff(now);
  if (Follower* follower = find_follower(member->peer)) {
    follower->progress.set_down(false);
    send_read_round_to_all();
  } else if (!election_.pre_votes.empty()) {
    election_.backoff_start = now;
    leader_watch_.deadline = std::min(leader_watch_.deadline, now + draw_duration(failover_window));
  }
}

void Raft::on_deadline() {
  const MonotonicTime now = environment_.get_time();
  if (is_leader()) {
    on_leader_deadline(now);
  } else if (now >= leader_watch_.deadline) {
    on_election_deadline();
  }
}

Output Raft::take_output(SendMessage send) {
  Output output;
  if (is_leader()) {
    flush_leader_output(send);
    output.snapshot_requests = std::exchange(snapshot_requests_, {});
  } else {
    if (quarantine_) continue_quarantine();
    if (hard_state_.is_damaged) send_due_damage_notices();
    send_queued_messages(send);
    flush_append_response(send);
  }
  if (has_unwritten_state()) {
    output.write_sequence = ++write_sequence_;
    output.entries = log_.start_write(write_sequence_);
  }
  return output;
}

MonotonicTime Raft::get_deadline() const {
  if (!is_leader()) {
    return std::min({leader_watch_.deadline,
                     quarantine_ ? quarantine_->get_deadline() : no_deadline,
                     hard_state_.is_damaged ? damage_notice_deadline_ : no_deadline});
  }
  MonotonicTime deadline =
      std::min({read_rounds_.get_deadline(), leadership_.commit_broadcast_deadline,
                leadership_.quorum_check_deadline, leadership_.transfer_deadline});
  for (const Follower& follower : leadership_.followers) {
    deadline = std::min(deadline, follower.progress.get_deadline());
  }
  return deadline;
}

void Raft::advance_commit_index(Index index) {
  HIVEGRAPH_CHECK(index <= get_last_index(), "commit index {} exceeds the last index {}", index,
                  get_last_index());
  commit_index_ = std::max(commit_index_, index);
}

void Raft::compact_log(Index index) {
  HIVEGRAPH_CHECK(index <= commit_index_, "compaction index {} exceeds the commit index {}", index,
                  commit_index_);
  log_.compact_through(index);
}

PersistentState Raft::export_state(Index applied_index) const {
  return {.hard_state = hard_state_,
          .base = log_.get_position(applied_index),
          .configuration = log_.get_configuration_at(applied_index),
          .entries = EntryRange(log_, applied_index + 1, get_last_index()).copy_entries(),
          .commit_index = commit_index_,
          .term_starts = log_.get_history_through(applied_index).term_starts};
}

bool Raft::has_unwritten_state() const {
  return hard_state_sequence_ > write_sequence_ || log_.has_unwritten_entries();
}

void Raft::fill_header(Peer destination, Message& message) const {
  message.from = self_;
  message.to = destination;
  if (message.term == 0) message.term = hard_state_.term;
  message.is_quarantined = hard_state_.is_quarantined;
  message.report_token = report_token_;
}

void Raft::address_message(Peer destination, Message& message) const {
  fill_header(destination, message);
  // A crash would restore the quarantine, so no leader may give up another voter for this one yet.
  message.is_quarantined |= quarantine_end_sequence_ != 0;
}

void Raft::send_message(Peer destination, Message message) {
  address_message(destination, message);
  queued_messages_.push_back(std::move(message));
}

void Raft::send_queued_messages(SendMessage send) {
  if (queued_messages_.empty()) return;
  for (const Message& message : std::exchange(queued_messages_, {})) send(message, {});
}

void Raft::send_when_durable(Peer destination, Message message) {
  const uint64_t write_sequence = write_sequence_ + (has_unwritten_state() ? 1 : 0);
  if (write_sequence <= persisted_sequence_) {
    send_message(destination, std::move(message));
    return;
  }
  fill_header(destination, message);
  // Retransmitted requests share one response, which bounds the queue if the disk stalls.
  const bool is_duplicate = std::ranges::any_of(deferred_messages_, [&](const auto& deferred) {
    const Message& other = deferred.message;
    return other.kind == message.kind && other.to == destination && other.term == message.term &&
           other.sequence == message.sequence;
  });
  if (!is_duplicate) deferred_messages_.push_back({write_sequence, std::move(message)});
}

}  // namespace hivegraph::raft
