#include "rpc/call_table.h"

#include <vector>

namespace hivegraph::rpc {

CallTable::CallTable(Reactor& reactor, Endpoint& endpoint)
    : reactor_(reactor), endpoint_(endpoint), next_call_id_(reactor.generate_random()) {}

uint64_t CallTable::add_call(NodeId node, Duration timeout, Callback<Response> on_response) {
  const uint64_t call_id = next_call_id_++;
  auto timer = reactor_.create_timer([this, call_id, node, timeout] {
    complete_call(call_id, absl::UnavailableError(fmt::format(
                               "node {} did not respond within {} ms", node, timeout / 1ms)));
  });
  timer->schedule_after(timeout);
  calls_.emplace(call_id, Call{node, std::move(timer), std::move(on_response)});
  endpoint_.watch_peer(node);
  return call_id;
}

void CallTable::complete_call(uint64_t call_id, Response response) {
  auto entry = calls_.extract(call_id);
  if (!entry) return;
  endpoint_.unwatch_peer(entry.mapped().node);
  entry.mapped().on_response(std::move(response));
}

void CallTable::fail_calls(NodeId node) {
  std::vector<uint64_t> call_ids;
  for (const auto& [call_id, call] : calls_) {
    if (call.node == node) call_ids.push_back(call_id);
  }
  for (const uint64_t call_id : call_ids) complete_call(call_id, create_peer_down_error(node));
}

absl::Status CallTable::create_peer_down_error(NodeId node) {
  return absl::UnavailableError(fmt::format("node {} is down", node));
}

}  // namespace hivegraph::rpc
