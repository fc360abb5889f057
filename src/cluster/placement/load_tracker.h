#pragma once

#include <optional>
#include <vector>

#include "cluster/message_types.h"
#include "cluster/node_context.h"
#include "cluster/peer_client.h"
#include "cluster/placement/leader_intake.h"
#include "cluster/placement/node_condition.h"
#include "cluster/placement/node_load.h"
#include "cluster/reactor_stores.h"

namespace hivegraph::cluster {

struct LoadReport {
  uint64_t fingerprint = 0;
  std::optional<NodeLoad> load;  // Omitted if the request carried the same fingerprint.
  bool is_stopping = false;
};

// Announces the role that the receiver will have in a shard once an action has completed.
struct Reservation {
  ShardId shard{};
  ShardWeight weight;
  ReplicaRole role;
  bool needs_snapshot = false;
  uint64_t size_bytes = 0;
  LeaderOffer leader_offer;  // If `role.is_leader`.
  bool is_repair = false;
  // Reserves only disk space: it changes no load, and is not refused for concurrent transfers.
  bool is_space_only = false;
  NodeId forward_to{};  // If nonzero, the receiver passes the request on, around a broken link.
};

struct ReservationRelease {
  ShardId shard{};
  bool has_succeeded = false;
  NodeId forward_to{};  // See Reservation.
};

inline constexpr PeerMethod<uint64_t, LoadReport> report_load_method{message_types::report_load,
                                                                     1s};
// Yields the load of the shard's group without this reservation, or ResourceExhausted.
inline constexpr PeerMethod<Reservation, GroupLoad> reserve_method{message_types::reserve_capacity,
                                                                   1s};
inline constexpr PeerMethod<ReservationRelease, std::monostate> release_method{
    message_types::release_capacity, 1s};

// Reports the local node's load and grants its capacity. The load includes the actions in progress,
// so leaders that decide concurrently do not all correct the same imbalance.
class LoadTracker {
 public:
  LoadTracker(NodeContext& context, PeerClient& peer_client, ReactorStores& stores,
              const NodeCondition& condition);

  // Recomputes the reported load, and returns the local replicas.
  Task<std::vector<kv::ShardStatus>> measure_load();
  // Returns a hash of the last measured load.
  uint64_t get_fingerprint();

  // Passes a sample to the filter of a shard that this node leads, and returns the load factor.
  int update_load_factor(ShardId shard, double ratio);

 private:
  struct Grant {
    Reservation reservation;
    NodeId owner{};
    MonotonicTime expiry_time;
    bool has_succeeded = false;
    std::vector<NodeId>
        other_owners;  // Of concurrent moves of the shard, of which at most one runs.
  };

  ResultTask<LoadReport> report_load(uint64_t known_fingerprint);
  ResultTask<GroupLoad> reserve_capacity(NodeId owner, Reservation reservation);
  ResultTask<std::monostate> release_capacity(NodeId owner, ReservationRelease release);
  absl::Status check_capacity(const Reservation& reservation) const;
  absl::Status check_disk_space(const Reservation& reservation) const;
  StatusTask pace_leader_transfer(LeaderOffer offer);
  // The load of the group if every unfinished move in the opposite direction fails.
  GroupLoad compute_certain_load(const Reservation& reservation);
  // Changes the load by the effect of `grant`, or reverts that if `sign` is -1.
  void apply_grant(const Grant& grant, int sign);
  void cancel_grant(ShardId shard);
  void add_replica(const kv::ShardStatus& replica);

  NodeContext& context_;
  PeerClient& peer_client_;
  ReactorStores& stores_;
  const NodeCondition& condition_;
  NodeLoad load_;
  bool has_measured_ = false;
  MonotonicTime measurement_expiry_;
  MonotonicTime catch_up_time_;  // When a replica last had many entries to apply.
  LeaderIntake leader_intake_;
  std::optional<uint64_t> fingerprint_;
  absl::btree_map<ShardId, Grant> grants_;
  absl::btree_map<ShardId, LoadFactorFilter> load_factors_;
};

}  // namespace hivegraph::cluster
