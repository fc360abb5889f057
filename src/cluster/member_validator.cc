#include "cluster/member_validator.h"

#include "cluster/placement/load_tracker.h"
#include "cluster/shard_operations.h"

namespace hivegraph::cluster {

MemberValidator::MemberValidator(NodeContext& context, PeerClient& peer_client,
                                 ReactorStores& stores, MetadataCache& cache,
                                 MetadataClient& client, Gossip& gossip)
    : context_(context),
      peer_client_(peer_client),
      cache_(cache),
      client_(client),
      gossip_(gossip) {
  for (size_t index = 0; index < context.runtime.get_reactor_count(); ++index) {
    stores.node_store.get_store(index).set_member_validator(std::bind_front(
        &MemberValidator::validate_for_leader, this, std::ref(context.runtime.get_reactor(index))));
  }
}

StatusTask MemberValidator::validate_for_leader(Reactor& leader_reactor, kv::ShardDescriptor shard,
                                                std::vector<NodeId> new_nodes) {
  co_await switch_to(context_.reactor);
  co_await update_cache(std::move(shard), new_nodes);
  const absl::Status status = co_await validate_nodes(std::move(new_nodes));
  co_await switch_to(leader_reactor);
  co_return status;
}

StatusTask MemberValidator::validate_nodes(std::vector<NodeId> nodes) {
  for (const NodeId node : nodes) {
    const NodeRecord* record = cache_.get_view()->find_node(node);
    if (record && record->state != NodeState::Active) {
      co_return absl::FailedPreconditionError(fmt::format(
          "target node {} is being decommissioned or was removed", record->client_address));
    }
    const auto report = co_await peer_client_.call_peer(node, report_load_method, 0);
    if (report.ok() ? report->is_stopping : absl::IsFailedPrecondition(report.status())) {
      co_return absl::FailedPreconditionError(fmt::format("target node {} is stopping", node));
    }
  }
  co_return absl::OkStatus();
}

// Repair must continue without the metadata shard. No decommission starts or ends meanwhile, and
// the nodes that take part in the move supply the earlier ones.
Task<> MemberValidator::update_cache(kv::ShardDescriptor shard, std::vector<NodeId> peers) {
  if ((co_await client_.refresh_cache()).ok()) co_return;
  std::ranges::copy(list_voters(shard), std::back_inserter(peers));
  std::erase_if(peers, [this](NodeId peer) { return peer_client_.endpoint.is_peer_down(peer); });
  co_await run_concurrently<absl::Status>(
      std::move(peers), [this](NodeId peer) { return gossip_.pull_changes(peer); });
}

}  // namespace hivegraph::cluster
