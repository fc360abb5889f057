// Rebuilds key ranges whose majority is lost from one replica. See journal/shard-recovery.md.
#pragma once

#include <vector>

#include "kv/replica/records.h"

namespace hivegraph::kv {

// The epoch of a remnant: a part of a former replica that only a recovery can use. Every route
// supersedes it, so it never serves. In store versions 1 to 6, a recovered replica also had it
// until it had applied its log.
inline constexpr uint64_t unassigned_epoch = 0;

// Exceeds the number of range changes that a lost majority can have made without a survivor.
inline constexpr uint64_t recovery_epoch_increment = uint64_t{1} << 24;

struct ForcedRecovery {
  ShardDescriptor source;  // As the surviving replica has applied it.
  // New shards for disjoint parts of that range, in key order. They have the source's lane and one
  // configuration, whose only member is on the survivor's node.
  std::vector<ShardDescriptor> shards;
  bool is_damage_known = false;  // The source was selected although it is damaged.
};

// A key range of stored replicas after they have applied the logs, as far as they can exactly.
struct ExtractedPart {
  ShardState state;  // Of its descriptor, only the range and the lane are valid.
  std::string machine_state;
  slices::ShardImage rows;  // Its files are in the directory of the current store.
};

// The outcome of the replay of a recovery's source.
struct PreparedRecovery {
  struct Source {
    ShardDescriptor descriptor;
    raft::Position last_position;
  };

  std::vector<ShardDescriptor> shards;  // Those of the ForcedRecovery.
  // In key order. Unless each of `shards` has a part with its range, all parts become remnants.
  std::vector<ExtractedPart> parts;
  std::vector<Source> replaced_sources;  // As they were exported. Empty for a retired store.
  // Whether the sources have rows or entries that the parts lack, and so must be kept.
  bool is_lossy = false;
};

raft::Configuration make_single_voter_configuration(NodeId node);

bool is_range_change(const raft::Entry& entry);

// Returns the shard time that `record` has after applying all of its entries.
ClusterTime get_max_cluster_time(const ReplicaRecord& record);

// `descriptor` must have one member, which is on this node.
StoredReplica create_part_replica(ExtractedPart part, ShardDescriptor descriptor);

}  // namespace hivegraph::kv
