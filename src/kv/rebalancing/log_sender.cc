#include "kv/rebalancing/log_sender.h"

#include "base/codec.h"
#include "base/logging.h"

namespace hivegraph::kv {
namespace {

// Discarding blocks moves the log's whole index, so it is not done for each chunk.
constexpr size_t discard_interval_bytes = 4 * mebibyte;
// A chunk grows by its unpaced bytes, up to this multiple of the configured size.
constexpr size_t max_chunk_size_ratio = 4;

}  // namespace

Task<absl::StatusOr<raft::Index>> send_retained_log(const Transfer& transfer, raft::Index index) {
  RetainedLog& log = *transfer.log;
  const size_t chunk_size_bytes = transfer.context.options.snapshot_chunk_size_bytes;
  const uint64_t max_bytes = max_chunk_size_ratio * chunk_size_bytes;
  size_t undiscarded_bytes = 0;
  // Only the rest of a chunk is paced, so the lag falls at that pace however fast the writes are.
  uint64_t covered_bytes = log.get_appended_bytes();
  while (true) {
    CO_ASSIGN_OR_RETURN(Replica* const replica, transfer.find_sender());
    if (index >= replica->get_raft().get_base_index()) co_return index;
    if (log.is_abandoned() || index < log.get_base().index || index >= log.get_last_index()) {
      co_return absl::NotFoundError(fmt::format("entry {} is no longer retained", index + 1));
    }
    const RetainedLog::Excerpt excerpt = log.get_excerpt(
        index, std::min(chunk_size_bytes + log.get_appended_bytes() - covered_bytes, max_bytes));
    // The excerpt can have closed a block, which is new too.
    const uint64_t unpaced_bytes =
        std::min(log.get_appended_bytes() - covered_bytes, excerpt.size_bytes);
    covered_bytes += unpaced_bytes;
    const auto blocks = co_await log.read_excerpt(excerpt);
    if (!blocks.ok()) {
      log_warning("shard {}: discarding the retained log: {}", transfer.sender.shard,
                  blocks.status().ToString());
      log.abandon_entries();
      co_return blocks.status();
    }
    const std::string request =
        encode(LogChunk{.shard = transfer.sender.shard,
                        .leader = {transfer.sender.replica, transfer.context.get_node()},
                        .receiver = transfer.receiver.replica,
                        .term = transfer.term,
                        .blocks = {blocks->begin(), blocks->end()},
                        .unpaced_bytes = unpaced_bytes});
    const auto response =
        co_await transfer.call_receiver(message_types::log_chunk, request, unpaced_bytes);
    CO_RETURN_IF_ERROR(response.status());
    index = excerpt.last_index;
    undiscarded_bytes += request.size();
    // Without disk pressure the entries stay, because an absent member can need them too.
    if (undiscarded_bytes >= discard_interval_bytes && transfer.context.has_disk_pressure &&
        log.transfer_count == 1) {
      log.discard_blocks(index);
      undiscarded_bytes = 0;
    }
  }
}

}  // namespace hivegraph::kv
