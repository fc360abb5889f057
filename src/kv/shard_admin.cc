#include "kv/shard_admin.h"

#include "base/codec.h"

namespace hivegraph::kv {

std::vector<ReplicaId> list_voter_replicas(const raft::Configuration& configuration) {
  std::vector<ReplicaId> voters;
  for (const auto& [peer, role] : configuration.members) {
    if (role != raft::MemberRole::Learner) voters.push_back(peer.replica);
  }
  return voters;
}

void send_admin_request(Router& router, std::string_view key, const AdminRequest& request,
                        MonotonicTime deadline, Callback<absl::StatusOr<ShardStatus>> on_done) {
  router.send_request(
      key, encode(request),
      {.kind = RequestKind::Admin, .priority = Priority::Critical, .deadline = deadline},
      [on_done = std::move(on_done)](const absl::StatusOr<std::string_view>& reply) mutable {
        on_done(reply.ok() ? decode<ShardStatus>(*reply) : reply.status());
      });
}

}  // namespace hivegraph::kv
