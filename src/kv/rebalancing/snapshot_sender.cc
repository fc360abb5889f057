#include "kv/rebalancing/snapshot_sender.h"

#include "base/codec.h"
#include "runtime/paced_job.h"
#include "slices/slice_store.h"
#include "slices/snapshot_stream.h"

namespace hivegraph::kv {
namespace {

constexpr Duration retry_interval = 100ms;

// Returns `chunk` with the next pieces, encoded. A small shard fits in one chunk. Blocks.
absl::StatusOr<std::string> encode_next_chunk(slices::SnapshotEncoder& encoder, SnapshotChunk chunk,
                                              size_t chunk_size_bytes) {
  std::vector<std::string> pieces;
  for (size_t size_bytes = 0; !encoder.is_done() && size_bytes < chunk_size_bytes / 2;) {
    ASSIGN_OR_RETURN(pieces.emplace_back(), encoder.read_piece());
    size_bytes += pieces.back().size();
  }
  chunk.pieces = {pieces.begin(), pieces.end()};
  return encode(chunk);
}

Task<absl::Status> send_chunk(const Transfer& transfer, std::string_view request,
                              MonotonicTime start_time) {
  Reactor& reactor = transfer.context.reactor;
  std::optional<MonotonicTime> deadline;
  while (true) {
    const auto response = co_await transfer.call_receiver(message_types::snapshot_chunk, request);
    const MonotonicTime now = reactor.get_time();
    if (!deadline) deadline = now + get_resumption_timeout(now - start_time);
    if (!absl::IsUnavailable(response.status()) || now >= *deadline) co_return response.status();
    co_await sleep_for(reactor, retry_interval);
  }
}

}  // namespace

Task<absl::StatusOr<raft::Index>> send_snapshot(const Transfer& transfer) {
  StoreContext& context = transfer.context;
  CO_ASSIGN_OR_RETURN(Replica* const replica, transfer.find_sender());
  if (!replica->get_descriptor().configuration.find_member(transfer.receiver.replica)) {
    co_return absl::FailedPreconditionError("the snapshot precedes the receiver's addition");
  }
  // Nothing suspends until the rows, the state machine and the position have been captured.
  raft::PersistentState log = replica->export_record().raft;
  SnapshotChunk chunk{
      .transfer_id = context.reactor.generate_random(),
      .header = SnapshotHeader{transfer.receiver.replica, log.base, replica->get_state(),
                               estimate_snapshot_bytes(*replica), std::move(log.term_starts)}};
  log.entries = {};
  slices::ShardImage image = replica->find_rows()->create_snapshot();
  image.state = replica->get_state_machine().save_state();

  const size_t chunk_size_bytes = context.options.snapshot_chunk_size_bytes;
  slices::SnapshotEncoder encoder(context.directory, std::move(image), chunk_size_bytes);
  const MonotonicTime start_time = context.reactor.get_time();
  for (; !encoder.is_done(); ++chunk.sequence, chunk.header.reset()) {
    const absl::StatusOr<std::string> request =
        co_await run_paced_job(transfer.read_executor, context.reactor, WorkClass::Snapshot,
                               [&] { return encode_next_chunk(encoder, chunk, chunk_size_bytes); });
    if (!request.ok()) {
      context.slice_store.report_read_error(transfer.sender.shard, request.status());
      co_return request.status();
    }
    CO_RETURN_IF_ERROR(co_await send_chunk(transfer, *request, start_time));
  }
  co_return log.base.index;
}

}  // namespace hivegraph::kv
