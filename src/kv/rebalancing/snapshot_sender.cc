#include "kv/rebalancing/snapshot_sender.h"

#include "base/codec.h"
#include "base/containers.h"
#include "base/logging.h"

namespace hivegraph::kv {
namespace {

constexpr size_t max_transfer_count = 4;
// The response to the last chunk waits for a checkpoint and for the installation.
constexpr Duration chunk_timeout = 30s;

}  // namespace

void SnapshotSender::send_snapshot(Replica& replica, raft::Peer receiver) {
  queued_transfers_.push_back({context_.reactor.generate_random(), replica.get_name(),
                               replica.get_raft().get_hard_state().term, receiver});
  context_.reactor.post([this] { start_transfers(); });
}

bool SnapshotSender::is_sending(ShardId shard) const { return contains(sending_shards_, shard); }

Replica* SnapshotSender::find_sender(const Transfer& transfer) const {
  Replica* replica = replicas_.find_replica(transfer.sender.shard);
  if (!replica || replica->is_suspended()) return nullptr;
  const raft::Raft& raft = replica->get_raft();
  const bool is_needed = raft.is_leader() && raft.get_hard_state().term == transfer.term &&
                         raft.get_configuration().find_member(transfer.receiver.replica);
  return is_needed ? replica : nullptr;
}

void SnapshotSender::start_transfers() {
  while (!queued_transfers_.empty() && sending_shards_.size() < max_transfer_count) {
    const Transfer transfer = queued_transfers_.front();
    queued_transfers_.pop_front();
    if (!find_sender(transfer)) continue;
    const auto position = sending_shards_.insert(sending_shards_.end(), transfer.sender.shard);
    spawn_task(run_transfer(transfer), [=, this](const absl::StatusOr<raft::Index>& index) {
      sending_shards_.erase(position);
      log_debug("shard {}: snapshot for node {}: {}", transfer.sender.shard, transfer.receiver.node,
                index.status().ToString());
      if (Replica* replica = find_sender(transfer)) {
        replica->deliver_to_raft([&](raft::Raft& raft) {
          raft.on_snapshot_finished(transfer.receiver.replica,
                                    index.ok() ? std::optional(*index) : std::nullopt);
        });
      }
      start_transfers();
    });
  }
}

Task<absl::StatusOr<raft::Index>> SnapshotSender::run_transfer(Transfer transfer) {
  const ReplicaSnapshot stored = co_await scanner_.create_snapshot(*find_sender(transfer));
  const std::optional<ShardState>& state = stored.record.state;
  if (!state || !state->descriptor.configuration.find_member(transfer.receiver.replica)) {
    co_return absl::FailedPreconditionError("the snapshot precedes the receiver's addition");
  }

  const raft::Position position = stored.record.raft.base;
  CO_RETURN_IF_ERROR(co_await send_chunk(
      transfer, {.header = SnapshotHeader{transfer.receiver.replica, position, *state}}));
  CO_RETURN_IF_ERROR(co_await send_rows(transfer, stored.rows, state->descriptor.range));
  std::string_view remaining_state = stored.machine_state;
  do {
    const std::string_view part =
        remaining_state.substr(0, context_.options.snapshot_chunk_size_bytes);
    remaining_state.remove_prefix(part.size());
    CO_RETURN_IF_ERROR(
        co_await send_chunk(transfer, {.machine_state = part, .is_last = remaining_state.empty()}));
  } while (!remaining_state.empty());
  co_return position.index;
}

Task<absl::Status> SnapshotSender::send_rows(
    Transfer transfer, std::shared_ptr<const storage::EngineSnapshot> snapshot, KeyRange range) {
  ByteBuffer rows;
  while (range.start != range.end) {
    CO_RETURN_IF_ERROR(
        co_await context_.run_read_job(context_.bulk_executor, /*is_paced=*/true, [&] {
          return read_first_rows(*snapshot, context_.options.snapshot_chunk_size_bytes, range,
                                 rows);
        }));
    CO_RETURN_IF_ERROR(co_await send_chunk(transfer, {.rows = rows.view()}));
  }
  co_return absl::OkStatus();
}

Task<absl::Status> SnapshotSender::send_chunk(Transfer transfer, SnapshotChunk chunk) {
  chunk.transfer_id = transfer.id;
  const std::string request = encode(chunk);
  co_await context_.transfer_pacer.reserve_bytes(request.size());
  if (!find_sender(transfer)) co_return absl::CancelledError("the snapshot is no longer needed");
  const auto response = co_await await_callback<absl::StatusOr<std::string>>([&](auto on_response) {
    context_.endpoint.call({transfer.receiver.node, transfer.sender.lane},
                           message_types::snapshot_chunk, request, chunk_timeout,
                           rpc::Channel::Bulk, std::move(on_response));
  });
  co_return response.status();
}

}  // namespace hivegraph::kv
