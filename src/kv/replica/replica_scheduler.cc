#include "kv/replica/replica_scheduler.h"

#include <boost/container/small_vector.hpp>
#include <boost/container/static_vector.hpp>

namespace hivegraph::kv {
namespace {

constexpr size_t group_size = 32;
constexpr size_t max_entries_per_replica = 32;
// The state machine overlaps the cache misses within a larger entry by itself.
constexpr size_t max_small_entry_size_bytes = kibibyte;

// A replica's entries become rarer as its reactor has more replicas. With this delay for each of
// them, a batch of a busy reactor has about a dozen entries.
constexpr Duration apply_delay_per_replica = 500us;
constexpr Duration max_apply_delay = 250ms;
constexpr size_t max_apply_batch_bytes = 8 * kibibyte;
// On a reactor with fewer events, the timer of a batch would cost more than the batch saves.
constexpr Duration load_window = 20ms;
constexpr size_t min_busy_event_count = 16;  // In each window.

raft::Index get_last_prefetched_index(Replica& replica) {
  return std::min(replica.get_raft().get_commit_index(),
                  replica.get_applied_index() + max_entries_per_replica);
}

}  // namespace

void prefetch_receivers(const ReplicaSet& replicas, std::span<const RaftEnvelope> envelopes) {
  boost::container::small_vector<std::pair<const raft::Raft*, const raft::Message*>, group_size>
      receivers;
  for (const RaftEnvelope& envelope : envelopes) {
    Replica* replica = replicas.find_replica(envelope.shard);
    if (!replica) continue;
    replica->prefetch_raft_state();
    if (!envelope.message.is_request()) replica->get_raft().prefetch_leader_state();
    receivers.emplace_back(&replica->get_raft(), &envelope.message);
  }
  for (const auto& [raft, message] : receivers) {
    raft->prefetch_entry(message->is_request() ? raft->get_last_index() + 1
                                               : message->durable_index);
  }
}

void ReplicaScheduler::schedule_replica(ShardId shard) {
  scheduled_shards_.push_back(shard);
  ++window_event_count_;
  if (std::exchange(is_deferred_, true)) return;
  update_apply_batch_limits();
  context_.reactor.defer(Phase::Process, [this] {
    process_replicas();
    is_deferred_ = false;
    on_processed_();
  });
}

// The batches of all replicas together take at most a quarter of the memory for entries.
void ReplicaScheduler::update_apply_batch_limits() {
  const MonotonicTime now = context_.reactor.get_time();
  const Duration elapsed = now - window_start_time_;
  if (elapsed < load_window) return;
  window_start_time_ = now;
  const bool is_busy =
      std::exchange(window_event_count_, 0) >= min_busy_event_count * (elapsed / load_window);
  const size_t replica_count = std::max<size_t>(replicas_.get_replica_count(), 1);
  const size_t memory_bytes = context_.get_reactor_share(context_.options.raft_log_size_bytes) / 4;
  context_.apply_batch_limits = {
      .size_bytes = is_busy ? std::min(memory_bytes / replica_count, max_apply_batch_bytes) : 0,
      .delay = std::min<Duration>(replica_count * apply_delay_per_replica, max_apply_delay)};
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
}

// Applying a command follows a chain of six cache misses. Each loop reads what the previous one
// requested, so the chains of the group overlap. A replica's input has loaded its Raft state.
void ReplicaScheduler::prefetch_replicas(std::span<const ShardId> shards) {
  boost::container::static_vector<Replica*, group_size> replicas;
  for (const ShardId shard : shards) {
    Replica* replica = replicas_.find_replica(shard);
    if (!replica || replica->can_postpone_apply()) continue;
    replicas.push_back(replica);
    if (replica->get_leader()) {
      replica->get_raft().prefetch_entry(replica->get_raft().get_last_index() + 1);
    }
    replica->prefetch_applier_state();
    replica->prefetch_leader_state();
  }

  for (Replica* replica : replicas) {
    if (!replica->has_unapplied_commits() || !replica->is_initialized()) continue;
    prefetch_state_machine(replica->get_state_machine());
    replica->prefetch_responders();
    const raft::Index last_index = get_last_prefetched_index(*replica);
    for (raft::Index index = replica->get_applied_index() + 1; index <= last_index; ++index) {
      replica->get_raft().prefetch_entry(index);
    }
  }

  due_entries_.clear();
  for (Replica* replica : replicas) {
    const raft::Index last_index = get_last_prefetched_index(*replica);
    for (raft::Index index = replica->get_applied_index() + 1; index <= last_index; ++index) {
      const raft::Entry& entry = replica->get_raft().get_entry(index);
      if (entry.kind != raft::EntryKind::Command) continue;
      const std::string_view payload = *entry.payload;
      if (payload.size() > max_small_entry_size_bytes) break;
      due_entries_.push_back({replica, payload});
      prefetch_range(payload.begin(), payload.end());
    }
  }

  for (const DueEntry& entry : due_entries_) {
    const EntryPayload payload = parse_entry_payload(entry.payload);
    if (payload.kind != PayloadKind::Commands) continue;
    parse_commands(payload.body, commands_);
    // Only a leader indexes its deltas by page.
    const bool has_index = entry.replica->get_leader() != nullptr;
    entry.replica->get_state_machine().prefetch_commands(
        commands_, has_index ? &row_keys_.get_keys() : nullptr);
    if (has_index) row_keys_.assign_keys(*entry.replica->find_rows(), /*is_read=*/false);
  }
  slices::KeyPrefetcher prefetcher;
  row_keys_.move_keys_to(prefetcher);
  prefetcher.prefetch_all_keys();
}

}  // namespace hivegraph::kv
