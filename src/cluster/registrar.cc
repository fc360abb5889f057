#include "cluster/registrar.h"

#include "cluster/message_types.h"
#include "cluster/metadata_state_machine.h"
#include "cluster/shard_operations.h"

namespace hivegraph::cluster {
namespace {

constexpr PeerMethod<ReplacementRequest, ReplacementCheck> check_method{
    message_types::check_replacement, 15s};
constexpr PeerMethod<std::monostate, std::monostate> ping_method{message_types::ping, 1s};

ResultTask<std::monostate> answer_ping(NodeId /*source*/, std::monostate request) {
  co_return request;
}

// A node that starts without its disk finds an empty directory, as it does on a new disk. Its
// replicas would be rebuilt under the mount point, and hidden once the disk is mounted.
absl::Status validate_store_mount(const NodeContext& context, const NodeRecord& replaced_node) {
  const StoreMount& mount = context.self.store_mount;
  const StoreMount& previous_mount = replaced_node.store_mount;
  if (mount == previous_mount || mount.mount_point.empty() || previous_mount.mount_point.empty() ||
      replaced_node.id == context.self.predecessor ||
      mount.mount_point == context.options.accepted_mount_point) {
    return absl::OkStatus();
  }
  return absl::FailedPreconditionError(fmt::format(
      "node {} had its store on the file system at {}, but --data-dir {} is on another one, at {}, "
      "and lacks that store. Mount the node's disk; to rebuild the node here instead, pass "
      "--accept-mount-point {}",
      replaced_node.client_address, previous_mount.mount_point, context.options.data_directory,
      mount.mount_point, mount.mount_point));
}

}  // namespace

Registrar::Registrar(NodeContext& context, PeerClient& peer_client, MetadataCache& cache,
                     MetadataClient& client)
    : context_(context), peer_client_(peer_client), cache_(cache), client_(client) {
  peer_client.set_handler(ping_method, answer_ping);
  peer_client.set_handler(check_method, [this](NodeId, ReplacementRequest request) {
    return check_replacement(std::move(request));
  });
}

StatusTask Registrar::register_node() {
  MetadataUpdate update{.nodes = {context_.self}};
  if (const NodeRecord* record = cache_.get_view()->find_node(context_.self.id)) {
    update.nodes.front().state = record->state;
    if (record->state == NodeState::Removed || *record == update.nodes.front()) {
      co_return absl::OkStatus();
    }
    if (record->peer_address != context_.self.peer_address) identify_join_addresses();
  }
  update.replaceable_nodes = cache_.get_metadata().list_replaced_nodes(context_.self);
  for (const NodeId id : *update.replaceable_nodes) {
    const absl::Status status = validate_store_mount(context_, *cache_.get_view()->find_node(id));
    if (status.ok()) continue;
    context_.runtime.request_stop(status);
    co_return status;
  }
  if (!update.replaceable_nodes->empty()) {
    CO_RETURN_IF_ERROR(co_await confirm_replacement(*update.replaceable_nodes));
  }
  co_return co_await client_.send_update(std::move(update));
}

// The other nodes can have moved too. A handshake gives each side the other's address.
void Registrar::identify_join_addresses() {
  for (const std::string& address : context_.options.join_addresses) {
    spawn_and_ignore_result(peer_client_.identify_peer(address));
  }
}

StatusTask Registrar::confirm_replacement(std::vector<NodeId> replaced_nodes) {
  ReplacementRequest request{.new_node = context_.self};
  for (const NodeId id : replaced_nodes) {
    request.replaced_nodes.push_back(*cache_.get_view()->find_node(id));
  }
  const kv::Route* route = cache_.get_metadata().get_routes().find_route(metadata_key);
  if (!route) co_return absl::UnavailableError("the metadata shard has no route");
  const auto checks = co_await run_concurrently<absl::StatusOr<ReplacementCheck>>(
      list_voters(route->descriptor),
      [&](NodeId voter) { return peer_client_.call_peer(voter, check_method, request); });
  ReplacementCheck result = ReplacementCheck::Unconfirmed;
  for (const auto& check : checks) result = std::max(result, check.value_or(result));

  if (result == ReplacementCheck::Approved) co_return absl::OkStatus();
  if (result == ReplacementCheck::Unconfirmed) {
    // Gossip cannot update the voters if every node that this one knows has been replaced.
    (co_await client_.refresh_cache()).IgnoreError();
    co_return absl::UnavailableError(fmt::format(
        "none of its voters reaches this node at peer address {}", context_.self.peer_address));
  }
  const absl::Status status = absl::FailedPreconditionError(fmt::format(
      "this node would replace node {}, which is running. Give this node a peer address of its own "
      "(--advertise-host and --peer-listen give {}) and an empty data directory",
      fmt::join(replaced_nodes, " or "), context_.self.peer_address));
  // A node that kept trying would replace the member during that member's next restart.
  if (result == ReplacementCheck::MemberRunning) context_.runtime.request_stop(status);
  co_return status;
}

ResultTask<ReplacementCheck> Registrar::check_replacement(ReplacementRequest request) {
  for (const NodeRecord& member : request.replaced_nodes) {
    if (co_await answers_at_peer_address(member)) co_return ReplacementCheck::MemberRunning;
    const auto reply = co_await peer_client_.call_peer(member.id, ping_method, {});
    if (reply.ok()) co_return ReplacementCheck::MemberMoved;
  }
  const bool is_reachable = co_await answers_at_peer_address(request.new_node);
  co_return is_reachable ? ReplacementCheck::Approved : ReplacementCheck::Unconfirmed;
}

Task<bool> Registrar::answers_at_peer_address(const NodeRecord& node) {
  const auto identity = co_await peer_client_.identify_peer(node.peer_address);
  co_return identity.ok() && identity->node == node.id;
}

}  // namespace hivegraph::cluster
