#include "kv/rebalancing/transfer.h"

#include "slices/shard_rows.h"

namespace hivegraph::kv {
namespace {

// The response to the last chunk of a snapshot waits for the installation.
constexpr Duration call_timeout = 30s;
constexpr Duration max_burst_duration = 20ms;

}  // namespace

absl::StatusOr<Replica*> Transfer::find_sender() const {
  if (Replica* replica = replicas.find_replica(sender.shard); replica && !replica->is_suspended()) {
    const raft::Raft& raft = replica->get_raft();
    if (raft.is_leader() && raft.get_hard_state().term == term && !replica->is_fenced() &&
        raft.get_configuration().find_member(receiver.replica)) {
      return replica;
    }
  }
  return absl::CancelledError("the transfer is no longer needed");
}

Task<absl::StatusOr<std::string>> Transfer::call_receiver(rpc::MessageType type,
                                                          std::string_view request,
                                                          size_t unpaced_bytes) const {
  const MonotonicTime now = context.reactor.get_time();
  const auto bytes_per_second =
      static_cast<int64_t>(context.get_reactor_share(context.options.snapshot_bytes_per_second));
  const auto paced_bytes =
      static_cast<int64_t>(request.size() - std::min(unpaced_bytes, request.size()));
  next_send_time = std::max(next_send_time, now - max_burst_duration) +
                   Duration(1s) * paced_bytes / bytes_per_second;
  if (next_send_time > now) co_await sleep_for(context.reactor, next_send_time - now);
  CO_RETURN_IF_ERROR(find_sender().status());
  auto response = co_await await_callback<absl::StatusOr<std::string>>([&](auto on_response) {
    context.endpoint.call({receiver.node, sender.lane}, type, request, call_timeout,
                          rpc::Channel::Bulk, std::move(on_response));
  });
  if (response.ok() && type != message_types::transfer_offer) {
    log->renew_pin(context.reactor.get_time());
  }
  co_return response;
}

uint64_t estimate_snapshot_bytes(Replica& replica) {
  if (!replica.find_rows()) return 0;
  const slices::ShardSize size = replica.find_rows()->estimate_size();
  return size.base_bytes + size.delta_bytes;
}

}  // namespace hivegraph::kv
