// A follower's side of log replication, and its probes of the leader.
#include <algorithm>

#include "raft/raft.h"

namespace hivegraph::raft {

void Raft::ensure_leader() {
  if (is_leader() || leader_watch_.probe_count > 0) return;
  const MonotonicTime now = environment_.get_time();
  if (leader_ != Peer{}) {
    if (now - leader_watch_.contact_time >= leader_probe_interval) probe_leader();
  } else if (leader_watch_.deadline != no_deadline &&
             leader_watch_.deadline > now + 2 * requested_election_delay) {
    leader_watch_.deadline =
        now + requested_election_delay + draw_duration(requested_election_delay);
  }
}

void Raft::follow_leader(Peer leader) {
  if (leader_ == leader) return;
  HIVEGRAPH_CHECK(leader_ == Peer{}, "replicas {} and {} both lead term {}", leader_.replica,
                  leader.replica, hard_state_.term);
  forget_leader();
  leader_ = leader;
  record_leader_contact();
}

void Raft::record_leader_contact() {
  leader_watch_.contact_time = environment_.get_time();
  leader_watch_.probe_count = 0;
  leader_watch_.deadline = no_deadline;
}

void Raft::probe_leader() {
  ++leader_watch_.probe_count;
  leader_watch_.deadline = environment_.get_time() + leader_probe_interval;
  send_message(leader_, {.kind = MessageKind::LeaderProbe});
}

void Raft::handle_append(Message& request) {
  follow_leader(request.from);
  if (conflicts_with_committed_entries(request)) mark_divergent();
  if (hard_state_.is_damaged || !log_.contains_position(request.position)) {
    reject_append(request);
    return;
  }
  const Index end_index = request.position.index + request.entries.size();
  for (Entry& entry : request.entries) {
    if (const Index index = entry.position.index; index <= get_last_index()) {
      if (log_.contains_position(entry.position)) continue;
      log_.truncate_after(index - 1);
    }
    log_.append_entry(std::move(entry));
  }
  AppendState& state = append_state_;
  state.generation = std::max(state.generation, request.sequence);
  state.accepted_index = std::max(state.accepted_index, end_index);
  state.is_response_due |= request.entries.empty();

  // An Append alone does not show that the leader receives anything, but a new commit index does.
  const Index commit_index = std::min(request.commit_index, state.accepted_index);
  if (commit_index > commit_index_) {
    // The leader's log can have further entries of earlier terms that this replica has forgotten.
    if (is_restarted() && log_.get_position(commit_index).term != request.term) [[unlikely]] {
      restart_end_index_ = std::max(restart_end_index_, commit_index + 1);
    }
    commit_index_ = commit_index;
    record_leader_contact();
  }
}

// True only if the majority that elected the leader lacked these entries. Its history prevails.
bool Raft::conflicts_with_committed_entries(const Message& request) const {
  if (log_.diverges_through(commit_index_, request.position)) return true;
  for (const Entry& entry : request.entries) {
    if (entry.position.index > commit_index_) break;
    if (log_.diverges_through(commit_index_, entry.position)) return true;
  }
  return false;
}

void Raft::reject_append(const Message& request) {
  const Index index = std::max(log_.find_match_candidate(request.position), get_base_index());
  send_message(request.from,
               {.kind = MessageKind::AppendRejected,
                .position = hard_state_.is_damaged ? Position{} : log_.get_position(index),
                .sequence = request.sequence});
}

void Raft::handle_timeout_now(const Message& request) {
  advance_commit_index(std::min(request.commit_index, append_state_.accepted_index));
  const Candidacy limit = request.sequence != 0 ? Candidacy::LastResort : Candidacy::Normal;
  if (environment_.get_candidacy() > limit) {
    send_message(request.from, {.kind = MessageKind::TransferRefused});
  } else if (can_campaign()) {
    start_election(/*is_unconfirmed=*/false);
  }
}

// One response covers all Appends so far. It states what is durable instead of waiting for a sync.
void Raft::flush_append_response(SendMessage send) {
  AppendState& state = append_state_;
  const Index durable_index = std::min(state.accepted_index, log_.get_durable_index());
  if (leader_ == Peer{} || (durable_index == state.acknowledged_index && !state.is_response_due)) {
    return;
  }
  state.acknowledged_index = durable_index;
  state.is_response_due = false;
  Message response{.kind = MessageKind::AppendAccepted,
                   .position = {.index = state.accepted_index},
                   .commit_index = commit_index_,
                   .durable_index = durable_index,
                   .sequence = state.generation};
  address_message(leader_, response);
  send(response, {});
}

}  // namespace hivegraph::raft
