// Pre-votes and elections: sections 3.4 and 9.6 of the Raft dissertation.
#include <algorithm>

#include "base/containers.h"
#include "raft/quorum.h"
#include "raft/raft.h"

namespace hivegraph::raft {

void Raft::campaign() {
  if (leader_ != Peer{}) return;
  election_.backoff_start = environment_.get_time();
  start_pre_vote();
}

void Raft::postpone_election(Duration delay) {
  election_.earliest_time = environment_.get_time() + delay + draw_duration(failover_window);
}

bool Raft::can_campaign() const {
  const Member* member = get_configuration().find_member(self_.replica);
  return member != nullptr && member->role != MemberRole::Learner && !hard_state_.is_damaged &&
         can_vote_for(log_.get_last_position()) && environment_.get_candidacy() != Candidacy::None;
}

bool Raft::can_vote_for(Position last_position) const {
  return !hard_state_.is_quarantined && last_position >= get_vote_threshold();
}

// A learner is asked to vote if it has not received its promotion. Its log does not restrict that
// vote: every committed entry in it is also on a majority of the earlier voters. Since it cannot
// campaign, a learner with the most recent log could otherwise block every candidate.
Position Raft::get_vote_threshold() const {
  const Member* member = get_configuration().find_member(self_.replica);
  if (member != nullptr && member->role == MemberRole::Learner) return hard_state_.vote_floor;
  return std::max(log_.get_last_position(), hard_state_.vote_floor);
}

bool Raft::is_quorum(const std::vector<Peer>& peers) const {
  const Configuration& configuration = get_configuration();
  return has_quorum(configuration, [&](size_t index) {
    return contains(peers, configuration.members[index].peer);
  });
}

Duration Raft::draw_duration(Duration limit) {
  return Duration(environment_.generate_random() % static_cast<uint64_t>(limit.count() + 1));
}

void Raft::schedule_election(Duration min_delay) {
  const MonotonicTime now = environment_.get_time();
  const Duration delay = get_backoff(now - election_.backoff_start, min_delay);
  leader_watch_.deadline = can_campaign() ? now + delay + draw_duration(delay) : no_deadline;
}

void Raft::forget_leader() {
  if (leader_ != Peer{}) {
    election_.backoff_start = environment_.get_time();
    election_.unanimity_deadline = no_deadline;
  }
  leader_ = {};
  leadership_ = {};
  read_rounds_.cancel_rounds();
  snapshot_requests_.clear();
  leader_watch_.probe_count = 0;
  election_.pre_votes.clear();
  election_.votes.clear();
}

void Raft::start_failover() {
  forget_leader();
  leader_watch_.deadline = environment_.get_time() + draw_duration(failover_window);
  if (environment_.get_candidacy() != Candidacy::Normal)
    leader_watch_.deadline += 2 * failover_window;
}

void Raft::on_election_deadline() {
  if (leader_ == Peer{} && environment_.get_time() < election_.earliest_time) {
    leader_watch_.deadline = election_.earliest_time;
  } else if (leader_ == Peer{}) {
    start_pre_vote();
  } else if (leader_watch_.probe_count < max_leader_probe_count &&
             !environment_.is_node_down(leader_.node)) {
    probe_leader();
  } else {
    start_failover();
  }
}

void Raft::start_pre_vote() {
  schedule_election(2ms);
  if (!can_campaign() || !is_hard_state_durable()) return;
  election_.pre_votes.clear();
  election_.confirmed_pre_votes.clear();
  election_.tie_breaker = environment_.generate_random();
  request_votes({.kind = MessageKind::PreVote,
                 .term = hard_state_.term + 1,
                 .position = log_.get_last_position(),
                 .sequence = election_.tie_breaker});
  count_pre_vote(self_, is_restarted());
}

// The requests leave in parallel with the local sync, which check_election_result() waits for.
void Raft::start_election(bool is_unconfirmed) {
  advance_term(make_next_term(hard_state_.term, environment_.generate_random(), is_unconfirmed));
  hard_state_.vote = self_.replica;
  election_.votes = {self_};
  request_votes({.kind = MessageKind::Vote, .position = log_.get_last_position()});
}

void Raft::request_votes(const Message& request) {
  for (const Member& member : get_configuration().members) {
    if (member.role != MemberRole::Learner && member.peer != self_) {
      send_message(member.peer, request);
    }
  }
}

void Raft::handle_pre_vote(const Message& request) {
  if (is_leader()) {
    if (Follower* follower = find_follower(request.from)) follower->progress.resynchronize();
    answer_leader_probe(request.from);
    return;
  }
  if (request.term <= hard_state_.term) {
    send_message(request.from, {.kind = MessageKind::StaleTerm});
    return;
  }
  if (leader_ != Peer{} && (request.from == leader_ || environment_.is_node_down(leader_.node))) {
    start_failover();
  }
  if (leader_ != Peer{}) {
    // Without heartbeats, only a probe shows whether this refusal is still justified. A removed
    // replica with a stale log must not keep the group from idling, though.
    const bool is_relevant = can_vote_for(request.position) ||
                             get_configuration().find_member(request.from.replica) != nullptr;
    if (is_relevant && leader_watch_.probe_count == 0) probe_leader();
    return;
  }
  // While a vote is being synced, the current term's election has not failed yet.
  if (!can_vote_for(request.position) || !is_hard_state_durable()) return;
  // Of two simultaneous candidates, exactly one must yield.
  if (!election_.pre_votes.empty() && request.position == log_.get_last_position() &&
      request.sequence < election_.tie_breaker) {
    return;
  }
  send_message(request.from, {.kind = MessageKind::PreVoteGranted,
                              .term = request.term,
                              .position = get_committed_position(),
                              .sequence = is_restarted() ? 1U : 0U});
  election_.pre_votes.clear();
  // Yielding only early in an election keeps a candidate that cannot win from blocking the others.
  const MonotonicTime now = environment_.get_time();
  if (now < election_.backoff_start + 4 * startup_election_delay) {
    leader_watch_.deadline = std::max(leader_watch_.deadline, now + vote_timeout);
  }
}

// Terms do not order two histories, so a more recent log can lack what the voter has committed.
// Invariant: no replica helps to elect a leader that would destroy its committed entries.
bool Raft::lacks_committed_position(const Message& grant) const {
  return log_.diverges_through(get_last_index(), grant.position);
}

// A restarted voter may have forgotten an entry that only one other voter holds. That voter grants
// no pre-vote to an older log, and wins if the candidates wait for it.
void Raft::count_pre_vote(Peer voter, bool is_voter_restarted) {
  election_.pre_votes.push_back(voter);
  if (!is_voter_restarted) election_.confirmed_pre_votes.push_back(voter);
  if (!is_quorum(election_.pre_votes)) return;
  if (is_quorum(election_.confirmed_pre_votes)) return start_election(/*is_unconfirmed=*/false);
  const MonotonicTime now = environment_.get_time();
  bool is_unconfirmed = false;
  for (const Member& member : get_configuration().members) {
    if (member.role == MemberRole::Learner || contains(election_.pre_votes, member.peer)) continue;
    is_unconfirmed = true;
    if (environment_.is_node_down(member.peer.node)) continue;
    election_.unanimity_deadline = std::min(election_.unanimity_deadline, now + unanimity_timeout);
    if (now < election_.unanimity_deadline) return;
  }
  start_election(is_unconfirmed);
}

void Raft::handle_vote(const Message& request) {
  if (!can_vote_for(request.position)) return;
  if (hard_state_.vote == ReplicaId{} && leader_ == Peer{}) {
    hard_state_.vote = request.from.replica;
    mark_hard_state_changed();
    election_.pre_votes.clear();
  }
  if (hard_state_.vote == request.from.replica) {
    send_when_durable(request.from, {.kind = MessageKind::VoteGranted,
                                     .position = get_committed_position(),
                                     .sequence = hard_state_.loss_term});
  }
}

// A leader whose term is not durable could crash and win the same term again with another log.
void Raft::check_election_result() {
  if (is_hard_state_durable() && is_quorum(election_.votes)) become_leader();
}

}  // namespace hivegraph::raft
