#include "cluster/shard_operations.h"

namespace hivegraph::cluster {

std::vector<NodeId> list_voters(const kv::ShardDescriptor& shard) {
  std::vector<NodeId> voters;
  voters.reserve(shard.configuration.members.size());
  for (const raft::Member& member : shard.configuration.members) {
    if (member.role != raft::MemberRole::Learner) voters.push_back(member.peer.node);
  }
  return voters;
}

std::vector<NodeId> replace_voter(const kv::ShardDescriptor& shard, NodeId source, NodeId target) {
  std::vector<NodeId> voters = list_voters(shard);
  std::erase(voters, source);
  if (target != NodeId{}) voters.push_back(target);
  return voters;
}

bool has_majority(const kv::ShardDescriptor& shard, absl::FunctionRef<bool(NodeId)> is_selected) {
  const auto has_majority_with = [&](raft::MemberRole joint_role) {
    int margin = 0;
    for (const raft::Member& member : shard.configuration.members) {
      if (member.role != raft::MemberRole::Voter && member.role != joint_role) continue;
      margin += is_selected(member.peer.node) ? 1 : -1;
    }
    return margin > 0;
  };
  return has_majority_with(raft::MemberRole::IncomingVoter) &&
         has_majority_with(raft::MemberRole::OutgoingVoter);
}

}  // namespace hivegraph::cluster
