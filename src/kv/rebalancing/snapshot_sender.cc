#include "kv/rebalancing/snapshot_sender.h"

#include <deque>

#include "base/codec.h"
#include "runtime/paced_job.h"
#include "slices/slice_store.h"
#include "slices/snapshot_stream.h"

namespace hivegraph::kv {
namespace {

constexpr Duration retry_interval = 100ms;

// Divides a snapshot into chunks of at most twice `chunk_size_bytes`. A small shard fits in one,
// and a piece with a large value spans several.
class ChunkEncoder {
 public:
  ChunkEncoder(slices::SliceDirectory& directory, slices::ShardImage image, size_t chunk_size_bytes)
      : encoder_(directory, std::move(image), chunk_size_bytes),
        chunk_size_bytes_(chunk_size_bytes) {}

  bool is_done() const { return encoder_.is_done() && unsent_bytes_.empty(); }

  // Returns `chunk` with the next pieces, encoded. Blocks.
  absl::StatusOr<std::string> encode_chunk(SnapshotChunk chunk) {
    for (size_t size_bytes = 0; !is_done() && size_bytes <= chunk_size_bytes_ / 2;) {
      if (unsent_bytes_.empty()) {
        ASSIGN_OR_RETURN(pieces_.emplace_back(), encoder_.read_piece());
        unsent_bytes_ = pieces_.back();
      }
      const bool fits = size_bytes + unsent_bytes_.size() <= 2 * chunk_size_bytes_;
      chunk.pieces.push_back(unsent_bytes_.substr(0, fits ? SIZE_MAX : chunk_size_bytes_));
      unsent_bytes_.remove_prefix(chunk.pieces.back().size());
      size_bytes += chunk.pieces.back().size();
    }
    chunk.is_last_piece_partial = !unsent_bytes_.empty();
    std::string request = encode(chunk);
    while (pieces_.size() > (unsent_bytes_.empty() ? 0 : 1)) pieces_.pop_front();
    return request;
  }

 private:
  slices::SnapshotEncoder encoder_;
  const size_t chunk_size_bytes_;
  std::deque<std::string> pieces_;
  std::string_view unsent_bytes_;  // Of the last piece.
};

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

  ChunkEncoder encoder(context.directory, std::move(image),
                       context.options.snapshot_chunk_size_bytes);
  const MonotonicTime start_time = context.reactor.get_time();
  for (; !encoder.is_done(); ++chunk.sequence, chunk.header.reset()) {
    const absl::StatusOr<std::string> request =
        co_await run_paced_job(transfer.read_executor, context.reactor, WorkClass::Snapshot,
                               [&] { return encoder.encode_chunk(chunk); });
    if (!request.ok()) {
      context.slice_store.report_read_error(transfer.sender.shard, request.status());
      co_return request.status();
    }
    CO_RETURN_IF_ERROR(co_await send_chunk(transfer, *request, start_time));
  }
  co_return log.base.index;
}

}  // namespace hivegraph::kv
