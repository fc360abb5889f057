#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>
#include <list>
#include <memory>
#include <vector>

#include "kv/persistence/checkpointer.h"
#include "kv/persistence/replica_extractor.h"
#include "kv/persistence/superseded_replica.h"
#include "kv/rebalancing/shard_lineage.h"
#include "kv/replica/forced_recovery.h"
#include "kv/replica/transfer_protocol.h"

namespace hivegraph::kv {

// The keys of a new replica: staged in a batch or, if they are few, in memory.
struct ReplacementRows {
  std::shared_ptr<storage::BatchWriter> batch;
  std::string rows;  // As in SnapshotChunk.
};

absl::Status put_rows(std::string_view rows, storage::BatchWriter& batch);

// Whether a split or merge is among the unapplied entries, committed or not.
bool has_logged_range_change(Replica& replica);

// Such a replica has missed no split, and has followed its group's history to the end.
bool has_logged_removal(Replica& replica);

// See unassigned_epoch.
bool is_remnant(const Replica& replica);

// Creates and destroys replicas, and replaces them by snapshots. These are the only changes of the
// engine that bypass the cache. Each is atomic, and the old replicas stay suspended until it
// commits. Concurrent changes without a staged batch share one, because a commit takes several
// syncs.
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

  // Creates a replica whose keys, if it has any, are all in the engine.
  Replica& add_replica(ReplicaRecord record, std::string_view machine_state = "");

  // For a replica that is about to be destroyed or replaced. `history` is that of its shard's
  // leader.
  void compare_history(Replica& replica, const raft::TermHistory& history);

  // Does nothing if the replica is suspended or has an unapplied split, or if that needs a
  // checkpoint during the replay. The collector repeats it.
  void destroy_replica(Replica& replica, ReplicaId tombstone,
                       const std::vector<KeyRange>& kept_ranges);
  // For one whose group has removed it. Keeps all keys unless the replica has logged that removal.
  void destroy_replica(Replica& replica, ReplicaId tombstone);
  // Turns the keys into a remnant. The replica stays a voter, and awaits a snapshot.
  Task<> reset_replica(Replica& replica);
  // Deletes keys that no replica owns.
  void discard_range(const KeyRange& range);

  // `merged_replicas` overlap it and have been merged away. None
  // of the replicas may be suspended.
  Task<> install_snapshot(Replica& replica, std::vector<Replica*> merged_replicas,
                          SnapshotHeader header, std::string machine_state, ReplacementRows rows);

  // See Store::create_initial_replicas. `descriptors` are those with a replica on this reactor.
  Task<> install_initial_replicas(std::vector<ShardDescriptor> descriptors);
  // See Store::recover_replica.
  Task<absl::Status> recover_local_replica(ForcedRecovery recovery);
  Task<absl::Status> recover_retired_replica(ForcedRecovery recovery, const RetiredStore& retired);

  // Whether a change in progress affects keys of `range`.
  bool is_range_reserved(const KeyRange& range) const;

 private:
  struct Replacement {
    std::vector<ShardId> old_shards;
    std::vector<KeyRange> deleted_ranges;
    bool may_have_dirty_keys = false;
    LocalWrites writes;
    ReplacementRows rows;
    Callback<> on_committed;
    std::vector<StoredReplica> divergent_replicas;    // Saved before any key is deleted.
    std::optional<ReplicaRecord> unconfirmed_record;  // Likewise.
    std::optional<RetiredStore> remnant_source;
    std::vector<SuppliedRows> supplied_rows;  // For `remnant_source`.
    std::vector<KeyRange> kept_ranges;  // Of `remnant_source`. They follow the keys of `rows`.
    ExtractedParts remnants;
  };

  // Call it once, before the `sources` are retired.
  void keep_ranges(std::vector<Replica*> sources, const std::vector<KeyRange>& ranges,
                   Replacement& replacement);
  Task<std::vector<StoredReplica>> extract_remnants(const RetiredStore& source,
                                                    Replacement& replacement);
  StoredReplica create_remnant(const ExtractedParts::Part& part) const;
  Task<> convert_to_remnants(std::vector<Replica*> sources, RetiredStore store,
                             ForcedRecovery recovery);
  bool is_superseded_by_recovery(const ShardState& state) const;
  void retire_replica(Replica& replica, Replacement& replacement);
  void remove_replica(Replica& replica, ReplicaId tombstone, Replacement& replacement);
  Task<> install_recovered_replica(ReplicaRecord source, std::string machine_state,
                                   const ForcedRecovery& recovery, Replacement replacement);
  Task<> commit_replacement(Replacement replacement);
  Task<> commit_queued_replacements();
  static absl::Status write_replacements(std::span<Replacement> replacements,
                                         storage::BatchWriter& batch);

  StoreContext& context_;
  ReplicaHost& host_;
  ReplicaSet& replicas_;
  Checkpointer& checkpointer_;
  ShardLineage& lineage_;
  absl::flat_hash_set<ShardId> verified_shards_;  // Whose replicas need not be saved.
  std::list<std::vector<KeyRange>> reserved_ranges_;
  std::deque<Replacement> queued_replacements_;
  bool is_committing_ = false;
};

}  // namespace hivegraph::kv
