#include "kv/rebalancing/snapshot_receiver.h"

#include "base/codec.h"
#include "base/logging.h"
#include "kv/rebalancing/free_space.h"
#include "kv/transfer_weight.h"

namespace hivegraph::kv {
namespace {

constexpr size_t max_transfer_count = max_incoming_transfer_weight / max_transfer_weight;
constexpr Duration expiry_interval = 5s;
constexpr Duration warning_interval = 1min;

// A shard keeps its start key for life, so another, newer shard covers that key only after a merge.
bool is_superseded(const ShardDescriptor& local, const ShardDescriptor& received,
                   const ReplicaSet& replicas) {
  if (local.epoch >= received.epoch) return false;
  if (local.range.start != received.range.start) return local.range.start > received.range.start;
  // The preceding replica needs this one until it is past the merge. The collector cannot decide
  // that while the received shard has no majority without this node.
  const Replica* preceding = replicas.find_preceding_replica(local.range.start);
  return preceding != nullptr && preceding->get_descriptor().epoch >= received.epoch;
}

// A snapshot from after a split deletes the right half. The majority that logged the split must
// apply it instead, or that half could be left on one disk. Returns whether one is still unapplied.
bool commit_logged_splits(Replica& receiver, const ShardState& received) {
  for (const raft::Position position : received.recent_split_positions) {
    if (position.index < receiver.get_applying_index() ||
        !receiver.get_raft().contains_position(position)) {
      continue;
    }
    receiver.deliver_to_raft([&](raft::Raft& raft) { raft.advance_commit_index(position.index); });
  }
  return receiver.has_unapplied_split();
}

// A failed write stops the node, so snapshots leave half of the reserve to the log and checkpoints.
// One that shrinks `replaced_bytes` of replicas may be all that can free the disk, and leaves less.
// The first chunk needs space for the whole shard. Blocks.
bool has_disk_space(const StoreContext& context, const SnapshotChunk& chunk,
                    const SnapshotHeader& header, int64_t replaced_bytes) {
  const uint64_t size_bytes =
      std::max(chunk.header ? chunk.header->state.size_bytes : 0, std::ssize(chunk.rows));
  const uint64_t reserve_divisor = header.state.size_bytes < replaced_bytes / 8 * 7 ? 16 : 2;
  return has_free_space(context, size_bytes, reserve_divisor);
}

// Only one entry names a new shard, so that shard's snapshot proves the entry committed.
void commit_creating_split(Replica& parent, ShardId right_shard) {
  const raft::Raft& log = parent.get_raft();
  for (raft::Index index = log.get_commit_index() + 1; index <= log.get_last_index(); ++index) {
    const raft::Entry& entry = log.get_entry(index);
    if (!is_control_entry(entry)) continue;
    const auto command = decode_trusted<ControlCommand>(parse_entry_payload(*entry.payload).body);
    if (command.kind != ControlKind::Split || command.right_shard != right_shard) continue;
    return parent.deliver_to_raft([&](raft::Raft& raft) { raft.advance_commit_index(index); });
  }
}

}  // namespace

SnapshotReceiver::SnapshotReceiver(StoreContext& context, ReplicaSet& replicas,
                                   ReplicaReplacer& replacer, ReplicaCollector& collector,
                                   CacheWarmer& warmer)
    : context_(context),
      replicas_(replicas),
      replacer_(replacer),
      collector_(collector),
      warmer_(warmer),
      write_executor_(
          context.runtime.create_executor("snapshot-write", 1, Runtime::JobPriority::Background)),
      expiry_timer_(context.reactor.create_timer([this] { discard_transfers(ShardId{}); })) {}

absl::Status SnapshotReceiver::check_offer(const TransferOffer& offer) {
  RETURN_IF_ERROR(check_installation({.receiver = offer.receiver, .state = offer.state}).status());
  const size_t other_count = std::ranges::count_if(transfers_, [&](const auto& entry) {
    return entry.second.header.state.descriptor.id != offer.state.descriptor.id;
  });
  if (other_count < max_transfer_count) return absl::OkStatus();
  return absl::ResourceExhaustedError("too many snapshots are being received");
}

Task<absl::Status> SnapshotReceiver::receive_chunk(std::string request) {
  const auto chunk = decode_trusted<SnapshotChunk>(request);
  if (chunk.header && !transfers_.contains(chunk.transfer_id)) {
    CO_RETURN_IF_ERROR(begin_transfer(chunk.transfer_id, *chunk.header));
  }
  const auto entry = transfers_.find(chunk.transfer_id);
  if (entry == transfers_.end() || chunk.sequence > entry->second.next_sequence) {
    co_return absl::NotFoundError("the transfer was discarded");
  }
  Transfer& transfer = entry->second;
  if (transfer.is_writing) co_return absl::UnavailableError("a chunk is still being written");
  if (chunk.sequence < transfer.next_sequence) co_return absl::OkStatus();
  ++transfer.next_sequence;

  transfer.machine_state.append(chunk.machine_state);
  if (chunk.header && chunk.is_last) {
    transfer.rows.rows = chunk.rows;
  } else if (!chunk.rows.empty()) {
    if (!transfer.rows.batch) transfer.rows.batch = context_.engine.create_batch();
    transfer.is_writing = true;
    const ShardDescriptor& shard = transfer.header.state.descriptor;
    int64_t replaced_bytes = 0;
    for (const Replica* replica : replicas_.list_overlapping_replicas(shard.range)) {
      replaced_bytes += replica->get_state().size_bytes;
    }
    bool has_space = false;
    co_await context_.run_background_job(write_executor_, WorkClass::Transfer, [&] {
      has_space = has_disk_space(context_, chunk, transfer.header, replaced_bytes);
      return has_space ? put_rows(chunk.rows, *transfer.rows.batch) : absl::OkStatus();
    });
    transfer.is_writing = false;
    if (!has_space) {
      if (context_.reactor.get_time() >= next_warning_time_) {
        next_warning_time_ = context_.reactor.get_time() + warning_interval;
        log_warning("shard {}: the disk has no space for its snapshot", shard.id);
      }
      discard_transfers(shard.id);
      co_return absl::ResourceExhaustedError("the receiver is short of disk space");
    }
  }
  const MonotonicTime now = context_.reactor.get_time();
  transfer.expiry_time = now + get_resumption_timeout(now - transfer.start_time) + expiry_interval;
  if (!chunk.is_last) co_return absl::OkStatus();
  co_return co_await finish_transfer(std::move(transfers_.extract(entry).mapped()));
}

absl::Status SnapshotReceiver::begin_transfer(uint64_t transfer_id, const SnapshotHeader& header) {
  RETURN_IF_ERROR(check_offer({.receiver = header.receiver, .state = header.state}));
  discard_transfers(header.state.descriptor.id);
  transfers_[transfer_id] = {header, context_.reactor.get_time()};
  expiry_timer_->schedule_after(expiry_interval);
  return absl::OkStatus();
}

absl::StatusOr<std::vector<Replica*>> SnapshotReceiver::check_installation(
    const SnapshotHeader& header) {
  const ShardDescriptor& descriptor = header.state.descriptor;
  Replica* receiver = replicas_.find_replica(descriptor.id);
  if (!context_.is_started() || !receiver || receiver->get_name().replica != header.receiver ||
      receiver->is_suspended() || replacer_.is_range_reserved(descriptor.range)) {
    return absl::FailedPreconditionError("the receiving replica is not ready");
  }
  if (commit_logged_splits(*receiver, header.state)) {
    return absl::FailedPreconditionError("the receiving replica must first apply a split");
  }
  std::vector<Replica*> others = replicas_.list_overlapping_replicas(descriptor.range);
  std::erase(others, receiver);
  for (Replica* other : others) {
    const ShardDescriptor& overlapping = other->get_descriptor();
    const KeyRange& range = overlapping.range;
    if (!is_remnant(*other)) {
      commit_creating_split(*other, descriptor.id);
      if (!other->is_suspended() && !other->has_unapplied_split() &&
          is_superseded(overlapping, descriptor, replicas_))
        continue;
      collector_.check_blocking_replica(*other, descriptor);
    } else if (const std::string& key = descriptor.range.start; range.start < key) {
      replacer_.destroy_replica(*other, merged_shard_tombstone,
                                {{range.start, key}, {key, range.end}});
    } else if (!other->is_suspended()) {
      continue;
    }
    return absl::FailedPreconditionError(fmt::format("shard {} still overlaps it", overlapping.id));
  }
  return others;
}

Task<absl::Status> SnapshotReceiver::finish_transfer(Transfer transfer) {
  absl::StatusOr<std::vector<Replica*>> merged_replicas = check_installation(transfer.header);
  const ShardId shard = transfer.header.state.descriptor.id;
  Replica* receiver = replicas_.find_replica(shard);
  if (merged_replicas.ok() && receiver->get_raft().needs_snapshot(transfer.header.position)) {
    const bool should_warm = !transfer.header.is_sender_cache_full;
    co_await replacer_.install_snapshot(*receiver, *merged_replicas, std::move(transfer.header),
                                        std::move(transfer.machine_state),
                                        std::move(transfer.rows));
    // The leader sends entries only after the response.
    if (should_warm) {
      co_await warmer_.warm_shard(shard, Runtime::JobPriority::Background);
    } else {
      warmer_.mark_uncached(shard);
    }
    co_return absl::OkStatus();
  }
  // Installing a position that the log contains would drop acknowledged entries.
  discard_batch(std::move(transfer.rows.batch));
  co_return merged_replicas.status();
}

void SnapshotReceiver::discard_batch(std::shared_ptr<storage::BatchWriter> batch) {
  write_executor_.submit([batch = std::move(batch)] {});  // Removing its file blocks.
}

void SnapshotReceiver::discard_transfers(ShardId shard) {
  for (auto entry = transfers_.begin(); entry != transfers_.end();) {
    Transfer& transfer = entry->second;
    if (!transfer.is_writing && (transfer.header.state.descriptor.id == shard ||
                                 context_.reactor.get_time() >= transfer.expiry_time)) {
      discard_batch(std::move(transfer.rows.batch));
      entry = transfers_.erase(entry);
    } else {
      ++entry;
    }
  }
  if (!transfers_.empty()) expiry_timer_->schedule_after(expiry_interval);
}

}  // namespace hivegraph::kv
