#pragma once

#include "rpc/endpoint.h"

namespace hivegraph::rpc {

// The endpoint of a store that is never started. It drops messages, and permits no call.
class OfflineEndpoint final : public Endpoint {
 public:
  Address get_local_address() const override { return {}; }
  char* allocate_message(Address /*destination*/, MessageType /*type*/,
                         size_t size_bytes) override {
    dropped_message_.resize(size_bytes);
    return dropped_message_.data();
  }
  void set_message_handler(MessageType /*type*/,
                           Callback<Address, std::string_view> /*handler*/) override {}
  void call(Address /*destination*/, MessageType type, std::string_view /*request*/,
            Duration /*timeout*/, Channel /*channel*/,
            Callback<absl::StatusOr<std::string_view>> /*on_response*/) override {
    HIVEGRAPH_CHECK(false, "an offline store made a call of type {}", static_cast<int>(type));
  }
  void set_call_handler(MessageType /*type*/,
                        Callback<Address, std::string_view, CallResponder> /*handler*/) override {}
  bool is_peer_down(NodeId /*node*/) override { return true; }
  void watch_peer(NodeId /*node*/) override {}
  void unwatch_peer(NodeId /*node*/) override {}
  void add_peer_listener(Callback<NodeId, PeerEvent> /*listener*/) override {}
  ClusterTime get_cluster_time() const override { return {}; }
  void observe_cluster_time(ClusterTime /*time*/) override {}
  ClusterVersion get_cluster_version() const override { return 0; }
  Uptime get_uptime() const override { return {}; }

 private:
  std::string dropped_message_;
};

}  // namespace hivegraph::rpc
