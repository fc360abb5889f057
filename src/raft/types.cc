#include "raft/types.h"

#include <algorithm>

namespace hivegraph::raft {

bool Configuration::is_joint() const {
  return std::ranges::any_of(members, [](const Member& member) {
    return member.role == MemberRole::IncomingVoter || member.role == MemberRole::OutgoingVoter;
  });
}

const Member* Configuration::find_member(NodeId node) const {
  for (const Member& member : members) {
    if (member.peer.node == node) return &member;
  }
  return nullptr;
}

const Member* Configuration::find_member(ReplicaId replica) const {
  for (const Member& member : members) {
    if (member.peer.replica == replica) return &member;
  }
  return nullptr;
}

}  // namespace hivegraph::raft
