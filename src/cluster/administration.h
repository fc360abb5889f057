// The operations behind the operator's commands.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "cluster/cluster_view.h"
#include "cluster/slowness.h"
#include "kv/shard_admin.h"

namespace hivegraph::cluster {

struct NodeStatus {
  NodeRecord record;
  bool is_live = false;  // It answered this request.
  uint64_t replica_count = 0;
  uint64_t damaged_replica_count = 0;  // Of those, the ones that wait for a snapshot.
  uint64_t leader_count = 0;
  uint64_t size_bytes = 0;               // Of its replicas.
  double requests_per_second = 0;        // Of the shards that it leads.
  uint64_t replaying_replica_count = 0;  // Far behind in applying their log after a restart.
  Slowness slowness = Slowness::None;
  uint64_t superseded_history_count = 0;  // See DataDirectory.
  uint64_t superseded_log_tail_count = 0;
  bool is_starting = false;
  bool is_stopping = false;
  std::vector<NodeId> unreachable_peers;  // Of the nodes with which it shares a shard.
  // Its process started on an empty data directory, and has replaced a member.
  bool has_replaced_missing_store = false;
  bool is_verifying = false;  // See ReplicaReport.
};

struct ShardReport {
  // The leader's status. For an unavailable shard, only the newest known route, without a leader.
  // `lagging_nodes` also has the voters that their own nodes report as unusable or about to stop.
  kv::ShardStatus status;
  bool is_available = false;  // It has a serving leader and a live majority.
  // Its live, up-to-date voters are in fewer failure domains than the replication factor.
  bool is_under_replicated = false;
};

struct ClusterStatus {
  uint64_t cluster_id = 0;
  uint32_t cluster_version = 0;
  uint32_t replication_factor = 0;
  std::vector<NodeStatus> nodes;    // Ordered by client address. Excludes removed nodes.
  std::vector<ShardReport> shards;  // In key order.
  uint64_t unavailable_shard_count = 0;
  uint64_t under_replicated_shard_count = 0;
  uint64_t unrepaired_shard_count = 0;  // Those whose leaders report ShardStatus::needs_repair.
  ClusterView view;
};

// Runs off the reactors, because even destroying a ClusterStatus takes time for each shard.
using StatusInspector = Callback<const ClusterStatus&>;

struct ReplicaComparison {
  uint64_t shard_count = 0;
  std::vector<kv::ShardDescriptor> divergent_shards;
};

// What a recovery would do now.
struct RecoveryPreview {
  struct Source {
    KeyRange range;
    std::string node;           // Its client address.
    std::string retired_store;  // The path, or empty for the node's current store.
    bool is_damaged = false;    // Other replicas must then supply a part of the range.
  };

  std::vector<Source> sources;  // In key order.
  std::vector<ShardId> shards_without_survivor;
  // The voters of those ranges that do not answer, by client address or else by ID.
  std::vector<std::string> missing_nodes;
};

template <typename T>
using ResultCallback = Callback<absl::StatusOr<T>>;
using StatusCallback = Callback<absl::Status>;

// Belongs to one reactor, on which every completion runs, exactly once and never inside the call.
// Until the node has a cluster, the operations that cannot give it one fail with
// FailedPrecondition. A `node` parameter is a client address, a peer address or a decimal node ID.
class Administration {
 public:
  virtual ~Administration() = default;

  // Creates a cluster of all the nodes that have discovered each other, and completes when it
  // serves. Returns AlreadyExists if there is one. Returns Unavailable, naming the failure domains
  // found, while there are too few: the caller prints the message and calls again.
  virtual void initialize_cluster(uint32_t replication_factor, StatusCallback on_done) = 0;

  // Asks every node, so the result is current and does not depend on the metadata shard. Takes up
  // to about 1 s if a node is silent. On success, `inspect` has run before `on_done`.
  virtual void inspect_status(StatusInspector inspect, StatusCallback on_done) = 0;
  // Copies the status to the caller's reactor, which only tests may delay that long.
  void get_status(ResultCallback<ClusterStatus> on_done);

  // Marks a node as decommissioning and returns the number of replicas that it still has. Call it
  // again until the result is zero, at which point the node is removed. Returns FailedPrecondition
  // if too few failure domains would remain.
  virtual void decommission_node(std::string node, ResultCallback<uint64_t> on_done) = 0;

  // Returns the shards with a replica on `node` that have no up-to-date majority without it.
  virtual void list_dependent_shards(std::string node,
                                     ResultCallback<std::vector<ShardId>> on_done) = 0;

  // An empty `split_key` selects the median.
  virtual void split_shard(ShardId shard, std::string split_key, StatusCallback on_done) = 0;
  // Moves the following shard to the nodes of `shard`, which then absorbs it.
  virtual void merge_shard(ShardId shard, StatusCallback on_done) = 0;
  virtual void move_replica(ShardId shard, std::string source_node, std::string target_node,
                            StatusCallback on_done) = 0;
  virtual void transfer_leader(ShardId shard, std::string target_node, StatusCallback on_done) = 0;

  // Rebuilds each key range that has no usable majority from its most recent surviving replica,
  // which can be quarantined or in a retired store, and returns the new shards. Writes that the
  // replica has not received are lost, and the other replicas never serve again.
  //
  // A node that does not answer may only be restarting. So this returns FailedPrecondition unless
  // `lost_nodes` names every such voter of those ranges that has not been removed or replaced.
  virtual void recover_shards(std::vector<std::string> lost_nodes,
                              ResultCallback<std::vector<kv::ShardDescriptor>> on_done) = 0;
  // Changes no shard. Like a recovery, it exempts the retired stores from deletion.
  virtual void preview_recovery(ResultCallback<RecoveryPreview> on_done) = 0;

  // Compares the checksums of the replicas of every shard.
  virtual void compare_replicas(ResultCallback<ReplicaComparison> on_done) = 0;
  virtual void compare_shard(ShardId shard, ResultCallback<ReplicaComparison> on_done) = 0;

  // Adds `name` to the registry, unless it is there. On success this reactor's view includes it.
  virtual void create_name(std::string name, StatusCallback on_done) = 0;
  // The same with a given ID for a new name. Returns FailedPrecondition if another name has it.
  virtual void create_name_with_id(std::string name, NameId id, StatusCallback on_done) = 0;

  // On success, this reactor's view includes every name created before the call. Use it after a
  // failed lookup. Concurrent calls share one read of the metadata shard. Completes within 4 s.
  virtual void refresh_view(StatusCallback on_done) = 0;

  // The error message of a node without a cluster. It recommends `init` only if that hides no data.
  virtual std::string describe_missing_cluster() const = 0;
};

}  // namespace hivegraph::cluster
