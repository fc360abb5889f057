// Rebuilds key ranges whose majority is lost from one replica. See journal/shard-recovery.md.
#pragma once

#include <map>
#include <vector>

#include "kv/persistence/replay_plan.h"
#include "kv/replica/records.h"
#include "runtime/reactor.h"

namespace hivegraph::kv {

// The epoch of a recovered replica until it has applied its log, and of a remnant: a part of a
// former replica that only a recovery can use. Every route supersedes it, so neither ever serves.
inline constexpr uint64_t unassigned_epoch = 0;

// Exceeds the number of range changes that a lost majority can have made without a survivor.
inline constexpr uint64_t recovery_epoch_increment = uint64_t{1} << 24;

// Rows that one replica has reproduced for another, in which they are damaged.
struct SuppliedRows {
  ShardId shard{};
  AppliedPosition position;      // They are valid only for a replica at this position.
  std::vector<KeyRange> ranges;  // `rows` has all keys of these.
  std::map<std::string, std::string> rows;
};

struct ForcedRecovery {
  ShardDescriptor source;  // As the surviving replica has applied it.
  // New shards for disjoint parts of that range, in key order. They have the source's lane and one
  // configuration, whose only member is on the survivor's node.
  std::vector<ShardDescriptor> shards;
  // Also covers the replicas that the logs merge with the source.
  KeyRange replayed_range = source.range;
  bool is_damage_known = false;      // The source was selected despite damage in `replayed_range`.
  std::vector<LoggedEntry> entries;  // From the logs of all nodes.
  std::vector<SuppliedRows> supplied_rows;
};

raft::Configuration make_single_voter_configuration(NodeId node);

bool is_range_change(const raft::Entry& entry);

raft::Position get_last_position(const ReplicaRecord& record);

// Returns the shard time that `record` has after applying all of its entries.
ClusterTime get_max_cluster_time(const ReplicaRecord& record);

// Returns a replica that commits the log of `source`, which must have no split or merge, and then
// splits into `recovery.shards`.
ReplicaRecord create_recovered_record(ReplicaRecord source, const ForcedRecovery& recovery,
                                      Reactor& reactor);

}  // namespace hivegraph::kv
