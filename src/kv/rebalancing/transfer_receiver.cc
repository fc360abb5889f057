#include "kv/rebalancing/transfer_receiver.h"

#include "base/codec.h"
#include "kv/rebalancing/transfer.h"

namespace hivegraph::kv {
namespace {

void set_chunk_handler(rpc::Endpoint& endpoint, rpc::MessageType type, auto& receiver,
                       uint64_t& chunk_count) {
  endpoint.set_call_handler(type, [&receiver, &chunk_count](rpc::Address, std::string_view request,
                                                            rpc::CallResponder respond) {
    spawn_task(receiver.receive_chunk(std::string(request)),
               [&chunk_count, respond = std::move(respond)](const absl::Status& status) mutable {
                 if (status.ok()) ++chunk_count;
                 respond(status.ok() ? absl::StatusOr<std::string>("") : status);
               });
  });
}

}  // namespace

TransferReceiver::TransferReceiver(StoreContext& context, ReplicaSet& replicas,
                                   ReplicaReplacer& replacer, ReplicaCollector& collector)
    : scheduler_(context.reactor.get_scheduler()),
      replicas_(replicas),
      log_receiver_(context, replicas),
      snapshot_receiver_(context, replicas, replacer, collector),
      warmer_(context.reactor, replicas) {
  context.endpoint.set_call_handler(
      message_types::transfer_offer,
      [this](rpc::Address, std::string_view request, rpc::CallResponder respond) {
        respond(answer_offer(decode_trusted<TransferOffer>(request)));
      });
  context.endpoint.set_call_handler(
      message_types::warming_request,
      [this](rpc::Address, std::string_view request, rpc::CallResponder respond) {
        respond(encode(warmer_.answer_request(decode_trusted<WarmingRequest>(request))));
      });
  set_chunk_handler(context.endpoint, message_types::log_chunk, log_receiver_,
                    received_chunk_count_);
  set_chunk_handler(context.endpoint, message_types::snapshot_chunk, snapshot_receiver_,
                    received_chunk_count_);
}

// A reactor that leads nothing has the time that its leaders would take, and no write waits for its
// log. Otherwise the log gets more than snapshots, because a snapshot is followed by its log.
void TransferReceiver::update_backlogs(bool is_repair) {
  const bool has_leaders = std::ranges::any_of(replicas_.list_replicas(), &Replica::get_leader);
  scheduler_.set_backlog(WorkClass::Transfer, has_leaders ? 0.6 : 1);
  scheduler_.set_backlog(WorkClass::Snapshot, has_leaders ? get_snapshot_backlog(is_repair) : 1);
}

absl::StatusOr<std::string> TransferReceiver::answer_offer(const TransferOffer& offer) {
  const TransferStart start{log_receiver_.find_start_index(offer)};
  if (!start.log_index) RETURN_IF_ERROR(snapshot_receiver_.check_offer(offer));
  update_backlogs(offer.is_repair);
  return encode(start);
}

}  // namespace hivegraph::kv
