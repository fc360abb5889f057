#include "cluster/peer_client.h"

namespace hivegraph::cluster {

ResultTask<rpc::PeerIdentity> PeerClient::identify_peer(std::string address) {
  co_return co_await await_callback<absl::StatusOr<rpc::PeerIdentity>>([&](auto on_identified) {
    transport.identify_peer(address, reactor, std::move(on_identified));
  });
}

ResultTask<std::string> PeerClient::send_call(NodeId node, rpc::MessageType type,
                                              std::string request, Duration timeout) {
  co_return co_await await_callback<absl::StatusOr<std::string>>([&](auto on_response) {
    endpoint.call({.node = node}, type, request, timeout, rpc::Channel::Default,
                  std::move(on_response));
  });
}

}  // namespace hivegraph::cluster
