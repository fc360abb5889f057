#include "kv/rebalancing/transfer_sender.h"

#include "base/codec.h"
#include "base/logging.h"
#include "kv/rebalancing/log_sender.h"
#include "kv/rebalancing/snapshot_sender.h"
#include "kv/transfer_weight.h"

namespace hivegraph::kv {
namespace {

// Whether the shard lacks a current voter until the transfer to `receiver` has ended.
bool restores_redundancy(Replica& sender, raft::Peer receiver, rpc::Endpoint& endpoint) {
  return std::ranges::any_of(
      sender.get_raft().get_configuration().members, [&](const raft::Member& member) {
        return member.role != raft::MemberRole::Learner &&
               (member.peer == receiver || endpoint.is_peer_down(member.peer.node));
      });
}

}  // namespace

TransferSender::TransferSender(StoreContext& context, ReplicaSet& replicas, LogRetainer& retainer)
    : context_(context),
      replicas_(replicas),
      retainer_(retainer),
      // The reactor paces its jobs.
      read_executor_(
          context.runtime.create_executor("snapshot-read", 2, Runtime::JobPriority::Foreground)) {}

void TransferSender::add_transfer(Replica& replica, raft::Peer receiver) {
  queued_transfers_.push_back({context_, replicas_, read_executor_, next_send_time_,
                               replica.get_name(), replica.get_raft().get_hard_state().term,
                               receiver, retainer_.start_retention(replica)});
  ++queued_transfers_.back().log->transfer_count;
  context_.reactor.post([this] { start_transfers(); });
}

void TransferSender::start_transfers() {
  while (!queued_transfers_.empty() && running_weight_ < max_outgoing_transfer_weight) {
    const Transfer transfer = queued_transfers_.front();
    queued_transfers_.pop_front();
    Replica* const replica = transfer.find_sender().value_or(nullptr);
    if (!replica) {
      --transfer.log->transfer_count;
      continue;
    }
    const size_t weight =
        get_transfer_weight(estimate_snapshot_bytes(*replica) + transfer.log->get_spooled_bytes());
    running_weight_ += weight;
    spawn_task(run_transfer(transfer), [=, this](const absl::StatusOr<raft::Index>& index) {
      running_weight_ -= weight;
      --transfer.log->transfer_count;
      log_debug("shard {}: transfer to node {}: {}", transfer.sender.shard, transfer.receiver.node,
                index.status().ToString());
      if (Replica* sender = transfer.find_sender().value_or(nullptr)) {
        sender->deliver_to_raft([&](raft::Raft& raft) {
          raft.on_snapshot_finished(transfer.receiver.replica,
                                    index.ok() ? std::optional(*index) : std::nullopt);
        });
      }
      start_transfers();
    });
  }
}

Task<absl::StatusOr<raft::Index>> TransferSender::run_transfer(Transfer transfer) {
  CO_ASSIGN_OR_RETURN(Replica* const replica, transfer.find_sender());
  const raft::Position log_base = transfer.log->is_abandoned()
                                      ? replica->get_raft().get_base_position()
                                      : transfer.log->get_base();
  const bool is_repair = restores_redundancy(*replica, transfer.receiver, context_.endpoint);
  context_.reactor.get_scheduler().set_backlog(WorkClass::Snapshot,
                                               get_snapshot_backlog(is_repair));
  const std::string offer =
      encode(TransferOffer{transfer.receiver.replica, log_base, replica->get_state(),
                           estimate_snapshot_bytes(*replica), is_repair});
  CO_ASSIGN_OR_RETURN(const std::string response,
                      co_await transfer.call_receiver(message_types::transfer_offer, offer));
  std::optional<raft::Index> index = decode_trusted<TransferStart>(response).log_index;
  if (!index) {
    CO_ASSIGN_OR_RETURN(Replica* const sender, transfer.find_sender());
    // The log can have been abandoned while the transfer was queued.
    retainer_.start_retention(*sender)->renew_pin(context_.reactor.get_time());
    const absl::StatusOr<raft::Index> snapshot_index = co_await send_snapshot(transfer);
    // A receiver that always fails must not fill this node's disk.
    if (!snapshot_index.ok() && transfer.log->transfer_count == 1) transfer.log->release_pin();
    CO_ASSIGN_OR_RETURN(index, snapshot_index);
  }
  co_return co_await send_retained_log(transfer, index.value_or(0));
}

}  // namespace hivegraph::kv
