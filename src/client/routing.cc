#include "hivegraph/routing.h"

#include <algorithm>
#include <utility>

#include "base/mix_bits.h"

namespace hivegraph::client {
namespace {

constexpr std::chrono::seconds refresh_interval{5};

}  // namespace

RouteMap::RouteMap(const Reply& reply) {
  std::map<std::string, size_t> indexes;
  for (const Reply& route : reply.get_array()) {
    const auto [entry, is_new] =
        indexes.try_emplace(route.get_element(1).get_string(), addresses_.size());
    if (is_new) addresses_.push_back(entry->first);
    first_hashes_.push_back(route.get_element(0).get_unsigned());
    address_indexes_.push_back(entry->second);
  }
  if (first_hashes_.empty() || first_hashes_[0] != 0 || !std::ranges::is_sorted(first_hashes_)) {
    throw Error(ErrorCode::Protocol, "the hashes of EDGE.ROUTES must ascend from 0");
  }
}

size_t RouteMap::find_address_index(uint64_t vertex) const {
  return find_address_index_by_hash(mix_bits(vertex));
}

size_t RouteMap::find_address_index_by_hash(uint64_t vertex_hash) const {
  const auto next_route = std::ranges::upper_bound(first_hashes_, vertex_hash);
  return address_indexes_[next_route - first_hashes_.begin() - 1];
}

Client& RoutingClient::get_client(uint64_t vertex) {
  if (!routes_ || std::chrono::steady_clock::now() >= refresh_time_) refresh_routes();
  const std::string& address = routes_->get_addresses()[routes_->find_address_index(vertex)];
  if (const auto entry = clients_.find(address); entry != clients_.end()) return entry->second;
  ClientOptions options = route_client_.get_options();
  options.addresses.insert(options.addresses.begin(), address);
  return clients_.try_emplace(address, route_client_.clone_with_options(std::move(options)))
      .first->second;
}

void RoutingClient::refresh_routes() {
  routes_ = RouteMap(route_client_.execute({"EDGE.ROUTES"}, Retry::Always));
  refresh_time_ = std::chrono::steady_clock::now() + refresh_interval;
  // A client that has failed over would otherwise never return to its own node.
  std::erase_if(clients_,
                [](const auto& entry) { return entry.second.get_address() != entry.first; });
}

}  // namespace hivegraph::client
