#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "simulated_runtime/simulated_socket.h"

namespace hivegraph::simulation {

// TCP between simulated hosts. Bytes on a blocked link stall; they arrive within 200 ms after it is
// unblocked, unless 60 s have passed, which resets the connection. A write completes when at most
// 1 MiB is unread.
class SimulatedNetwork {
 public:
  explicit SimulatedNetwork(Scheduler& scheduler) : scheduler_(scheduler) {}

  // Sets the one-way delay of all links, or of one direction between two hosts.
  void set_delay(const DelayRange& delay);
  void set_link_delay(const std::string& source, const std::string& target,
                      const DelayRange& delay);

  // Affects only the bytes that `source` sends to `target`, and new connections between them.
  void set_link_blocked(const std::string& source, const std::string& target, bool is_blocked);
  void heal_partitions();

  // Both ends of every connection between the two hosts fail at once.
  void reset_connections(const std::string& first, const std::string& second);

  // The remaining calls are for the simulated runtime.

  absl::StatusOr<std::unique_ptr<Listener>> listen(Process& process, const std::string& address,
                                                   Callback<std::unique_ptr<Stream>> on_accepted);
  void connect(Process& process, const std::string& address, Duration timeout,
               Callback<absl::StatusOr<std::unique_ptr<Stream>>> on_connected);
  void close_sockets(const Process& process);
  void set_host_silent(const std::string& host, bool is_silent);

 private:
  struct Acceptor;
  class AcceptorListener;

  Link& get_link(const std::string& source, const std::string& target);
  std::shared_ptr<Acceptor> find_acceptor(const std::string& address) const;
  std::unique_ptr<Stream> establish_connection(Process& client,
                                               const std::shared_ptr<Acceptor>& acceptor);
  std::string allocate_address(const std::string& host);
  std::vector<std::shared_ptr<SimulatedSocket>> list_sockets() const;

  Scheduler& scheduler_;
  DelayRange default_delay_{50us, 300us};
  std::map<std::pair<std::string, std::string>, Link> links_;
  std::set<std::string> silent_hosts_;
  std::map<std::string, std::weak_ptr<Acceptor>> acceptors_;  // By address.
  std::vector<std::weak_ptr<SimulatedSocket>> sockets_;
  size_t allocated_port_count_ = 0;
};

}  // namespace hivegraph::simulation
