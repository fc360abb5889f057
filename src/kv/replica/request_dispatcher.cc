#include "kv/replica/request_dispatcher.h"

#include "base/codec.h"
#include "kv/rebalancing/leader.h"

namespace hivegraph::kv {
namespace {

constexpr size_t max_queued_size_bytes = 4 * kibibyte;

}  // namespace

RequestDispatcher::RequestDispatcher(StoreContext& context, const ReplicaSet& replicas,
                                     Callback<> on_writes_dispatched)
    : context_(context),
      replicas_(replicas),
      on_writes_dispatched_(std::move(on_writes_dispatched)),
      read_confirmer_(context, std::bind_front(&RequestDispatcher::dispatch_request, this)),
      suspension_detector_(
          context.reactor, context.endpoint, context.router.get_routes(),
          [&context] { return context.is_started(); },
          [this] {
            deferred_requests_.drain_requests(
                std::bind_front(&RequestDispatcher::accept_request, this));
          }) {
  context.router.set_cluster_time_check([this] { return check_cluster_time(); });
  context.endpoint.set_message_handler(message_types::request,
                                       std::bind_front(&RequestDispatcher::receive_request, this));
  context.endpoint.set_message_handler(
      message_types::leader_query, std::bind_front(&RequestDispatcher::receive_leader_query, this));
}

void RequestDispatcher::receive_request(rpc::Address source, std::string_view message) {
  const ReceivedRequest received = parse_request(source, message, context_.reactor.get_time());
  if (suspension_detector_.check_cluster_time()) [[likely]] {
    accept_request(received);
  } else if (deferred_requests_.get_size_bytes() <= context_.get_request_limit_bytes()) {
    deferred_requests_.push_request(received);
  } else {
    send_error(context_.endpoint, received.request.responder,
               absl::ResourceExhaustedError("too many requests await the check of a clock jump"));
  }
}

void RequestDispatcher::accept_request(const ReceivedRequest& received) {
  if (received.kind == RequestKind::Admin) return dispatch_request(received);
  context_.senders.record_sender(received);
  if (received.kind == RequestKind::Read) {
    if (!read_confirmer_.add_read(received)) dispatch_request(received);
    return;
  }
  const bool is_worth_queuing =
      replicas_.exceeds_cpu_cache() && received.message.size() <= max_queued_size_bytes;
  if (!is_worth_queuing || queued_writes_.get_size_bytes() > max_queued_size_bytes)
    dispatch_queued_writes();
  if (!is_worth_queuing) return dispatch_request(received);
  if (queued_writes_.empty())
    context_.reactor.defer(Phase::Process, [this] { dispatch_queued_writes(); });
  queued_writes_.push_request(received);
}

void RequestDispatcher::dispatch_queued_writes() {
  if (queued_writes_.empty()) return;
  queued_writes_.visit_request_groups([this](std::span<ReceivedRequest> requests) {
    for (const ReceivedRequest& received : requests) {
      if (const Replica* replica = replicas_.find_replica(received.shard))
        replica->prefetch_read_state();
    }
    for (const ReceivedRequest& received : requests) {
      Replica* replica = replicas_.find_replica(received.shard);
      if (!replica || !replica->get_leader()) continue;
      replica->prefetch_raft_state();
      replica->get_leader()->prefetch_state();
      prefetch_state_machine(replica->get_state_machine());
    }
    for (const ReceivedRequest& received : requests) {
      Replica* replica = replicas_.find_replica(received.shard);
      if (!replica || !replica->get_leader() || !replica->get_leader()->get_server()) continue;
      replica->get_leader()->get_server()->prefetch_command_buffer();
      replica->get_state_machine().prefetch_write(received.request, row_keys_.get_keys());
      row_keys_.assign_keys(*replica->find_rows(), /*is_read=*/true);
    }
    slices::KeyPrefetcher prefetcher;
    row_keys_.move_keys_to(prefetcher);
    prefetcher.start_pipeline();
    for (const ReceivedRequest& received : requests) {
      prefetcher.advance_pipeline();
      dispatch_request(received);
    }
    on_writes_dispatched_();
  });
  queued_writes_.clear();
}

void RequestDispatcher::dispatch_request(const ReceivedRequest& received) {
  if (Leader* leader = find_leader(received.shard, received.request.key)) [[likely]] {
    leader->receive_request(received);
  } else {
    context_.send_redirect(received.request.responder, received.request.key);
  }
}

void RequestDispatcher::receive_leader_query(rpc::Address source, std::string_view message) {
  const auto query = decode_trusted<LeaderQuery>(message);
  Leader* leader = find_leader(query.shard, query.key);
  LeaderReport report{query.shard, leader != nullptr, context_.find_route(query.key)};
  rpc::Endpoint& endpoint = context_.endpoint;
  const NodeId leader_node = report.route ? report.route->leader : NodeId{};
  report.can_proxy = leader_node != NodeId{} && leader_node != endpoint.get_local_address().node &&
                     !endpoint.is_peer_down(leader_node);
  endpoint.send_message(source, message_types::leader_report, encode(report));
}

Leader* RequestDispatcher::find_leader(ShardId shard, std::string_view key) {
  Replica* replica = replicas_.find_replica(shard);
  if (!replica || !replica->is_initialized() || !context_.is_started()) return nullptr;
  if (Leader* leader = replica->get_leader()) [[likely]] {
    return replica->get_descriptor().range.contains(key) ? leader : nullptr;
  }
  replica->deliver_to_raft([](raft::Raft& raft) { raft.ensure_leader(); });
  context_.router.update_route(replica->get_route());
  return nullptr;
}

}  // namespace hivegraph::kv
