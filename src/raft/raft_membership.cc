// Configuration changes and leader transfer: sections 4.3 and 3.10 of the Raft dissertation.
#include <boost/range/algorithm_ext/erase.hpp>

#include <algorithm>

#include "base/containers.h"
#include "raft/quorum.h"
#include "raft/raft.h"

namespace hivegraph::raft {

bool Raft::is_configuration_changing() const {
  return get_configuration().is_joint() || !is_configuration_committed();
}

bool Raft::is_configuration_committed() const {
  return commit_index_ >= std::max(log_.get_configuration_index(), leadership_.term_start_index);
}

absl::Status Raft::check_stable_leadership() const {
  if (!is_leader() || is_transferring_leadership()) {
    return absl::FailedPreconditionError(
        fmt::format("replica {} is not the leader or is transferring leadership", self_.replica));
  }
  return absl::OkStatus();
}

absl::Status Raft::check_configuration_changeable() const {
  RETURN_IF_ERROR(check_stable_leadership());
  if (is_configuration_changing()) {
    return absl::FailedPreconditionError(
        fmt::format("configuration version {} is still changing", get_configuration().version));
  }
  return absl::OkStatus();
}

absl::Status Raft::add_learner(NodeId node) {
  RETURN_IF_ERROR(check_configuration_changeable());
  Configuration configuration = get_configuration();
  if (configuration.find_member(node) != nullptr) {
    return absl::InvalidArgumentError(fmt::format("node {} is already a member", node));
  }
  configuration.last_replica_id =
      ReplicaId{static_cast<uint32_t>(configuration.last_replica_id) + 1};
  configuration.members.push_back({{configuration.last_replica_id, node}, MemberRole::Learner});
  append_configuration(std::move(configuration));
  return absl::OkStatus();
}

absl::Status Raft::remove_learner(NodeId node) {
  RETURN_IF_ERROR(check_configuration_changeable());
  Configuration configuration = get_configuration();
  boost::remove_erase_if(configuration.members, [&](const Member& member) {
    return member.peer.node == node && member.role == MemberRole::Learner;
  });
  if (configuration == get_configuration()) {
    return absl::InvalidArgumentError(fmt::format("node {} is not a learner", node));
  }
  append_configuration(std::move(configuration));
  return absl::OkStatus();
}

absl::Status Raft::change_voters(const std::vector<NodeId>& nodes, NodeId successor) {
  RETURN_IF_ERROR(check_configuration_changeable());
  if (nodes.empty()) return absl::InvalidArgumentError("nodes must name at least one voter");
  Configuration configuration = get_configuration();
  for (const NodeId node : nodes) {
    if (configuration.find_member(node) == nullptr) {
      return absl::InvalidArgumentError(fmt::format("node {} is not a member", node));
    }
  }
  for (Member& member : configuration.members) {
    const bool is_listed = contains(nodes, member.peer.node);
    if (is_listed && member.role == MemberRole::Learner) member.role = MemberRole::IncomingVoter;
    if (!is_listed && member.role == MemberRole::Voter) member.role = MemberRole::OutgoingVoter;
  }
  leadership_.preferred_successor = successor;
  if (configuration.is_joint()) append_configuration(std::move(configuration));
  return absl::OkStatus();
}

void Raft::append_configuration(Configuration configuration) {
  ++configuration.version;
  log_.append_entry(
      make_configuration_entry({hard_state_.term, get_last_index() + 1}, configuration));
  update_followers();
  update_confirmed_round();
  send_read_round_to_all();
}

void Raft::update_followers() {
  Followers followers;
  for (const Member& member : get_configuration().members) {
    if (const Follower* existing = find_follower(member.peer)) {
      followers.push_back(*existing);
      followers.back().member = member;
    } else {
      const bool is_down = member.peer != self_ && environment_.is_node_down(member.peer.node);
      followers.push_back({member, Progress(log_, is_down)});
    }
  }
  followers.swap(leadership_.followers);
  for (const Follower& previous : followers) {
    if (find_follower(previous.member.peer) == nullptr) {
      send_message(previous.member.peer, {.kind = MessageKind::LeaderAbsent});
    }
  }
}

// An outgoing leader leaves this step to its successor, so a leader is always a voter.
void Raft::leave_joint_configuration() {
  if (!is_configuration_committed() || leadership_.transfer_deadline != no_deadline) return;
  if (is_in_voter_set(find_follower(self_)->member, VoterSet::New)) {
    Configuration configuration = get_configuration();
    boost::remove_erase_if(configuration.members, [](const Member& member) {
      return member.role == MemberRole::OutgoingVoter;
    });
    for (Member& member : configuration.members) {
      if (member.role == MemberRole::IncomingVoter) member.role = MemberRole::Voter;
    }
    append_configuration(std::move(configuration));
    return;
  }
  const NodeId preferred_node = std::exchange(leadership_.preferred_successor, {});
  const auto get_rank = [&](const Follower& follower) {
    const bool is_eligible =
        is_in_voter_set(follower.member, VoterSet::New) && follower.progress.is_replicating();
    const Index index = is_eligible ? follower.progress.get_counted_index() : 0;
    const NodeId node = follower.member.peer.node;
    return std::tuple(index > 0, !has_refused_transfer(node), node == preferred_node, index);
  };
  const Follower& successor = *std::ranges::max_element(leadership_.followers, {}, get_rank);
  if (std::get<0>(get_rank(successor))) start_transfer(successor.member.peer);
}

absl::Status Raft::transfer_leadership(NodeId node) {
  if (is_leader() && (node == self_.node || node == leadership_.transfer_target.node)) {
    return absl::OkStatus();
  }
  const Member* member = get_configuration().find_member(node);
  if (member == nullptr || !is_in_voter_set(*member, VoterSet::New)) {
    return absl::InvalidArgumentError(fmt::format("node {} is not a voter", node));
  }
  RETURN_IF_ERROR(check_stable_leadership());
  if (find_follower(member->peer)->progress.is_down()) {
    return absl::FailedPreconditionError(fmt::format("node {} is down", node));
  }
  start_transfer(member->peer);
  return absl::OkStatus();
}

void Raft::start_transfer(Peer target) {
  leadership_.transfer_target = target;
  leadership_.is_timeout_now_sent = false;
  leadership_.transfer_deadline = environment_.get_time() + transfer_timeout;
}

// Waits for the commit index too, so that this leader can still answer all of its proposals.
void Raft::continue_transfer() {
  const Peer target = leadership_.transfer_target;
  if (leadership_.is_timeout_now_sent || commit_index_ < get_last_index() ||
      find_follower(target)->progress.get_counted_index() < get_last_index()) {
    return;
  }
  leadership_.is_timeout_now_sent = true;
  send_message(target, {.kind = MessageKind::TimeoutNow,
                        .commit_index = commit_index_,
                        .sequence = is_transfer_mandatory() ? 1U : 0U});
}

bool Raft::has_refused_transfer(NodeId node) const {
  return std::ranges::any_of(leadership_.transfer_refusals, [&](const auto& refusal) {
    return refusal.first == node &&
           environment_.get_time() < refusal.second + transfer_refusal_duration;
  });
}

// An outgoing leader needs a successor. It asks a member again only if every other has refused too.
bool Raft::is_transfer_mandatory() {
  return !is_in_voter_set(find_follower(self_)->member, VoterSet::New) &&
         has_refused_transfer(leadership_.transfer_target.node);
}

void Raft::handle_transfer_refusal(Peer sender) {
  if (sender != leadership_.transfer_target) return;
  const MonotonicTime now = environment_.get_time();
  leadership_.transfer_deadline = is_transfer_mandatory() ? now + transfer_timeout : no_deadline;
  leadership_.transfer_target = {};
  std::erase_if(leadership_.transfer_refusals,
                [&](const auto& refusal) { return refusal.first == sender.node; });
  leadership_.transfer_refusals.emplace_back(sender.node, now);
}

void Raft::on_transfer_deadline(MonotonicTime now) {
  leadership_.transfer_deadline = no_deadline;
  if (Follower* target = find_follower(std::exchange(leadership_.transfer_target, {}))) {
    target->progress.resynchronize();  // It may have been chosen from outdated progress.
    leadership_.transfer_deadline = now + transfer_timeout;
  }
}

}  // namespace hivegraph::raft
