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
  // The replicas that lead, are damaged or far behind in a replay, or know of no reachable leader.
  std::vector<kv::ShardStatus> replicas;
  NodeRecord node;  // As configured, which the metadata may not show yet.
};

using ReplicaReports = absl::btree_map<NodeId, ReplicaReport>;  // Of the nodes that answered.

ClusterStatus summarize_reports(const ClusterView& view, const std::vector<kv::Route>& directory,
                                const ReplicaReports& reports);

// Returns the shards with a voter on `node` that have no live, up-to-date majority without it.
std::vector<ShardId> find_dependent_shards(const ClusterStatus& status, NodeId node);

class Gossip;

// Asks every node for the state of its replicas, and answers such requests. In a cluster of more
// than `max_direct_node_count` nodes, each of about sqrt(node count) delegates asks a share of
// them.
class StatusCollector {
 public:
  StatusCollector(NodeContext& context, PeerClient& peer_client, ReactorStores& stores,
                  MetadataCache& cache, Gossip& gossip);

  Task<ReplicaReports> collect_reports();
  ClusterStatus create_status(const ReplicaReports& reports) const;
  Task<ClusterStatus> collect_status();
  // Applies find_dependent_shards() to every node that `address_or_id` can refer to.
  ResultTask<std::vector<ShardId>> list_dependent_shards(std::string address_or_id);

 private:
  ResultTask<ReplicaReport> create_report();
  // Like create_status(), but asks again if a shard seems to be in an election.
  Task<ClusterStatus> confirm_status(const ReplicaReports& reports);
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
};

}  // namespace hivegraph::cluster
