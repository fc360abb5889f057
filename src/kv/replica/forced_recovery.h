// Rebuilds key ranges whose majority is lost from one replica. See journal/shard-recovery.md.
#pragma once

#include <vector>

#include "kv/replica/records.h"
#include "runtime/reactor.h"

namespace hivegraph::kv {

// The epoch of a recovered replica until it has applied its log, and of a remnant: a part of a
// former replica that only a recovery can use. Every route supersedes it, so neither ever serves.
inline constexpr uint64_t unassigned_epoch = 0;

// Exceeds the number of range changes that a lost majority can have made without a survivor.
inline constexpr uint64_t recovery_epoch_increment = uint64_t{1} << 24;

struct ForcedRecovery {
  ShardDescriptor source;  // As the surviving replica has applied it.
  // New shards for disjoint parts of that range, in key order. They have the source's lane and one
  // configuration, whose only member is on the survivor's node.
  std::vector<ShardDescriptor> shards;
  std::vector<raft::Entry> later_entries;  // From other logs, by index. They can have gaps.
};

raft::Configuration make_single_voter_configuration(NodeId node);

bool is_range_change(const raft::Entry& entry);

// Sets the source epoch and position in `state`, for a part of the initialized replica `source`.
void record_source(const ReplicaRecord& source, ShardState& state);

// Adds `recovery.later_entries` up to their first gap after the log of `record`. One of a later
// term replaces the uncommitted entries from its index on. Then calls
// truncate_before_range_change().
void append_later_entries(const ForcedRecovery& recovery, ReplicaRecord& record);

raft::Position get_last_position(const ReplicaRecord& record);

// Removes the unapplied entries from the first split or merge on. They depend on other replicas.
void truncate_before_range_change(ReplicaRecord& record);

// Returns a replica that commits the log of `source` and then splits into `recovery.shards`.
ReplicaRecord create_recovered_record(ReplicaRecord source, const ForcedRecovery& recovery,
                                      Reactor& reactor);

}  // namespace hivegraph::kv
