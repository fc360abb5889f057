#include "graph/service/relay_selector.h"

#include <algorithm>
#include <vector>

#include "graph/layout/keys.h"

namespace hivegraph::graph {
namespace {

constexpr Duration choice_lifetime = 1s;
constexpr Duration node_list_lifetime = 10s;
constexpr Duration suspension_duration = 500ms;
constexpr Duration avoidance_duration = 10s;
constexpr size_t max_choice_count = 1024;
// This many routes name enough nodes, and reading them does not stall the reactor.
constexpr size_t max_route_count = 1024;

}  // namespace

void RelaySelector::set_relay_count(const ListId& list, uint32_t relay_count) {
  if (relay_count == get_relay_count(list)) return;
  if (choices_.size() >= max_choice_count) choices_.clear();
  choices_[list] = {.relay_count = relay_count};
}

uint32_t RelaySelector::get_relay_count(const ListId& list) const {
  const auto entry = choices_.find(list);
  return entry == choices_.end() ? 0 : entry->second.relay_count;
}

std::optional<rpc::Address> RelaySelector::choose_relay(const ListId& list) {
  const auto entry = choices_.find(list);
  if (entry == choices_.end() || entry->second.relay_count == 0) return std::nullopt;
  Choice& choice = entry->second;
  const MonotonicTime now = context_.reactor.get_time();
  if (now < suspended_until_) return std::nullopt;
  if (choice.expiry <= now) {
    choice.relay = compute_relay(list, choice.relay_count);
    choice.expiry = now + choice_lifetime;
  }
  return choice.relay;
}

void RelaySelector::report_failure(NodeId node) {
  avoided_until_[node] = context_.reactor.get_time() + avoidance_duration;
  suspended_until_ = context_.reactor.get_time() + suspension_duration;
  choices_.clear();
}

std::optional<rpc::Address> RelaySelector::compute_relay(const ListId& list, uint32_t relay_count) {
  refresh_nodes();
  const uint64_t list_hash = hash_vertex(list.vertex);
  std::vector<std::pair<uint64_t, NodeId>> ranking;
  for (const NodeId node : nodes_) {
    if (avoided_until_.contains(node)) continue;
    ranking.emplace_back(mix_bits(list_hash ^ static_cast<uint64_t>(node)), node);
  }
  if (ranking.empty()) return std::nullopt;
  std::sort(ranking.begin(), ranking.end());
  ranking.resize(std::min<size_t>(ranking.size(), relay_count));

  const NodeId local_node = context_.endpoint.get_local_address().node;
  const size_t reactor_index = context_.reactor.get_index();
  const auto [score, node] =
      ranking[mix_bits(static_cast<uint64_t>(local_node) + reactor_index) % ranking.size()];
  const Lane lane{static_cast<uint16_t>(score)};
  if (node == local_node && get_reactor_index(lane, context_.reactor_count) == reactor_index)
    return {};
  return rpc::Address{node, lane};
}

void RelaySelector::refresh_nodes() {
  const MonotonicTime now = context_.reactor.get_time();
  absl::erase_if(avoided_until_, [&](const auto& entry) { return entry.second <= now; });
  if (now < nodes_expiry_) return;
  nodes_expiry_ = now + node_list_lifetime;
  nodes_.clear();
  for (const auto& route : context_.router.get_routes().list_shared_routes(max_route_count)) {
    for (const raft::Member& member : route->descriptor.configuration.members) {
      nodes_.insert(member.peer.node);
    }
  }
}

}  // namespace hivegraph::graph
