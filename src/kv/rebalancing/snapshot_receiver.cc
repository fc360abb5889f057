#include "kv/rebalancing/snapshot_receiver.h"

#include "base/codec.h"
#include "base/logging.h"
#include "kv/rebalancing/free_space.h"
#include "kv/rebalancing/transfer.h"
#include "kv/transfer_weight.h"
#include "runtime/paced_job.h"

namespace hivegraph::kv {
namespace {

// Most of their time is spent in writes and syncs.
constexpr size_t write_thread_count = 4;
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
                                   ReplicaReplacer& replacer, ReplicaCollector& collector)
    : context_(context),
      replicas_(replicas),
      replacer_(replacer),
      collector_(collector),
      write_executor_(context.runtime.create_executor("snapshot-write", write_thread_count,
                                                      Runtime::JobPriority::Foreground)),
      expiry_timer_(context.reactor.create_timer([this] { discard_transfers(ShardId{}); })) {}

absl::Status SnapshotReceiver::check_offer(const TransferOffer& offer) {
  RETURN_IF_ERROR(check_installation({.receiver = offer.receiver, .state = offer.state}).status());
  size_t weight = get_transfer_weight(offer.size_bytes);
  for (const auto& [id, transfer] : transfers_) {
    if (transfer.header.state.descriptor.id == offer.state.descriptor.id) continue;
    weight += get_transfer_weight(transfer.header.size_bytes);
  }
  if (weight <= max_incoming_transfer_weight) return absl::OkStatus();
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

  transfer.is_writing = true;
  const absl::Status status =
      co_await run_paced_job(write_executor_, context_.reactor, WorkClass::Snapshot,
                             [&] { return write_chunk(chunk, transfer); });
  transfer.is_writing = false;
  const MonotonicTime now = context_.reactor.get_time();
  if (!status.ok()) {
    // That error concerns the bytes that were sent, and not this node's disk.
    if (!absl::IsInvalidArgument(status)) context_.directory.stop_if_fatal(status);
    if (now >= next_warning_time_) {
      next_warning_time_ = now + warning_interval;
      log_warning("shard {}: discarding its snapshot: {}", transfer.header.state.descriptor.id,
                  status.ToString());
    }
    transfers_.erase(entry);
    co_return status;
  }
  transfer.expiry_time = now + get_resumption_timeout(now - transfer.start_time) + expiry_interval;
  if (!transfer.decoder.is_done()) co_return absl::OkStatus();
  Task<absl::Status> installation =
      finish_transfer(std::move(transfer.header), transfer.decoder.take_image());
  transfers_.erase(entry);
  co_return co_await std::move(installation);
}

absl::Status SnapshotReceiver::begin_transfer(uint64_t transfer_id, const SnapshotHeader& header) {
  RETURN_IF_ERROR(check_offer(
      {.receiver = header.receiver, .state = header.state, .size_bytes = header.size_bytes}));
  discard_transfers(header.state.descriptor.id);
  uint64_t replaced_bytes = 0;
  for (Replica* replica : replicas_.list_overlapping_replicas(header.state.descriptor.range)) {
    replaced_bytes += estimate_snapshot_bytes(*replica);
  }
  const bool frees_space = header.size_bytes < replaced_bytes / 8 * 7;
  transfers_.emplace(transfer_id,
                     Transfer{header, context_.reactor.get_time(), frees_space,
                              slices::SnapshotDecoder(context_.directory, frees_space)});
  expiry_timer_->schedule_after(expiry_interval);
  return absl::OkStatus();
}

// A failed write of the log stops the node, so snapshots leave it half of the reserve, or less if
// they free space. The first chunk needs space for the whole shard.
absl::Status SnapshotReceiver::write_chunk(const SnapshotChunk& chunk, Transfer& transfer) const {
  if (!has_free_space(context_, chunk.header ? chunk.header->size_bytes : 0,
                      /*reserve_divisor=*/transfer.frees_space ? 16 : 2)) {
    return absl::ResourceExhaustedError("the disk has no space for its snapshot");
  }
  for (const std::string_view& piece : chunk.pieces) {
    if (chunk.is_last_piece_partial && &piece == &chunk.pieces.back()) {
      transfer.partial_piece += piece;
    } else if (transfer.partial_piece.empty()) {
      RETURN_IF_ERROR(transfer.decoder.add_piece(piece));
    } else {
      RETURN_IF_ERROR(
          transfer.decoder.add_piece(std::exchange(transfer.partial_piece, {}).append(piece)));
    }
  }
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

Task<absl::Status> SnapshotReceiver::finish_transfer(SnapshotHeader header,
                                                     slices::ShardImage image) {
  CO_ASSIGN_OR_RETURN(std::vector<Replica*> merged_replicas, check_installation(header));
  Replica& receiver = *replicas_.find_replica(header.state.descriptor.id);
  // Installing a position that the log contains would drop acknowledged entries.
  if (receiver.get_raft().needs_snapshot(header.position)) {
    co_await replacer_.install_snapshot(receiver, std::move(merged_replicas), std::move(header),
                                        std::move(image));
  }
  co_return absl::OkStatus();
}

void SnapshotReceiver::discard_transfers(ShardId shard) {
  for (auto entry = transfers_.begin(); entry != transfers_.end();) {
    Transfer& transfer = entry->second;
    if (!transfer.is_writing && (transfer.header.state.descriptor.id == shard ||
                                 context_.reactor.get_time() >= transfer.expiry_time)) {
      entry = transfers_.erase(entry);
    } else {
      ++entry;
    }
  }
  if (!transfers_.empty()) expiry_timer_->schedule_after(expiry_interval);
}

}  // namespace hivegraph::kv
