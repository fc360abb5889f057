#include "cluster/placement/reserved_moves.h"

#include "base/containers.h"
#include "cluster/placement/load_tracker.h"
#include "cluster/shard_operations.h"

namespace hivegraph::cluster {
namespace {

// Only the shard's `leader` must reach `target` for a move to succeed.
template <typename Request, typename Response>
ResultTask<Response> call_target(PeerClient& peer_client, NodeId target, NodeId leader,
                                 PeerMethod<Request, Response> method, Request request) {
  absl::StatusOr<Response> response = co_await peer_client.call_peer(target, method, request);
  if (!absl::IsUnavailable(response.status())) co_return response;
  request.forward_to = target;
  co_return co_await peer_client.call_peer(leader, method, request);
}

StatusTask reserve_disk_space(PeerClient& peer_client, std::vector<NodeId> targets, NodeId leader,
                              Reservation reservation) {
  for (const NodeId target : targets) {
    const auto response =
        co_await call_target(peer_client, target, leader, reserve_method, reservation);
    if (response.ok()) continue;
    co_return absl::FailedPreconditionError(fmt::format("node {} cannot receive shard {}: {}",
                                                        target, reservation.shard,
                                                        std::string(response.status().message())));
  }
  co_return absl::OkStatus();
}

}  // namespace

StatusTask change_voters_with_reservations(PeerClient& peer_client, ShardClient& shard_client,
                                           kv::ShardDescriptor shard, std::vector<NodeId> voters) {
  std::vector<NodeId> targets = voters;
  std::erase_if(targets, [&](NodeId node) { return contains(list_voters(shard), node); });
  CO_ASSIGN_OR_RETURN(const kv::ShardStatus current,
                      co_await shard_client.describe_shard(shard.range.start));
  const Reservation reservation{.shard = shard.id,
                                .weight = {.lane = shard.lane},
                                .needs_snapshot = true,
                                .size_bytes = current.size_bytes,
                                .is_space_only = true};
  absl::Status status =
      co_await reserve_disk_space(peer_client, targets, current.route.leader, reservation);
  if (status.ok()) status = co_await shard_client.change_voters(shard, std::move(voters));
  for (const NodeId target : targets) {
    spawn_and_ignore_result(call_target(peer_client, target, current.route.leader, release_method,
                                        ReservationRelease{shard.id, status.ok()}));
  }
  co_return status;
}

StatusTask align_and_merge(PeerClient& peer_client, ShardClient& shard_client,
                           kv::ShardDescriptor left, kv::ShardDescriptor right) {
  if (!std::ranges::is_permutation(list_voters(left), list_voters(right))) {
    CO_RETURN_IF_ERROR(co_await change_voters_with_reservations(
        peer_client, shard_client, std::move(right), list_voters(left)));
  }
  co_return co_await shard_client.merge_following_shard(std::move(left));
}

}  // namespace hivegraph::cluster
