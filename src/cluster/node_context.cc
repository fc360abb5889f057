#include "cluster/node_context.h"

#include <iterator>

namespace hivegraph::cluster {

Task<> NodeContext::visit_stores(std::function<void(kv::Store&)> visit) {
  // The descending order ends on the calling reactor.
  for (size_t index = runtime.get_reactor_count(); index-- > 0;) {
    co_await switch_to(runtime.get_reactor(index));
    visit(stores.get_store(index));
  }
}

Task<std::vector<kv::ShardStatus>> NodeContext::list_local_replicas() {
  std::vector<kv::ShardStatus> replicas;
  co_await visit_stores([&](kv::Store& store) {
    std::ranges::move(store.list_replicas(), std::back_inserter(replicas));
  });
  co_return replicas;
}

ResultTask<rpc::PeerIdentity> NodeContext::identify_peer(std::string address) {
  co_return co_await await_callback<absl::StatusOr<rpc::PeerIdentity>>([&](auto on_identified) {
    transport.identify_peer(address, reactor, std::move(on_identified));
  });
}

ResultTask<std::string> NodeContext::send_call(NodeId node, rpc::MessageType type,
                                               std::string request, Duration timeout) {
  co_return co_await await_callback<absl::StatusOr<std::string>>([&](auto on_response) {
    endpoint.call({.node = node}, type, request, timeout, rpc::Channel::Default,
                  std::move(on_response));
  });
}

}  // namespace hivegraph::cluster
