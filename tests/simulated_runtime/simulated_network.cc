#include "simulated_runtime/simulated_network.h"

#include <utility>

namespace hivegraph::simulation {
namespace {

constexpr Duration handshake_retry_interval = 1s;
constexpr size_t first_ephemeral_port = 32768;

std::string get_host(const std::string& address) { return address.substr(0, address.rfind(':')); }

}  // namespace

struct SimulatedNetwork::Acceptor {
  Process& process;
  std::string address;
  Callback<std::unique_ptr<Stream>> on_accepted;
};

class SimulatedNetwork::AcceptorListener final : public Listener {
 public:
  explicit AcceptorListener(std::shared_ptr<Acceptor> acceptor) : acceptor_(std::move(acceptor)) {}

  std::string get_local_address() const override { return acceptor_->address; }

 private:
  std::shared_ptr<Acceptor> acceptor_;
};

void SimulatedNetwork::set_delay(const DelayRange& delay) {
  default_delay_ = delay;
  for (auto& [hosts, link] : links_) link.delay = delay;
}

void SimulatedNetwork::set_link_delay(const std::string& source, const std::string& target,
                                      const DelayRange& delay) {
  get_link(source, target).delay = delay;
}

void SimulatedNetwork::set_link_blocked(const std::string& source, const std::string& target,
                                        bool is_blocked) {
  get_link(source, target).is_blocked = is_blocked;
}

void SimulatedNetwork::heal_partitions() {
  for (auto& [hosts, link] : links_) link.is_blocked = false;
}

void SimulatedNetwork::reset_connections(const std::string& first, const std::string& second) {
  const Link& forward = get_link(first, second);
  const Link& reverse = get_link(second, first);
  for (const auto& socket : list_sockets()) {
    if (socket->sends_on(forward) || socket->sends_on(reverse)) socket->reset();
  }
}

absl::StatusOr<std::unique_ptr<Listener>> SimulatedNetwork::listen(
    Process& process, const std::string& address, Callback<std::unique_ptr<Stream>> on_accepted) {
  std::string host = get_host(address);
  const std::string port_suffix = address.substr(host.size());
  if (host == "0.0.0.0") host = process.machine.host;
  const std::string bound_address =
      port_suffix == ":0" ? allocate_address(host) : host + port_suffix;
  if (find_acceptor(bound_address)) {
    return absl::FailedPreconditionError(fmt::format("address {} is in use", bound_address));
  }
  auto acceptor = std::make_shared<Acceptor>(process, bound_address, std::move(on_accepted));
  acceptors_[bound_address] = acceptor;
  return std::make_unique<AcceptorListener>(std::move(acceptor));
}

void SimulatedNetwork::connect(Process& process, const std::string& address, Duration timeout,
                               Callback<absl::StatusOr<std::unique_ptr<Stream>>> on_connected) {
  const Link& forward = get_link(process.machine.host, get_host(address));
  const Link& reverse = get_link(get_host(address), process.machine.host);
  const bool is_reachable = forward.is_usable() && reverse.is_usable();
  const Duration delay =
      is_reachable ? scheduler_.draw_delay(forward.delay) + scheduler_.draw_delay(reverse.delay)
                   : handshake_retry_interval;
  auto finish_attempt = [=, this, &process, on_connected = std::move(on_connected)]() mutable {
    if (delay >= timeout) {
      on_connected(absl::DeadlineExceededError(fmt::format("connection to {} timed out", address)));
    } else if (!is_reachable) {
      connect(process, address, timeout - delay, std::move(on_connected));
    } else if (const auto acceptor = find_acceptor(address)) {
      on_connected(establish_connection(process, acceptor));
    } else {
      on_connected(absl::UnavailableError(fmt::format("connection to {} refused", address)));
    }
  };
  process.schedule_after(std::min(delay, timeout), std::move(finish_attempt));
}

void SimulatedNetwork::close_sockets(const Process& process) {
  std::erase_if(acceptors_, [&](const auto& entry) {
    const auto acceptor = entry.second.lock();
    return !acceptor || &acceptor->process == &process;
  });
  for (const auto& socket : list_sockets()) {
    if (socket->belongs_to(process)) socket->close();
  }
}

void SimulatedNetwork::set_host_silent(const std::string& host, bool is_silent) {
  if (is_silent == silent_hosts_.contains(host)) return;
  if (is_silent) {
    silent_hosts_.insert(host);
  } else {
    silent_hosts_.erase(host);
  }
  for (auto& [hosts, link] : links_) {
    if (hosts.first == host) link.is_source_silent = is_silent;
    if (hosts.second == host) link.is_target_silent = is_silent;
  }
}

Link& SimulatedNetwork::get_link(const std::string& source, const std::string& target) {
  const Link new_link{.delay = default_delay_,
                      .is_source_silent = silent_hosts_.contains(source),
                      .is_target_silent = silent_hosts_.contains(target)};
  return links_.try_emplace({source, target}, new_link).first->second;
}

std::shared_ptr<SimulatedNetwork::Acceptor> SimulatedNetwork::find_acceptor(
    const std::string& address) const {
  const auto entry = acceptors_.find(address);
  return entry == acceptors_.end() ? nullptr : entry->second.lock();
}

std::unique_ptr<Stream> SimulatedNetwork::establish_connection(
    Process& client, const std::shared_ptr<Acceptor>& acceptor) {
  Process& server = acceptor->process;
  const std::string& client_host = client.machine.host;
  const std::string& server_host = server.machine.host;
  const auto client_socket = std::make_shared<SimulatedSocket>(
      client, get_link(client_host, server_host), acceptor->address);
  const auto server_socket = std::make_shared<SimulatedSocket>(
      server, get_link(server_host, client_host), allocate_address(client_host));
  SimulatedSocket::connect_pair(client_socket, server_socket);
  std::erase_if(sockets_, [](const auto& socket) { return socket.expired(); });
  sockets_.insert(sockets_.end(), {client_socket, server_socket});

  server.schedule_after(0ns, [weak_acceptor = std::weak_ptr(acceptor),
                              stream = server_socket->create_stream()]() mutable {
    if (const auto open_acceptor = weak_acceptor.lock()) {
      open_acceptor->on_accepted(std::move(stream));
    }
  });
  return client_socket->create_stream();
}

std::string SimulatedNetwork::allocate_address(const std::string& host) {
  return fmt::format("{}:{}", host,
                     first_ephemeral_port + (allocated_port_count_++ % first_ephemeral_port));
}

std::vector<std::shared_ptr<SimulatedSocket>> SimulatedNetwork::list_sockets() const {
  std::vector<std::shared_ptr<SimulatedSocket>> sockets;
  for (const auto& socket : sockets_) {
    if (!socket.expired()) sockets.push_back(socket.lock());
  }
  return sockets;
}

}  // namespace hivegraph::simulation
