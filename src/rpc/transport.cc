#include "rpc/transport.h"

#include "rpc/reactor_endpoint.h"

namespace hivegraph::rpc {
namespace {

class PeerTransport final : public Transport {
 public:
  PeerTransport(Runtime& runtime, TransportOptions options)
      : runtime_(runtime),
        options_(std::move(options)),
        local_(runtime, options_),
        manager_(local_, {.on_state_changed = [this](PeerState state) { broadcast_state(state); },
                          .on_link_opened = [this](Link link) { transfer_link(std::move(link)); },
                          .on_store_old = std::move(options_.on_store_old),
                          .on_store_confirmed = std::move(options_.on_store_confirmed)}) {
    for (size_t index = 0; index < runtime.get_reactor_count(); ++index) {
      endpoints_.push_back(std::make_unique<ReactorEndpoint>(local_, manager_, endpoints_, index));
    }
  }

  absl::Status start_listening() {
    ASSIGN_OR_RETURN(listener_, local_.get_control_reactor().get_network().listen(
                                    options_.listen_address,
                                    std::bind_front(&PeerManager::accept_stream, &manager_)));
    std::string& address = options_.advertised_address;
    if (address.empty()) address = listener_->get_local_address();
    if (address.size() <= max_address_length) return absl::OkStatus();
    return absl::InvalidArgumentError(fmt::format(
        "advertised_address must have at most {} bytes, got '{}'", max_address_length, address));
  }

  Endpoint& get_endpoint(size_t reactor_index) override { return *endpoints_[reactor_index]; }

  std::vector<Endpoint*> get_endpoints() override {
    std::vector<Endpoint*> endpoints;
    endpoints.reserve(endpoints_.size());
    for (const auto& endpoint : endpoints_) endpoints.push_back(endpoint.get());
    return endpoints;
  }

  std::string get_advertised_address() const override { return options_.advertised_address; }
  ClusterId get_cluster_id() const override { return local_.get_cluster_id(); }
  void set_cluster_id(ClusterId cluster_id) override { local_.set_cluster_id(cluster_id); }
  void set_cluster_version(ClusterVersion version) override { local_.set_cluster_version(version); }

  void set_peer_address(NodeId node, std::string address) override {
    manager_.post_task(&PeerManager::set_peer_address, node, std::move(address));
  }

  void forget_peer(NodeId node) override { manager_.post_task(&PeerManager::forget_peer, node); }

  void identify_peer(std::string address, Reactor& reactor,
                     Callback<absl::StatusOr<PeerIdentity>> on_identified) override {
    auto post_result = [&reactor, on_identified = std::move(on_identified)](
                           absl::StatusOr<PeerIdentity> identity) mutable {
      reactor.post(std::bind_front(std::move(on_identified), std::move(identity)));
    };
    manager_.post_task(&PeerManager::identify_peer, std::move(address), std::move(post_result));
  }

  PeerRecord get_start_record() const override {
    return {options_.node, local_.get_incarnation(), local_.get_start_position(),
            options_.generation};
  }
  std::vector<PeerRecord> get_peer_records() const override { return local_.get_peer_records(); }

  TransportStatistics get_statistics() const override {
    TransportStatistics statistics;
    manager_.add_statistics(statistics);
    for (const auto& endpoint : endpoints_) endpoint->add_statistics(statistics);
    return statistics;
  }

 private:
  void broadcast_state(PeerState state) {
    for (size_t index = 0; index < endpoints_.size(); ++index) {
      runtime_.get_reactor(index).post(
          [this, index, state] { endpoints_[index]->apply_peer_state(state); });
    }
  }

  void transfer_link(Link link) {
    const size_t index = get_reactor_index(link.id.lane, endpoints_.size());
    std::unique_ptr<Stream> stream = std::move(link.stream);
    local_.get_control_reactor().get_network().transfer_stream(
        std::move(stream), runtime_.get_reactor(index),
        [this, index, link = std::move(link)](std::unique_ptr<Stream> transferred) mutable {
          link.stream = std::move(transferred);
          endpoints_[index]->adopt_link(std::move(link));
        });
  }

  Runtime& runtime_;
  TransportOptions options_;
  LocalNode local_;
  PeerManager manager_;
  ReactorEndpoint::Siblings endpoints_;
  std::unique_ptr<Listener> listener_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<Transport>> create_transport(Runtime& runtime,
                                                            TransportOptions options) {
  if (options.node == NodeId{}) return absl::InvalidArgumentError("node must not be zero");
  auto transport = std::make_unique<PeerTransport>(runtime, std::move(options));
  RETURN_IF_ERROR(transport->start_listening());
  return transport;
}

}  // namespace hivegraph::rpc
