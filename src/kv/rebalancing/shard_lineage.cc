#include "kv/rebalancing/shard_lineage.h"

#include <algorithm>

#include "kv/replica/forced_recovery.h"

namespace hivegraph::kv {
namespace {

bool has_applied_all_earlier_splits(Replica& replica) {
  const raft::Raft& raft = replica.get_raft();
  if (raft.get_hard_state().is_quarantined) return false;
  const raft::Position vote_floor = raft.get_hard_state().vote_floor;
  for (raft::Index index = replica.get_applying_index(); index <= vote_floor.index; ++index) {
    if (!raft.contains_position(vote_floor) || is_control_entry(raft.get_entry(index)))
      return false;
  }
  // A frozen shard can have been absorbed, and its range split again, without an entry in its log.
  return replica.get_state().merge_phase != MergePhase::Frozen;
}

}  // namespace

void ShardLineage::record_replica(Replica& replica) {
  if (!has_applied_all_earlier_splits(replica)) return;
  const ShardDescriptor& current = replica.get_descriptor();
  ShardDescriptor& ancestor = replicas_.get_reactor_state()
                                  .ancestors.try_emplace(replica.get_name().shard, current)
                                  .first->second;
  // A shard that has outgrown that range has absorbed every shard that had split off from it.
  if (current.range.end > ancestor.range.end) ancestor = current;
}

bool ShardLineage::is_newer_than_restore(const ShardDescriptor& descriptor) {
  for (Replica* replica : replicas_.list_overlapping_replicas(descriptor.range)) {
    record_replica(*replica);
  }
  return std::ranges::any_of(replicas_.get_reactor_state().ancestors, [&](const auto& entry) {
    const ShardDescriptor& ancestor = entry.second;
    // A remnant belongs to no group, so it has caught up with nothing. Stores can have saved one.
    return ancestor.epoch != unassigned_epoch && ancestor.id != descriptor.id &&
           ancestor.epoch < descriptor.epoch && ancestor.range.contains(descriptor.range.start);
  });
}

}  // namespace hivegraph::kv
