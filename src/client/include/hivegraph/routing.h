// Routing in the client, which saves the hop from the receiving node to a list's leader.
#pragma once

#include <chrono>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "hivegraph/client.h"

namespace hivegraph::client {

// A decoded reply to EDGE.ROUTES. It is a hint: every node answers every command correctly.
class RouteMap {
 public:
  // Throws Error if `reply` is an error or has the wrong shape.
  explicit RouteMap(const Reply& reply);

  // The client addresses of the leaders, without repetition.
  const std::vector<std::string>& get_addresses() const { return addresses_; }
  // Returns the index in get_addresses() of the node that leads the lists of `vertex`.
  size_t find_address_index(uint64_t vertex) const;
  // The same for the hash of a vertex, as in EDGE.ROUTES.
  size_t find_address_index_by_hash(uint64_t vertex_hash) const;

 private:
  std::vector<std::string> addresses_;
  std::vector<uint64_t> first_hashes_;
  std::vector<size_t> address_indexes_;
};

// Holds one Client for each node that it has used. Not thread-safe. The nodes' advertised
// addresses must be reachable from this process.
class RoutingClient {
 public:
  explicit RoutingClient(ClientOptions options = {}) : route_client_(std::move(options)) {}

  // Returns the client of the node that leads the lists of `vertex`; for a write, pass the source.
  // That client fails over to the configured addresses. The result is valid until the next call.
  Client& get_client(uint64_t vertex);

 private:
  void refresh_routes();

  Client route_client_;
  std::optional<RouteMap> routes_;
  std::chrono::steady_clock::time_point refresh_time_;
  std::map<std::string, Client> clients_;
};

}  // namespace hivegraph::client
