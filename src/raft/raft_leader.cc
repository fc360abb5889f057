// The leader's side of log replication, and check-quorum.
#include <algorithm>

#include "raft/quorum.h"
#include "raft/raft.h"

namespace hivegraph::raft {
namespace {

// Starts the timer if it is needed and not running, and stops it if it is not needed.
void update_timer(MonotonicTime& deadline, bool is_needed, MonotonicTime new_deadline) {
  deadline = is_needed ? std::min(deadline, new_deadline) : no_deadline;
}

}  // namespace

Index Raft::propose(Payload payload) {
  HIVEGRAPH_CHECK(is_leader(), "replica {} does not lead term {}", self_.replica, hard_state_.term);
  const MonotonicTime now = environment_.get_time();
  const bool is_busy =
      now < std::exchange(leadership_.busy_end_time, now + busy_commit_broadcast_delay);
  leadership_.commit_broadcast_delay =
      is_busy ? busy_commit_broadcast_delay : idle_commit_broadcast_delay;
  log_.append_entry(
      {{hard_state_.term, get_last_index() + 1}, EntryKind::Command, std::move(payload)});
  return get_last_index();
}

void Raft::broadcast_commit_index() {
  leadership_.commit_broadcast_deadline = no_deadline;
  for (Follower& follower : leadership_.followers) {
    if (follower.progress.needs_commit_index(commit_index_)) follower.progress.request_append();
  }
}

void Raft::on_snapshot_finished(ReplicaId replica, std::optional<Index> index) {
  for (Follower& follower : leadership_.followers) {
    if (follower.member.peer.replica == replica) {
      follower.progress.on_snapshot_finished(index, environment_.get_time());
    }
  }
}

Index Raft::get_match_index(ReplicaId replica) const {
  if (replica == self_.replica) return log_.get_durable_index();
  for (const Follower& follower : leadership_.followers) {
    if (follower.member.peer.replica == replica) return follower.progress.get_match_index();
  }
  return 0;
}

Index Raft::get_counted_index(ReplicaId replica) const {
  for (const Follower& follower : leadership_.followers) {
    if (follower.member.peer.replica == replica) return follower.progress.get_counted_index();
  }
  return 0;
}

void Raft::become_leader() {
  forget_leader();
  leader_ = self_;
  leader_watch_.deadline = no_deadline;
  update_followers();
  leadership_.term_start_index = get_last_index() + 1;
  log_.append_entry({.position = {hard_state_.term, leadership_.term_start_index}});
}

void Raft::step_down() {
  for (const Member& member : get_configuration().members) {
    if (member.peer != self_) send_message(member.peer, {.kind = MessageKind::LeaderAbsent});
  }
  start_failover();
}

Raft::Follower* Raft::find_follower(Peer peer) {
  for (Follower& follower : leadership_.followers) {
    if (follower.member.peer == peer) return &follower;
  }
  return nullptr;
}

bool Raft::has_live_quorum() const {
  return has_quorum(get_configuration(),
                    [&](size_t index) { return !leadership_.followers[index].progress.is_down(); });
}

void Raft::answer_leader_probe(Peer sender) {
  if (find_follower(sender) == nullptr) {
    send_message(sender, {.kind = MessageKind::LeaderAbsent});
    return;
  }
  send_message(sender, {.kind = MessageKind::LeaderPresent});
  // The pending round enables check-quorum. An idle leader without a majority would otherwise keep
  // the followers that it still reaches from electing another.
  read_rounds_.request_round();
}

void Raft::handle_follower_response(const Message& response) {
  Follower* follower = find_follower(response.from);
  if (follower == nullptr) return;
  follower->has_responded |= !response.is_quarantined;
  if (response.kind == MessageKind::AppendAccepted) {
    follower->progress.on_accepted(response, environment_.get_time());
    if (commit_index_ < get_last_index()) update_commit_index();
  } else if (response.kind == MessageKind::AppendRejected) {
    const bool is_voter = follower->member.role != MemberRole::Learner;
    if (follower->progress.on_rejected(response, is_voter, environment_.get_time())) {
      snapshot_requests_.push_back(response.from);
    }
  } else if (!response.is_quarantined) {
    follower->confirmed_round = std::max(follower->confirmed_round, response.sequence);
    update_confirmed_round();
  }
}

// Only an entry of the current term is committed by counting: section 3.6.2 of the dissertation.
void Raft::update_commit_index() {
  const Index index = get_quorum_value(get_configuration(), commit_index_, [&](size_t member) {
    const Follower& follower = leadership_.followers[member];
    return follower.member.peer == self_ ? log_.get_durable_index()
                                         : follower.progress.get_counted_index();
  });
  if (index >= leadership_.term_start_index) commit_index_ = index;
}

bool Raft::is_waiting_leader() const {
  return is_leader() && queued_messages_.empty() && snapshot_requests_.empty() &&
         !has_unwritten_state() && !read_rounds_.is_requested() && !is_transferring_leadership() &&
         !get_configuration().is_joint() &&
         std::ranges::all_of(leadership_.followers, [this](const Follower& follower) {
           return follower.member.peer == self_ || follower.progress.has_nothing_to_send();
         });
}

void Raft::flush_leader_output(SendMessage send) {
  const MonotonicTime now = environment_.get_time();
  if (get_configuration().is_joint()) leave_joint_configuration();
  if (read_rounds_.is_requested()) {
    read_rounds_.start_requested_round(now, get_read_round_timeout());
    send_read_round();
  }
  send_queued_messages(send);
  flush_appends(now, send);
  if (is_transferring_leadership()) {
    continue_transfer();
    send_queued_messages(send);
  }

  const bool has_pending_work = commit_index_ < get_last_index() || read_rounds_.is_pending();
  update_timer(leadership_.quorum_check_deadline, has_pending_work, now + quorum_check_interval);
  if (!has_pending_work) leadership_.failed_quorum_check_count = 0;
}

void Raft::flush_appends(MonotonicTime now, SendMessage send) {
  // An uncommitted learner's replica ID can be assigned again, so it must not reach any node.
  const bool are_learners_paused = commit_index_ < log_.get_configuration_index();
  const auto is_current = [this](size_t index) {
    const Follower& follower = leadership_.followers[index];
    return follower.member.peer == self_ || !follower.progress.is_catching_up(commit_index_);
  };
  bool is_commit_index_unsent = false;
  Message append;
  for (Follower& follower : leadership_.followers) {
    const Member& member = follower.member;
    if (member.peer == self_ || (are_learners_paused && member.role == MemberRole::Learner)) {
      continue;
    }
    follower.progress.update_window(follower.progress.is_catching_up(commit_index_) &&
                                    member.peer != leadership_.transfer_target &&
                                    has_quorum(get_configuration(), is_current));
    while (const auto entries = follower.progress.take_append(commit_index_, now, append)) {
      address_message(member.peer, append);
      send(append, *entries);
    }
    is_commit_index_unsent |= follower.progress.needs_commit_index(commit_index_);
  }
  update_timer(leadership_.commit_broadcast_deadline, is_commit_index_unsent,
               now + leadership_.commit_broadcast_delay);
}

void Raft::on_leader_deadline(MonotonicTime now) {
  for (Follower& follower : leadership_.followers) follower.progress.on_deadline(now);
  if (now >= leadership_.commit_broadcast_deadline) broadcast_commit_index();
  if (read_rounds_.check_timeout(now)) send_read_round_to_all();
  if (now >= leadership_.transfer_deadline) on_transfer_deadline(now);
  if (now >= leadership_.quorum_check_deadline) check_quorum();
}

// Counts checks instead of measuring time, so that a pause of this process is one failed check.
void Raft::check_quorum() {
  Followers& followers = leadership_.followers;
  leadership_.quorum_check_deadline = no_deadline;
  if (has_quorum(get_configuration(), [&](size_t index) {
        return followers[index].has_responded || followers[index].member.peer == self_;
      })) {
    leadership_.failed_quorum_check_count = 0;
    for (Follower& follower : followers) follower.has_responded = false;
  } else if (++leadership_.failed_quorum_check_count < max_failed_quorum_check_count) {
    read_rounds_.request_round();  // Followers answer it even during a sync or a snapshot.
  } else {
    step_down();
  }
}

}  // namespace hivegraph::raft
