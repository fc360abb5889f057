#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <array>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/prefetch.h"
#include "kv/descriptor.h"

namespace hivegraph::kv {

// The tables of a node's reactors and its directory share one copy of a route.
using SharedRoute = std::shared_ptr<const Route>;

// A short name of a node within one RouteTable.
using NodeIndex = uint16_t;
inline constexpr NodeIndex no_node_index = 0;

// The part of a route that sending a request needs. All zero if there is no route.
struct RouteTarget {
  ShardId shard{};
  NodeId leader{};
  Lane lane{};
  std::array<NodeIndex, 2> followers{};  // The other voters, unless there are more than two.
};

// The newest known route of each key. Updates commute, so they may arrive in any order. A route
// that is superseded for part of its range stays the hint for the rest. Not thread-safe.
class RouteTable {
 public:
  // Returns whether `route` is newer than the known route of any of its keys.
  bool update_route(const SharedRoute& route);
  bool update_route(const Route& route) {
    return update_route(std::make_shared<const Route>(route));
  }

  // Returns null if no route covers `key`. The result is valid until the next update.
  const Route* find_route(std::string_view key) const;
  // The same as a copy, which usually reads only the memory that prefetch_target() requests.
  RouteTarget find_target(std::string_view key) const;
  void prefetch_target(std::string_view key) const;

  // Returns zero for `no_node_index`.
  NodeId get_node(size_t node_index) const { return nodes_[node_index]; }

  // Returns each route that is the newest for some key, in key order.
  std::vector<SharedRoute> list_shared_routes(size_t max_count = SIZE_MAX) const;
  std::vector<Route> list_routes() const;
  // Returns the nodes that have a replica in one of those routes.
  absl::btree_set<NodeId> list_nodes() const;
  // Returns the route of each interval that overlaps `range`, and null for each gap.
  std::vector<SharedRoute> list_overlapping_routes(const KeyRange& range) const;

  // Exceeds the number of routes by the gaps between them and the parts of superseded ones.
  size_t get_interval_count() const { return intervals_.size(); }

 private:
  // A key with its first eight bytes as a number, which decides nearly every comparison.
  template <typename String>
  struct Bound {
    uint64_t prefix;
    String key;
  };
  struct BoundOrder {
    using is_transparent = void;
    bool operator()(const auto& left, const auto& right) const {
      return left.prefix != right.prefix ? left.prefix < right.prefix : left.key < right.key;
    }
  };

  // The target of all keys whose first four bytes are strictly between the two bounds.
  struct CachedTarget {
    uint32_t lower_bound = 0;
    uint32_t upper_bound = 0;
    RouteTarget target;
  };
  struct alignas(cache_line_size_bytes) Bucket : std::array<CachedTarget, 2> {};
  // The first bytes of a key as numbers, padded with zeros. Unequal ones order as their keys do.
  using KeyWords = std::array<uint64_t, 4>;
  struct BoundaryTarget {
    KeyWords end;  // Of its interval.
    RouteTarget target;
  };

  static KeyWords make_key_words(std::string_view key);
  template <typename String>
  static Bound<String> make_bound(std::string_view key);
  void insert_boundary(std::string_view key);
  Bucket& get_bucket(uint64_t number) const { return buckets_[number & (buckets_.size() - 1)]; }
  RouteTarget cache_target(const Bound<std::string_view>& bound, Bucket& bucket) const;
  void cache_boundary_targets(uint32_t prefix) const;
  RouteTarget make_target(const Route& route) const;
  NodeIndex assign_node_index(NodeId node) const;
  void invalidate_buckets(const KeyRange& range);

  // Maps the end of each interval, which starts at the previous end, to its route or null.
  absl::btree_map<Bound<std::string>, SharedRoute, BoundOrder> intervals_;
  // A small cache by key prefix, because a search among many routes takes a cache miss at each
  // level.
  mutable std::vector<Bucket> buckets_ = std::vector<Bucket>(1);
  int bucket_shift_ = 0;
  // The same for the keys whose first four bytes are those of an existing boundary, as a split
  // list's are. Each value has the first intervals that can hold such a key, in order.
  mutable absl::flat_hash_map<uint32_t, std::vector<BoundaryTarget>> boundary_targets_;
  mutable std::vector<NodeId> nodes_{NodeId{}};  // By NodeIndex.
  mutable absl::btree_map<NodeId, NodeIndex> node_indexes_;
};

}  // namespace hivegraph::kv
