#pragma once

#include <memory>
#include <string>
#include <vector>

#include "cluster/administration.h"
#include "cluster/discovery.h"
#include "cluster/metadata_client.h"
#include "cluster/node_context.h"
#include "cluster/node_files.h"
#include "cluster/peer_client.h"
#include "cluster/reactor_stores.h"
#include "cluster/recovery/recovery_fence.h"
#include "cluster/shard_client.h"
#include "cluster/status_collector.h"

namespace hivegraph::cluster {

// Carries out the operations of Administration, which documents them, on the first reactor.
class Administrator {
 public:
  Administrator(NodeContext& context, PeerClient& peer_client, NodeFiles& node_files,
                ReactorStores& stores, ShardClient& shard_client, MetadataCache& cache,
                MetadataClient& client, Discovery& discovery, StatusCollector& collector,
                RecoveryFence& fence);

  StatusTask initialize_cluster(uint32_t replication_factor);
  StatusTask inspect_status(StatusInspector inspect);
  ResultTask<uint64_t> decommission_node(std::string node);
  ResultTask<std::vector<ShardId>> list_dependent_shards(std::string node);
  StatusTask split_shard(ShardId shard, std::string split_key);
  StatusTask merge_shard(ShardId shard);
  StatusTask move_replica(ShardId shard, std::string source_node, std::string target_node);
  StatusTask transfer_leader(ShardId shard, std::string target_node);
  ResultTask<std::vector<kv::ShardDescriptor>> recover_shards(std::vector<std::string> lost_nodes);
  ResultTask<RecoveryPreview> preview_recovery();
  ResultTask<ReplicaComparison> compare_replicas();
  ResultTask<ReplicaComparison> compare_shard(ShardId shard);
  StatusTask create_name(std::string name, std::optional<NameId> id = {});
  StatusTask refresh_view();

  bool is_member() const { return cache_.is_member(); }
  std::string describe_missing_cluster() const { return discovery_.describe_missing_cluster(); }

 private:
  StatusTask wait_until_available();
  StatusTask set_node_state(NodeId node, NodeState state);
  // Sets `following_shard`, unless it is null or `shard` is the last one.
  ResultTask<kv::ShardDescriptor> find_shard(
      ShardId shard, std::optional<kv::ShardDescriptor>* following_shard = nullptr);
  ResultTask<ReplicaComparison> compare_range(KeyRange range);

  NodeContext& context_;
  PeerClient& peer_client_;
  NodeFiles& node_files_;
  ReactorStores& stores_;
  ShardClient& shard_client_;
  MetadataCache& cache_;
  MetadataClient& client_;
  Discovery& discovery_;
  StatusCollector& collector_;
  RecoveryFence& fence_;
};

// Returns the interface for callers on `reactor`. `administrator` runs on `control_reactor`.
std::unique_ptr<Administration> create_administration_proxy(Administrator& administrator,
                                                            Reactor& control_reactor,
                                                            Reactor& reactor);

}  // namespace hivegraph::cluster
