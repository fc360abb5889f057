#include "kv/routing/route_table.h"

#include <absl/container/flat_hash_set.h>

#include <bit>

#include "base/bytes.h"

namespace hivegraph::kv {
namespace {

constexpr int hash_bit_count = 56;  // Of a prefix, after the byte that names the key space.
constexpr size_t buckets_per_interval = 2;
constexpr size_t max_bucket_count = 16'384;
// Limits the linear search among the intervals that share a prefix.
constexpr size_t max_targets_per_prefix = 32;

uint32_t shorten_prefix(uint64_t prefix) { return static_cast<uint32_t>(prefix >> 32); }

}  // namespace

RouteTable::KeyWords RouteTable::make_key_words(std::string_view key) {
  KeyWords words{};
  store_bytes(reinterpret_cast<char*>(words.data()), key.substr(0, sizeof(words)));
  for (uint64_t& word : words) word = __builtin_bswap64(word);
  return words;
}

template <typename String>
RouteTable::Bound<String> RouteTable::make_bound(std::string_view key) {
  uint64_t prefix = 0;
  if (key.size() >= sizeof(prefix)) {
    prefix = load_value<uint64_t>(key.data());
  } else {
    store_bytes(reinterpret_cast<char*>(&prefix), key);
  }
  return {__builtin_bswap64(prefix), String(key)};
}

void RouteTable::insert_boundary(std::string_view key) {
  const auto covering = intervals_.lower_bound(make_bound<std::string_view>(key));
  auto route = covering == intervals_.end() ? nullptr : covering->second;
  intervals_.emplace(make_bound<std::string>(key), std::move(route));
}

bool RouteTable::update_route(const SharedRoute& route) {
  const KeyRange& range = route->descriptor.range;
  insert_boundary(range.start);
  insert_boundary(range.end);
  bool is_newer = false;
  auto previous = intervals_.find(make_bound<std::string_view>(range.start));
  while (previous->first.key <= range.end) {
    boundary_targets_.erase(shorten_prefix(previous->first.prefix));
    const auto interval = std::next(previous);
    if (interval == intervals_.end()) break;
    if (interval->first.key <= range.end &&
        (!interval->second || route->is_newer_than(*interval->second))) {
      interval->second = route;
      is_newer = true;
    }
    // Joins the intervals of one route, so that obsolete boundaries do not accumulate.
    previous = previous->second == interval->second ? intervals_.erase(previous) : interval;
  }
  if (is_newer) invalidate_buckets(range);
  return is_newer;
}

void RouteTable::invalidate_buckets(const KeyRange& range) {
  const size_t bucket_count =
      std::min(std::bit_ceil(intervals_.size() * buckets_per_interval), max_bucket_count);
  if (bucket_count > buckets_.size()) {
    buckets_.assign(bucket_count, {});
    bucket_shift_ = hash_bit_count - std::countr_zero(bucket_count);
    return;
  }
  const uint64_t first = make_bound<std::string_view>(range.start).prefix >> bucket_shift_;
  const uint64_t last = make_bound<std::string_view>(range.end).prefix >> bucket_shift_;
  for (uint64_t number = first; number <= std::min(last, first + buckets_.size()); ++number) {
    get_bucket(number) = {};
  }
}

const Route* RouteTable::find_route(std::string_view key) const {
  const auto interval = intervals_.upper_bound(make_bound<std::string_view>(key));
  return interval == intervals_.end() ? nullptr : interval->second.get();
}

void RouteTable::prefetch_target(std::string_view key) const {
  __builtin_prefetch(&get_bucket(make_bound<std::string_view>(key).prefix >> bucket_shift_));
}

RouteTarget RouteTable::find_target(std::string_view key) const {
  const auto bound = make_bound<std::string_view>(key);
  const uint32_t prefix = shorten_prefix(bound.prefix);
  Bucket& bucket = get_bucket(bound.prefix >> bucket_shift_);
  for (const CachedTarget& cached : bucket) {
    if (cached.lower_bound < prefix && prefix < cached.upper_bound) return cached.target;
  }
  if (const auto entry = boundary_targets_.find(prefix); entry != boundary_targets_.end()) {
    const KeyWords words = make_key_words(key);
    const auto cached = std::ranges::find_if(
        entry->second, [&](const BoundaryTarget& candidate) { return words <= candidate.end; });
    if (cached != entry->second.end() && words != cached->end) return cached->target;
  }
  return cache_target(bound, bucket);
}

NodeIndex RouteTable::assign_node_index(NodeId node) const {
  if (const auto entry = node_indexes_.find(node); entry != node_indexes_.end())
    return entry->second;
  if (nodes_.size() > std::numeric_limits<NodeIndex>::max()) return no_node_index;
  nodes_.push_back(node);
  return node_indexes_[node] = static_cast<NodeIndex>(nodes_.size() - 1);
}

RouteTarget RouteTable::make_target(const Route& route) const {
  RouteTarget target{route.descriptor.id, route.leader, route.descriptor.lane};
  size_t follower_count = 0;
  for (const raft::Member& member : route.descriptor.configuration.members) {
    if (member.role == raft::MemberRole::Learner || member.peer.node == route.leader) continue;
    if (follower_count == target.followers.size())
      return {target.shard, target.leader, target.lane};
    target.followers[follower_count++] = assign_node_index(member.peer.node);
  }
  return target;
}

RouteTarget RouteTable::cache_target(const Bound<std::string_view>& bound, Bucket& bucket) const {
  const auto interval = intervals_.upper_bound(bound);
  if (interval == intervals_.end() || !interval->second) return {};
  const Route& route = *interval->second;
  // The first interval has no route, so this one has a predecessor.
  const CachedTarget cached{shorten_prefix(std::prev(interval)->first.prefix),
                            shorten_prefix(interval->first.prefix), make_target(route)};
  const uint32_t prefix = shorten_prefix(bound.prefix);
  if (prefix == cached.lower_bound || prefix == cached.upper_bound) {
    cache_boundary_targets(prefix);
  } else {
    bucket.back() = std::exchange(bucket.front(), cached);
  }
  return cached.target;
}

void RouteTable::cache_boundary_targets(uint32_t prefix) const {
  const auto [entry, is_new] = boundary_targets_.try_emplace(prefix);
  if (!is_new) return;
  std::vector<BoundaryTarget>& targets = entry->second;
  for (auto interval = intervals_.lower_bound(Bound<std::string_view>{uint64_t{prefix} << 32, {}});
       interval != intervals_.end() && targets.size() < max_targets_per_prefix; ++interval) {
    const auto& [end, route] = *interval;
    targets.push_back({make_key_words(end.key), route ? make_target(*route) : RouteTarget{}});
    if (shorten_prefix(end.prefix) != prefix) break;
  }
}

std::vector<SharedRoute> RouteTable::list_shared_routes(size_t max_count) const {
  std::vector<SharedRoute> routes;
  absl::flat_hash_set<const Route*> listed_routes;
  for (const auto& [end, route] : intervals_) {
    if (routes.size() == max_count) break;
    if (route && listed_routes.insert(route.get()).second) routes.push_back(route);
  }
  return routes;
}

std::vector<SharedRoute> RouteTable::list_overlapping_routes(const KeyRange& range) const {
  std::vector<SharedRoute> routes;
  for (auto interval = intervals_.upper_bound(make_bound<std::string_view>(range.start));
       interval != intervals_.end(); ++interval) {
    routes.push_back(interval->second);
    if (interval->first.key >= range.end) return routes;
  }
  routes.emplace_back();
  return routes;
}

std::vector<Route> RouteTable::list_routes() const {
  std::vector<Route> routes;
  for (const SharedRoute& route : list_shared_routes()) routes.push_back(*route);
  return routes;
}

absl::btree_set<NodeId> RouteTable::list_nodes() const {
  absl::btree_set<NodeId> nodes;
  for (const SharedRoute& route : list_shared_routes()) {
    for (const raft::Member& member : route->descriptor.configuration.members) {
      nodes.insert(member.peer.node);
    }
  }
  return nodes;
}

}  // namespace hivegraph::kv
