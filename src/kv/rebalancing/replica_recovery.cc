// The part of ReplicaReplacer that installs the result of a forced recovery.
#include "kv/persistence/replica_export.h"
#include "kv/rebalancing/replica_replacer.h"

namespace hivegraph::kv {
namespace {

// A replica whose log has grown since can have acknowledged entries that the recovery lacks.
bool is_unchanged(Replica* replica, const PreparedRecovery::Source& source) {
  return is_recovery_source(*replica) && !replica->has_unapplied_split() &&
         replica->get_descriptor() == source.descriptor &&
         replica->get_raft().get_last_position() == source.last_position;
}

const KeyRange& get_part_range(const ExtractedPart& part) { return part.state.descriptor.range; }

}  // namespace

Task<absl::Status> ReplicaReplacer::recover_replica(PreparedRecovery recovery) {
  std::vector<KeyRange> ranges;
  ranges.reserve(recovery.replaced_sources.size());
  for (const auto& source : recovery.replaced_sources) ranges.push_back(source.descriptor.range);
  if (recovery.replaced_sources.empty()) {
    if (recovery.parts.empty()) co_return absl::AbortedError("none of the lost keys is intact");
    std::ranges::transform(recovery.parts, std::back_inserter(ranges), get_part_range);
  }
  std::vector<Replica*> sources;
  for (const KeyRange& range : ranges) {
    std::ranges::copy(replicas_.list_overlapping_replicas(range), std::back_inserter(sources));
  }
  if (!context_.is_started() ||
      !std::ranges::equal(sources, recovery.replaced_sources, is_unchanged) ||
      std::ranges::any_of(ranges, std::bind_front(&ReplicaReplacer::is_range_reserved, this))) {
    co_return absl::FailedPreconditionError(
        "the current store has other replicas of its keys than when it was selected");
  }

  Replacement replacement;
  for (Replica* source : sources) {
    // The rows beside the lost ones, and the entries after a stop, can hold acknowledged writes.
    if (recovery.is_lossy) source->mark_divergent();
    remove_replica(*source, source->get_name().replica, replacement);
  }
  if (!recovery.is_lossy) replacement.divergent_replicas.clear();

  const bool is_complete = std::ranges::all_of(recovery.shards, [&](const ShardDescriptor& shard) {
    return std::ranges::count(recovery.parts, shard.range, get_part_range) > 0;
  });
  if (!is_complete) recovery.shards.clear();
  for (ExtractedPart& part : recovery.parts) {
    const auto shard =
        std::ranges::find(recovery.shards, get_part_range(part), &ShardDescriptor::range);
    replacement.new_replicas.push_back(shard == recovery.shards.end()
                                           ? create_remnant(std::move(part))
                                           : create_part_replica(std::move(part), *shard));
  }
  co_await commit_replacement(std::move(replacement));
  for (const ShardDescriptor& shard : recovery.shards) context_.router.update_route({shard});
  co_return is_complete
      ? absl::OkStatus()
      : absl::AbortedError("its intact ranges are now remnants, which the next attempt uses");
}

}  // namespace hivegraph::kv
