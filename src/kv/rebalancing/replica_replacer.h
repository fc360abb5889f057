#pragma once

#include <absl/container/flat_hash_set.h>

#include <list>
#include <vector>

#include "kv/persistence/checkpointer.h"
#include "kv/persistence/replica_extractor.h"
#include "kv/persistence/superseded_replica.h"
#include "kv/rebalancing/shard_lineage.h"
#include "kv/replica/forced_recovery.h"
#include "kv/replica/transfer_protocol.h"

namespace hivegraph::kv {

// Whether a split or merge is among the unapplied entries, committed or not.
bool has_logged_range_change(Replica& replica);

// Such a replica has missed no split, and has followed its group's history to the end.
bool has_logged_removal(Replica& replica);

// See unassigned_epoch.
bool is_remnant(const Replica& replica);

// Creates and destroys replicas, and replaces them by snapshots. No log record describes these
// changes. Each is atomic, and the old replicas stay suspended until a checkpoint has saved it.
//
// A replica that has missed a split holds keys of other shards, possibly their last copy. A change
// therefore deletes only the keys for which it knows a newer copy, and keeps the rest as remnants.
//
// Invariant: a replica is saved as a superseded history before it is destroyed or replaced, unless
// there is proof that the history of its keys includes its committed entries.
class ReplicaReplacer {
 public:
  ReplicaReplacer(StoreContext& context, ReplicaHost& host, ReplicaSet& replicas,
                  Checkpointer& checkpointer, ShardLineage& lineage)
      : context_(context),
        host_(host),
        replicas_(replicas),
        checkpointer_(checkpointer),
        lineage_(lineage) {}

  // For a replica that is about to be destroyed or replaced. `history` is that of its shard's
  // leader.
  void compare_history(Replica& replica, const raft::TermHistory& history);

  // Does nothing if the replica is suspended or has an unapplied split. The collector repeats it.
  void destroy_replica(Replica& replica, ReplicaId tombstone,
                       const std::vector<KeyRange>& kept_ranges);
  // For one whose group has removed it. Keeps all keys unless the replica has logged that removal.
  void destroy_replica(Replica& replica, ReplicaId tombstone);
  // Turns the keys into a remnant. The replica stays a voter, and awaits a snapshot.
  Task<> reset_replica(Replica& replica);

  // `merged_replicas` overlap it and have been merged away. None
  // of the replicas may be suspended. The state of `image` is that of the state machine.
  Task<> install_snapshot(Replica& replica, std::vector<Replica*> merged_replicas,
                          SnapshotHeader header, slices::ShardImage image);

  // See Store::create_initial_replicas. `descriptors` are those with a replica on this reactor.
  Task<> install_initial_replicas(std::vector<ShardDescriptor> descriptors);
  // See Store::recover_replica.
  Task<absl::Status> recover_replica(PreparedRecovery recovery);

  // Whether a change in progress affects keys of `range`.
  bool is_range_reserved(const KeyRange& range) const;

 private:
  struct Replacement : ReplicaReplacement {
    std::vector<StoredReplica> divergent_replicas;    // Saved before any key is deleted.
    std::optional<ReplicaRecord> unconfirmed_record;  // Likewise.
    std::optional<RetiredStore> remnant_source;
    std::vector<KeyRange> kept_ranges;  // Of `remnant_source`.
  };

  // Call it once, before the `sources` are retired.
  void keep_ranges(std::vector<Replica*> sources, const std::vector<KeyRange>& ranges,
                   Replacement& replacement);
  StoredReplica create_remnant(ExtractedPart part) const;
  bool is_superseded_by_recovery(const ShardState& state) const;
  // Suspends `replica` and makes it an old one. With a zero `tombstone`, its ID can be used again.
  void remove_replica(Replica& replica, ReplicaId tombstone, Replacement& replacement);
  // Returns the new replicas in their order, followed by the remnants.
  Task<std::vector<Replica*>> commit_replacement(Replacement replacement);

  StoreContext& context_;
  ReplicaHost& host_;
  ReplicaSet& replicas_;
  Checkpointer& checkpointer_;
  ShardLineage& lineage_;
  absl::flat_hash_set<ShardId> verified_shards_;  // Whose replicas need not be saved.
  std::list<std::vector<KeyRange>> reserved_ranges_;
};

}  // namespace hivegraph::kv
