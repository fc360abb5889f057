#include "kv/rebalancing/snapshot_sender.h"

#include "base/codec.h"

namespace hivegraph::kv {
namespace {

constexpr Duration retry_interval = 100ms;

// Consumes and returns whole rows of about `size_bytes`.
std::string_view take_first_rows(ByteReader& rows, size_t size_bytes) {
  const std::string_view all_rows = rows.get_remaining();
  const auto get_taken_size = [&] { return all_rows.size() - rows.get_remaining().size(); };
  while (!rows.empty() && get_taken_size() < size_bytes) {
    rows.read_string();
    rows.read_string();
  }
  return all_rows.substr(0, get_taken_size());
}

Task<absl::Status> send_chunk(const Transfer& transfer, const SnapshotChunk& chunk,
                              MonotonicTime start_time) {
  Reactor& reactor = transfer.context.reactor;
  const std::string request = encode(chunk);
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

Task<absl::StatusOr<raft::Index>> send_snapshot(const Transfer& transfer, ShardScanner& scanner) {
  StoreContext& context = transfer.context;
  CO_ASSIGN_OR_RETURN(Replica* const replica, transfer.find_sender());
  const ReplicaSnapshot snapshot = co_await scanner.create_snapshot(*replica);
  const std::optional<ShardState>& state = snapshot.record.state;
  if (!state || !state->descriptor.configuration.find_member(transfer.receiver.replica)) {
    co_return absl::FailedPreconditionError("the snapshot precedes the receiver's addition");
  }

  const raft::Position position = snapshot.record.raft.base;
  const MonotonicTime start_time = context.reactor.get_time();
  const size_t chunk_size_bytes = context.options.snapshot_chunk_size_bytes;
  KeyRange remaining_range = state->descriptor.range;
  std::string_view remaining_state = snapshot.machine_state;
  SnapshotChunk chunk{
      .transfer_id = context.reactor.generate_random(),
      .header = SnapshotHeader{transfer.receiver.replica, position, *state, context.cache.is_full(),
                               snapshot.record.raft.term_starts}};
  // Each scan seeks in every sorted run and starts its readahead anew, so it covers several chunks.
  const size_t scan_size_bytes =
      std::max(chunk_size_bytes, context.get_queue_limit_bytes() / 8 * 7);
  ByteReader unsent_rows("");
  for (ByteBuffer rows; !chunk.is_last; ++chunk.sequence) {
    if (unsent_rows.empty() && remaining_range.start != remaining_range.end) {
      CO_RETURN_IF_ERROR(co_await context.run_read_job(
          transfer.read_executor, WorkClass::Transfer,
          [&] { return read_first_rows(*snapshot.rows, scan_size_bytes, remaining_range, rows); }));
      unsent_rows = ByteReader(rows.view());
    }
    chunk.rows = take_first_rows(unsent_rows, chunk_size_bytes);
    if (unsent_rows.empty() && remaining_range.start == remaining_range.end) {
      chunk.machine_state = remaining_state.substr(0, chunk_size_bytes);
      remaining_state.remove_prefix(chunk.machine_state.size());
      chunk.is_last = remaining_state.empty();
    }
    CO_RETURN_IF_ERROR(co_await send_chunk(transfer, chunk, start_time));
    chunk.header.reset();
  }
  co_return position.index;
}

}  // namespace hivegraph::kv
