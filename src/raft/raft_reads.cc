// ReadIndex. There are no leases, so a leader transfer needs no special treatment.
#include "raft/quorum.h"
#include "raft/raft.h"

namespace hivegraph::raft {

uint64_t Raft::start_read_round(ReadTargets targets) {
  HIVEGRAPH_CHECK(is_leader(), "replica {} does not lead term {}", self_.replica, hard_state_.term);
  if (targets == ReadTargets::All) {
    for (Follower& follower : leadership_.followers) follower.is_read_target = true;
  }
  return read_rounds_.request_round();
}

Duration Raft::get_read_round_timeout() const {
  Duration timeout = min_retransmission_timeout;
  for (const Follower& follower : leadership_.followers) {
    if (!follower.is_read_target) return read_fallback_delay;
    timeout = std::max(timeout, follower.progress.get_retransmission_timeout());
  }
  return timeout;
}

void Raft::send_read_round() {
  const uint64_t round = read_rounds_.get_sent_round();
  bool is_only_voter = true;
  for (Follower& follower : leadership_.followers) {
    if (follower.member.peer == self_) {
      follower.confirmed_round = round;
    } else if (follower.is_read_target && follower.member.role != MemberRole::Learner) {
      is_only_voter = false;
      if (follower.progress.is_down()) continue;
      send_message(follower.member.peer, {.kind = MessageKind::ConfirmRead, .sequence = round});
    }
  }
  if (is_only_voter) update_confirmed_round();
}

// Later rounds also go to every voter, until the next confirmation selects the fastest.
void Raft::send_read_round_to_all() {
  for (Follower& follower : leadership_.followers) follower.is_read_target = true;
  if (read_rounds_.is_pending()) send_read_round();
}

void Raft::update_confirmed_round() {
  Followers& followers = leadership_.followers;
  const uint64_t round =
      get_quorum_value(get_configuration(), get_confirmed_read_round(),
                       [&](size_t index) { return followers[index].confirmed_round; });
  if (round == get_confirmed_read_round()) return;
  read_rounds_.confirm_round(round);
  for (Follower& follower : followers) follower.is_read_target = follower.confirmed_round >= round;
}

}  // namespace hivegraph::raft
