#pragma once

#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "rpc/endpoint.h"
#include "simulated_runtime/scheduler.h"

namespace hivegraph::graph {

class TestEndpoint;

// Connects nodes of one reactor each. Messages have random delays and can overtake each other.
struct TestNetwork {
  simulation::Scheduler& scheduler;
  std::map<NodeId, TestEndpoint*> endpoints;
  simulation::DelayRange delay{100us, 1ms};
  Duration cluster_time_offset{};
  rpc::ClusterVersion cluster_version = rpc::VersionRange().max_version;
  bool drops_calls = false;
};

class TestEndpoint final : public rpc::Endpoint {
 public:
  TestEndpoint(TestNetwork& network, NodeId node) : network_(network), address_{node} {
    network.endpoints[node] = this;
  }

  rpc::Address get_local_address() const override { return address_; }

  char* allocate_message(rpc::Address destination, rpc::MessageType type,
                         size_t size_bytes) override {
    std::vector<char> payload(size_bytes);
    char* data = payload.data();
    deliver_later([=, this, payload = std::move(payload)] {
      network_.endpoints.at(destination.node)
          ->message_handlers_.at(type)(address_, {payload.data(), payload.size()});
    });
    return data;
  }

  void set_message_handler(rpc::MessageType type,
                           Callback<rpc::Address, std::string_view> handler) override {
    message_handlers_[type] = std::move(handler);
  }

  void call(rpc::Address destination, rpc::MessageType type, std::string_view request,
            Duration timeout, rpc::Channel,
            Callback<absl::StatusOr<std::string_view>> on_response) override {
    const auto complete = [pending = std::make_shared<decltype(on_response)>(
                               std::move(on_response))](const absl::StatusOr<std::string>& result) {
      if (*pending) std::exchange(*pending, nullptr)(absl::StatusOr<std::string_view>(result));
    };
    network_.scheduler.schedule_after(timeout,
                                      [=] { complete(absl::UnavailableError("timeout")); });
    if (network_.drops_calls) return;
    deliver_later([=, this, request = std::string(request)] {
      network_.endpoints.at(destination.node)
          ->call_handlers_.at(type)(address_, request, [=, this](const auto& result) {
            deliver_later([=] { complete(result); });
          });
    });
  }

  void set_call_handler(
      rpc::MessageType type,
      Callback<rpc::Address, std::string_view, rpc::CallResponder> handler) override {
    call_handlers_[type] = std::move(handler);
  }

  bool is_peer_down(NodeId) override { return false; }
  void watch_peer(NodeId) override {}
  void unwatch_peer(NodeId) override {}
  void add_peer_listener(Callback<NodeId, rpc::PeerEvent>) override {}
  rpc::Uptime get_uptime() const override {
    return rpc::Uptime(get_cluster_time().time_since_epoch());
  }
  rpc::ClusterVersion get_cluster_version() const override { return network_.cluster_version; }
  ClusterTime get_cluster_time() const override {
    return ClusterTime(network_.scheduler.get_elapsed_time() + network_.cluster_time_offset);
  }
  void observe_cluster_time(ClusterTime) override {}

 private:
  void deliver_later(Callback<> deliver) {
    network_.scheduler.schedule_after(network_.scheduler.draw_delay(network_.delay),
                                      std::move(deliver));
  }

  TestNetwork& network_;
  rpc::Address address_;
  std::map<rpc::MessageType, Callback<rpc::Address, std::string_view>> message_handlers_;
  std::map<rpc::MessageType, Callback<rpc::Address, std::string_view, rpc::CallResponder>>
      call_handlers_;
};

}  // namespace hivegraph::graph
