#pragma once

#include <absl/container/btree_map.h>

#include <vector>

#include "cluster/administration.h"
#include "cluster/metadata_cache.h"
#include "cluster/node_context.h"
#include "cluster/peer_client.h"
#include "cluster/reactor_stores.h"

namespace hivegraph::cluster {

struct ReplicaReport {
  MetadataVersion metadata_version = 0;
  // The replicas that lead, are damaged, quarantined or far behind in a replay, or know of no
  // reachable leader. Each is an encoded ShardStatus, so that no reactor decodes those of the whole
  // cluster.
  std::string encoded_replicas;
  NodeRecord node;  // As configured, which the metadata may not show yet.
  Slowness slowness = Slowness::None;
  uint64_t superseded_history_count = 0;
  bool is_starting = false;  // Its replicas may not vote yet.
  bool is_stopping = false;
  // The packed ShardIds of all of its replicas. Nodes below cluster version 4 omit it.
  std::optional<std::string> packed_shard_ids;
  std::vector<NodeId> unreachable_peers;  // See NodeStatus.
  bool was_data_directory_empty = false;
  uint64_t superseded_log_tail_count = 0;
  bool is_verifying = false;  // Its replicas serve, but can still turn out to be damaged.
};

using ReplicaReports = absl::btree_map<NodeId, ReplicaReport>;  // Of the nodes that answered.

// Takes microseconds for each shard, so reactors must not call it.
ClusterStatus summarize_reports(const ClusterView& view, const ChangePage& directory,
                                const ReplicaReports& reports);

// Returns the shards with a replica on `nodes` that have no live, up-to-date and connected majority
// without them, now or after a move in progress. That includes every unavailable shard, because no
// leader has confirmed its route, and it can have moved to `nodes`.
std::vector<ShardId> find_dependent_shards(const ClusterStatus& status,
                                           const std::vector<NodeId>& nodes);
inline std::vector<ShardId> find_dependent_shards(const ClusterStatus& status, NodeId node) {
  return find_dependent_shards(status, std::vector{node});
}

class Gossip;

// Asks every node for the state of its replicas, and answers such requests. In a cluster of more
// than `max_direct_node_count` nodes, each of about sqrt(node count) delegates asks a share of
// them.
class StatusCollector {
 public:
  StatusCollector(NodeContext& context, PeerClient& peer_client, ReactorStores& stores,
                  MetadataCache& cache, Gossip& gossip);

  Task<ReplicaReports> collect_reports();
  // Collects the status and passes it to `inspect`, which runs on another thread.
  Task<> inspect_status(StatusInspector inspect);
  // Applies find_dependent_shards() to every node that `address_or_id` can refer to.
  ResultTask<std::vector<ShardId>> list_dependent_shards(std::string address_or_id);

 private:
  ResultTask<ReplicaReport> create_report();
  Task<> inspect_reports(Callback<const ClusterStatus&, const ReplicaReports&> inspect);
  Task<ReplicaReports> query_directly(std::vector<NodeId> nodes);
  ResultTask<ReplicaReports> serve_delegation(std::vector<NodeId> nodes);
  Task<ReplicaReports> query_through_delegates(std::vector<NodeId> nodes,
                                               std::vector<NodeId> delegates);
  Task<ReplicaReports> query_large_cluster(std::vector<NodeId> nodes);
  Task<ReplicaReports> query_known_nodes();

  NodeContext& context_;
  PeerClient& peer_client_;
  ReactorStores& stores_;
  MetadataCache& cache_;
  Gossip& gossip_;
  Executor& executor_;
};

}  // namespace hivegraph::cluster
