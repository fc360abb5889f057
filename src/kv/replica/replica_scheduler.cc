#include "kv/replica/replica_scheduler.h"

#include <boost/container/static_vector.hpp>

namespace hivegraph::kv {
namespace {

constexpr size_t group_size = 16;
constexpr size_t max_entries_per_replica = 2;
// The state machine overlaps the cache misses within a larger entry by itself.
constexpr size_t max_small_entry_size_bytes = kibibyte;

struct DueEntry {
  Replica* replica;
  std::string_view payload;
};

}  // namespace

void ReplicaScheduler::schedule_replica(ShardId shard) {
  if (scheduled_shards_.empty()) reactor_.defer(Phase::Process, [this] { process_replicas(); });
  scheduled_shards_.push_back(shard);
}

// Processing a replica can schedule and destroy others.
void ReplicaScheduler::process_replicas() {
  for (size_t index = 0; index < scheduled_shards_.size();) {
    const size_t count = std::min(group_size, scheduled_shards_.size() - index);
    if (replicas_.exceeds_cpu_cache())
      prefetch_replicas(std::span(scheduled_shards_).subspan(index, count));
    for (const size_t end_index = index + count; index < end_index; ++index) {
      if (Replica* replica = replicas_.find_replica(scheduled_shards_[index]))
        replica->process_events();
    }
  }
  scheduled_shards_.clear();
  on_processed_();
}

// Applying a command follows a chain of six cache misses. Each loop reads what the previous one
// requested, so the chains of the group overlap.
void ReplicaScheduler::prefetch_replicas(std::span<const ShardId> shards) {
  for (const ShardId shard : shards) replicas_.prefetch_lookup(shard);
  boost::container::static_vector<Replica*, group_size> replicas;
  for (const ShardId shard : shards) {
    Replica* replica = replicas_.find_replica(shard);
    if (!replica) continue;
    replicas.push_back(replica);
    replica->prefetch_raft_state();
    replica->prefetch_applier_state();
  }

  boost::container::static_vector<DueEntry, group_size * max_entries_per_replica> entries;
  for (Replica* replica : replicas) {
    replica->prefetch_leader_state();
    if (!replica->has_unapplied_commits() || !replica->is_initialized()) continue;
    prefetch_state_machine(replica->get_state_machine());
    const raft::Raft& raft = replica->get_raft();
    const raft::Index applied_index = replica->get_applied_index();
    const raft::Index last_index =
        std::min(raft.get_commit_index(), applied_index + max_entries_per_replica);
    for (raft::Index index = applied_index + 1; index <= last_index; ++index) {
      const raft::Entry& entry = raft.get_entry(index);
      if (entry.kind != raft::EntryKind::Command) continue;
      const std::string_view payload = *entry.payload;
      entries.push_back({replica, payload});
      prefetch_range(payload.begin(), payload.substr(0, max_small_entry_size_bytes).end());
    }
  }

  for (const DueEntry& entry : entries) {
    const EntryPayload payload = parse_entry_payload(entry.payload);
    if (payload.kind != PayloadKind::Commands || payload.body.size() > max_small_entry_size_bytes)
      continue;
    parse_commands(payload.body, commands_);
    // Only a leader indexes its deltas by page.
    const bool has_index = entry.replica->get_leader() != nullptr;
    entry.replica->get_state_machine().prefetch_commands(
        commands_, has_index ? &prefetcher_.get_keys() : nullptr);
    if (has_index) prefetcher_.assign_keys(*entry.replica->find_rows(), /*is_read=*/false);
  }
  prefetcher_.flush_keys();
}

}  // namespace hivegraph::kv
