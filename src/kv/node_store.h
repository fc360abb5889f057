#pragma once

#include <memory>
#include <vector>

#include "kv/routing/router.h"
#include "kv/shard_admin.h"
#include "kv/store_options.h"
#include "kv/store_statistics.h"
#include "runtime/task.h"
#include "storage/log.h"

namespace hivegraph::kv {

struct PreparedRecovery;
struct RetiredStore;
struct StoredReplica;

// The replicas of one reactor. Use it on that reactor only.
class Store {
 public:
  virtual ~Store() = default;

  virtual Router& get_router() = 0;
  // Returns false while cluster time may lack a suspension. See SuspensionDetector.
  virtual bool check_cluster_time() = 0;

  // Lets the replicas exchange messages, as soon as they have replayed their logs. Until then they
  // neither vote nor answer.
  virtual void start(Callback<> on_started) = 0;

  // Creates the local replicas of a new cluster's empty shards, of which the first member becomes
  // the leader. Skips shards of other nodes and reactors, and those that exist or once existed.
  // Every member must be given the same descriptor.
  virtual void create_initial_replicas(const std::vector<ShardDescriptor>& descriptors,
                                       Callback<> on_durable) = 0;

  // Lists the replicas that hold data.
  virtual std::vector<ShardStatus> list_replicas() = 0;
  // The same in key order and in short steps, between which shards can split and merge.
  virtual Task<> visit_replicas(Callback<ShardStatus> visit) = 0;

  // `listener` runs when a local replica starts to serve, and when its descriptor changes while it
  // leads. It also receives, without a leader, the routes that can be of a lost history; see
  // Leader::supersede_conflicting_routes(). It must not call this store; it may call the router.
  virtual void set_route_listener(Callback<const Route&> listener) = 0;
  // A leader awaits `validate` before it adds learners, and again before it promotes them.
  virtual void set_member_validator(ValidateMembers validate) = 0;

  // Sets whether the replicas are a raft::Candidacy::LastResort.
  virtual void set_leadership_avoided(bool is_avoided) = 0;
  // Hands over every leadership, now and from now on. Completes when none is left or none can be
  // handed over, within 2 s.
  virtual void drain_leaders(Callback<> on_drained) = 0;

  // Returns the replicas that overlap `ranges` or that can be in a merge, except damaged ones whose
  // history has given way to another.
  virtual RetiredStore export_replicas(const std::vector<KeyRange>& ranges) = 0;
  // Installs the replicas of a forced recovery. Completes once they are durable.
  virtual void recover_replica(PreparedRecovery recovery, Callback<absl::Status> on_done) = 0;
  // Gives the router `routes`. The local replicas that they supersede never serve again, and the
  // other leaders drop their leader-only state. Returns whether any replica is superseded.
  virtual bool fence_replicas(const std::vector<Route>& routes) = 0;
  // Lists the replicas for which raft::Quarantine::needs_confirmation() holds, with their
  // unconfirmed configurations. confirm_shards() ends their quarantines, unless the configuration
  // has changed.
  virtual std::vector<ShardDescriptor> list_unconfirmed_shards() = 0;
  virtual void confirm_shards(const std::vector<ShardDescriptor>& shards) = 0;

  virtual size_t get_split_size_bytes() const = 0;  // See StoreOptions.
  // For the jobs that a client or an operator waits for.
  virtual Executor& get_scan_executor() = 0;

  virtual StoreStatistics get_statistics() const = 0;
  // Takes constant time.
  virtual uint64_t get_lookup_count() const = 0;
};

// The key-value layer of one node: the shared log and a store for each reactor.
class NodeStore {
 public:
  virtual ~NodeStore() = default;

  virtual storage::Log& get_log() = 0;
  virtual slices::SliceDirectory& get_slice_directory() = 0;
  // The greatest stamp among the recovered entries and checkpoints.
  virtual ClusterTime get_recovered_time() const = 0;
  // The other nodes that hold replicas of the recovered shards.
  virtual std::vector<NodeId> get_recovered_peers() const = 0;
  // Returns the recovered replica that holds `key`, or null. Valid until create_stores().
  virtual const StoredReplica* find_recovered_replica(std::string_view key) const = 0;

  // Creates the stores, before the runtime runs. `endpoints` has one element for each reactor.
  // If `is_copy`, the files may be older than what this node once acknowledged, and every replica
  // is quarantined (see raft::HardState), as are later ones unless ShardLineage clears them. The
  // quarantine of the recovered replicas is durable on return.
  virtual absl::Status create_stores(const std::vector<rpc::Endpoint*>& endpoints,
                                     bool is_copy) = 0;
  virtual Store& get_store(size_t reactor_index) = 0;
};

// Reads the manifests in `slice_directory`, and the log. Blocks. Returns DataLoss if either is
// damaged. Damage that a store finds later affects only the replica that owns the rows. Destroy the
// result after the runtime has stopped, and before the endpoints.
absl::StatusOr<std::unique_ptr<NodeStore>> open_node_store(Runtime& runtime,
                                                           const std::string& slice_directory,
                                                           const storage::LogOptions& log_options,
                                                           StoreOptions options);

}  // namespace hivegraph::kv
