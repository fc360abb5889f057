#include "kv/rebalancing/snapshot_receiver.h"

#include "base/codec.h"

namespace hivegraph::kv {
namespace {

constexpr size_t max_transfer_count = 6;
constexpr Duration transfer_timeout = 10s;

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

}  // namespace

SnapshotReceiver::SnapshotReceiver(StoreContext& context, ReplicaSet& replicas,
                                   Checkpointer& checkpointer, ReplicaReplacer& replacer,
                                   ReplicaCollector& collector, CacheWarmer& warmer)
    : context_(context),
      replicas_(replicas),
      checkpointer_(checkpointer),
      replacer_(replacer),
      collector_(collector),
      warmer_(warmer),
      expiry_timer_(context.reactor.create_timer([this] { discard_transfers(ShardId{}); })) {
  context.endpoint.set_call_handler(
      message_types::snapshot_chunk,
      [this](rpc::Address, std::string_view request, rpc::CallResponder respond) {
        spawn_task(receive_chunk(std::string(request)),
                   [respond = std::move(respond)](const absl::Status& status) mutable {
                     respond(status.ok() ? absl::StatusOr<std::string>("") : status);
                   });
      });
}

Task<absl::Status> SnapshotReceiver::receive_chunk(std::string request) {
  const auto chunk = decode_trusted<SnapshotChunk>(request);
  if (chunk.header) co_return begin_transfer(chunk.transfer_id, *chunk.header);
  const auto entry = transfers_.find(chunk.transfer_id);
  if (entry == transfers_.end()) co_return absl::NotFoundError("the transfer was discarded");

  Transfer& transfer = entry->second;
  transfer.last_chunk_time = context_.reactor.get_time();
  transfer.machine_state.append(chunk.machine_state);
  if (chunk.is_last)
    co_return co_await finish_transfer(std::move(transfers_.extract(entry).mapped()));
  co_await context_.run_paced_job(context_.bulk_executor, [&chunk, batch = transfer.batch] {
    for (ByteReader rows(chunk.rows); !rows.empty();) {
      const std::string_view key = rows.read_string();
      RETURN_IF_ERROR(batch->put(key, rows.read_string()));
    }
    return absl::OkStatus();
  });
  co_return absl::OkStatus();
}

absl::Status SnapshotReceiver::begin_transfer(uint64_t transfer_id, const SnapshotHeader& header) {
  RETURN_IF_ERROR(check_installation(header).status());
  discard_transfers(header.state.descriptor.id);
  if (transfers_.size() >= max_transfer_count) {
    return absl::ResourceExhaustedError("too many snapshots are being received");
  }
  transfers_[transfer_id] = {header, context_.reactor.get_time(), context_.engine.create_batch()};
  expiry_timer_->schedule_after(transfer_timeout);
  return absl::OkStatus();
}

absl::StatusOr<std::vector<Replica*>> SnapshotReceiver::check_installation(
    const SnapshotHeader& header) {
  const ShardDescriptor& descriptor = header.state.descriptor;
  Replica* receiver = replicas_.find_replica(descriptor.id);
  if (!context_.is_running || !receiver || receiver->get_name().replica != header.receiver ||
      receiver->is_suspended() || replacer_.is_range_reserved(descriptor.range)) {
    return absl::UnavailableError("the receiving replica is not ready");
  }
  if (commit_logged_splits(*receiver, header.state)) {
    return absl::UnavailableError("the receiving replica must first apply a split");
  }
  std::vector<Replica*> others = replicas_.list_overlapping_replicas(descriptor.range);
  std::erase(others, receiver);
  for (Replica* other : others) {
    const ShardDescriptor& overlapping = other->get_descriptor();
    if (!other->is_suspended() && !other->has_unapplied_split() &&
        is_superseded(overlapping, descriptor, replicas_))
      continue;
    collector_.check_replica(*other);
    return absl::UnavailableError(fmt::format("shard {} still overlaps it", overlapping.id));
  }
  return others;
}

Task<absl::Status> SnapshotReceiver::finish_transfer(Transfer transfer) {
  absl::StatusOr<std::vector<Replica*>> merged_replicas = check_installation(transfer.header);
  const ShardId shard = transfer.header.state.descriptor.id;
  Replica* receiver = replicas_.find_replica(shard);
  if (merged_replicas.ok() && receiver->get_raft().needs_snapshot(transfer.header.position)) {
    co_await replacer_.install_snapshot(*receiver, *merged_replicas, std::move(transfer.header),
                                        std::move(transfer.machine_state),
                                        std::move(transfer.batch));
    // The leader sends entries only after the response.
    co_await warmer_.warm_shard(shard, Runtime::JobPriority::Background);
    co_return absl::OkStatus();
  }
  discard_batch(std::move(transfer.batch));
  // Installing would drop acknowledged entries. The response still promises that the position is
  // durable.
  if (merged_replicas.ok()) co_await checkpointer_.wait_for_checkpoint(0s);
  co_return merged_replicas.status();
}

void SnapshotReceiver::discard_batch(std::shared_ptr<storage::BatchWriter> batch) {
  context_.bulk_executor.submit([batch = std::move(batch)] {});  // Removing its file blocks.
}

void SnapshotReceiver::discard_transfers(ShardId shard) {
  for (auto entry = transfers_.begin(); entry != transfers_.end();) {
    Transfer& transfer = entry->second;
    if (transfer.header.state.descriptor.id == shard ||
        context_.reactor.get_time() - transfer.last_chunk_time >= transfer_timeout) {
      discard_batch(std::move(transfer.batch));
      entry = transfers_.erase(entry);
    } else {
      ++entry;
    }
  }
  if (!transfers_.empty()) expiry_timer_->schedule_after(transfer_timeout);
}

}  // namespace hivegraph::kv
