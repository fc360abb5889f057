// Rebuilds key ranges whose majority is lost from one replica. See journal/shard-recovery.md.
#pragma once

#include <vector>

#include "kv/replica/records.h"
#include "runtime/reactor.h"

namespace hivegraph::kv {

// The epoch of a recovered replica until it has applied its log, and of the parts of it that are
// not recovered. Every route supersedes it, so such a replica never serves.
inline constexpr uint64_t unassigned_epoch = 0;

struct ForcedRecovery {
  ShardDescriptor source;  // As the surviving replica has applied it.
  // New shards for disjoint parts of that range, in key order. They have the source's lane and one
  // configuration, whose only member is on the survivor's node.
  std::vector<ShardDescriptor> shards;
};

raft::Position get_last_position(const ReplicaRecord& record);

// Removes the unapplied entries from the first split or merge on. They depend on other replicas.
void truncate_before_range_change(ReplicaRecord& record);

// Returns a replica that commits the log of `source` and then splits into `recovery.shards`.
ReplicaRecord create_recovered_record(ReplicaRecord source, const ForcedRecovery& recovery,
                                      Reactor& reactor);

}  // namespace hivegraph::kv
