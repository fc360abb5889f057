#include "cluster/recovery/metadata_rebuild.h"

#include <map>

#include "base/logging.h"
#include "cluster/metadata.h"
#include "cluster/metadata_state_machine.h"
#include "cluster/record_file.h"
#include "kv/persistence/shard_scanner.h"

namespace hivegraph::cluster {
namespace {

constexpr Duration join_timeout = 5s;
constexpr Duration invitation_interval = 100ms;

StatusTask invite_until_joined(NodeContext& context, PeerClient& peer_client, Discovery& discovery,
                               std::string address, MonotonicTime deadline) {
  while (context.reactor.get_time() < deadline) {
    co_await sleep_for(context.reactor, invitation_interval);
    CO_ASSIGN_OR_RETURN(const rpc::PeerIdentity identity,
                        co_await peer_client.identify_peer(address));
    if (identity.cluster_id != 0) break;
    CO_RETURN_IF_ERROR((co_await discovery.contact_address(address)).status());
  }
  co_return absl::OkStatus();
}

// Numbers the changes as the state machine does, so the result is a copy that gossip can continue.
absl::StatusOr<Metadata> replay_replica(const kv::StoredReplica& replica,
                                        const kv::ShardState& state) {
  Metadata metadata;
  if (!replica.machine_state.empty()) {
    ASSIGN_OR_RETURN(const auto page, decode<ChangePage>(replica.machine_state));
    for (const auto& change : page.changes) metadata.apply_change(change);
  }
  ClusterTime shard_time = state.shard_time;
  std::vector<std::string_view> commands;
  for (const raft::Entry& entry : replica.record.raft.entries) {
    if (entry.kind != raft::EntryKind::Command) continue;
    const bool is_committed = entry.position.index <= replica.record.raft.commit_index;
    if (!is_committed && metadata.get_version() != 0) break;
    const kv::EntryPayload payload = kv::parse_entry_payload(*entry.payload);
    shard_time = std::max(shard_time, payload.stamp);
    if (payload.kind == kv::PayloadKind::Control) continue;
    kv::parse_commands(payload.body, commands);
    for (const std::string_view command : commands) {
      ASSIGN_OR_RETURN(const auto update, decode<MetadataUpdate>(command));
      // The first update repeats the initial metadata, so it holds even if it never commits.
      metadata.apply_update(update, is_committed ? shard_time.time_since_epoch().count() : 0)
          .IgnoreError();
      if (!is_committed && metadata.get_version() != 0) break;
    }
  }
  return metadata;
}

absl::StatusOr<Metadata> read_retired_metadata(const NodeContext& context,
                                               const NodeFiles& node_files,
                                               std::string_view other_nodes) {
  ASSIGN_OR_RETURN(const auto paths, node_files.directory.list_retired_stores());
  std::map<rpc::ClusterId, Metadata> newest_by_cluster;
  for (const std::string& path : paths) {
    const auto page = read_record_file<ChangePage>(node_files.file_system,
                                                   fmt::format("{}/{}", path, metadata_file_name));
    if (!page.ok()) continue;
    Metadata metadata;
    for (const auto& change : page->changes) metadata.apply_change(change);
    if (metadata.get_version() == 0) continue;
    Metadata& newest = newest_by_cluster[metadata.create_view().cluster_id];
    if (metadata.get_version() > newest.get_version()) newest = std::move(metadata);
  }
  // The predecessor is in no cluster if its identity was lost, or if it never joined one.
  for (auto& [cluster_id, metadata] : newest_by_cluster) {
    if (newest_by_cluster.size() == 1 ||
        metadata.create_view().find_node(context.self.predecessor)) {
      return std::move(metadata);
    }
  }
  if (!newest_by_cluster.empty()) {
    return absl::FailedPreconditionError(fmt::format(
        "node {} has retired stores of {} clusters; move all but one cluster's out of {}",
        context.self.client_address, newest_by_cluster.size(), context.options.data_directory));
  }
  return absl::FailedPreconditionError(fmt::format(
      "node {} belongs to no cluster and has no retired store of one; use the address of {}",
      context.self.client_address, other_nodes));
}

}  // namespace

absl::Status rebuild_metadata_file(FileSystem& file_system, const DataDirectory& directory,
                                   const kv::NodeStore& stores) {
  const kv::StoredReplica* replica = stores.find_recovered_replica(metadata_key);
  if (!replica || !replica->record.state) return absl::OkStatus();
  const std::string path = directory.get_path(metadata_file_name);
  absl::Status status = read_record_payload(file_system, path).status();
  if (!absl::IsNotFound(status) && !absl::IsDataLoss(status)) return status;
  ASSIGN_OR_RETURN(const Metadata metadata, replay_replica(*replica, *replica->record.state));
  if (metadata.get_version() == 0) return absl::OkStatus();
  log_warning("rebuilding {} from the replica of the metadata shard: {}", path, status.ToString());
  return write_record_file(file_system, path, encode(metadata.list_all_changes()));
}

StatusTask resume_retired_cluster(NodeContext& context, PeerClient& peer_client,
                                  NodeFiles& node_files, Discovery& discovery) {
  absl::btree_set<std::string> holders = discovery.get_retired_store_holders();
  holders.erase(context.self.client_address);
  const std::string other_nodes =
      holders.empty() ? "a member, or of a node with a retired store"
                      : fmt::format("a node with a retired store: {}", fmt::join(holders, ", "));
  CO_ASSIGN_OR_RETURN(const Metadata metadata,
                      co_await run_job(node_files.executor, context.reactor, [&] {
                        return read_retired_metadata(context, node_files, other_nodes);
                      }));
  discovery.resume_cluster(metadata);
  const MonotonicTime deadline = context.reactor.get_time() + join_timeout;
  std::vector<NodeRecord> nodes = metadata.create_view().nodes;
  nodes.push_back(context.self);
  const auto wait_until_joined = [&](const NodeRecord& node) {
    return invite_until_joined(context, peer_client, discovery, node.peer_address, deadline);
  };
  co_await run_concurrently<absl::Status>(std::move(nodes), wait_until_joined);
  co_return absl::OkStatus();
}

}  // namespace hivegraph::cluster
