#pragma once

#include <cstdint>
#include <tuple>

#include "base/key_range.h"
#include "base/types.h"
#include "raft/types.h"

namespace hivegraph::kv {

// The first byte of a key names its key space, and no shard spans two. Each key space has its own
// state machine. Bytes from `local_key_prefix` up are reserved for unreplicated records.
inline constexpr char local_key_prefix = 'x';

inline KeyRange get_key_space_range(char prefix) {
  return {std::string(1, prefix), std::string(1, static_cast<char>(prefix + 1))};
}

// Random, because a new shard must not depend on the metadata shard. `init` uses the small IDs.
inline ShardId make_shard_id(uint64_t random_bits) {
  return ShardId{(random_bits >> 12) | (uint64_t{1} << 52)};
}

struct ShardDescriptor {
  ShardId id{};
  KeyRange range;  // A shard's start never changes.
  // Rises with each change of the range. Of two overlapping descriptors the newer has the greater.
  uint64_t epoch = 0;
  // Selects the reactor of every replica. A split inherits it, and only equal lanes merge.
  Lane lane{};
  raft::Configuration configuration;

  bool operator==(const ShardDescriptor&) const = default;
};

// A hint of where a shard is served.
struct Route {
  ShardDescriptor descriptor;
  NodeId leader{};  // Zero if unknown.
  raft::Term term = 0;

  // Without a known leader, returns the first member, to which leadership tends to return.
  NodeId get_probable_leader() const {
    const auto& members = descriptor.configuration.members;
    return leader != NodeId{} || members.empty() ? leader : members.front().peer.node;
  }

  // `other` must overlap this route.
  bool is_newer_than(const Route& other) const {
    const auto get_rank = [](const Route& route) {
      return std::tuple(route.descriptor.epoch, route.descriptor.configuration.version, route.term,
                        route.leader != NodeId{});
    };
    return get_rank(*this) > get_rank(other);
  }
  bool operator==(const Route&) const = default;
};

}  // namespace hivegraph::kv
