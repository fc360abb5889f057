#pragma once

#include <cstdint>
#include <vector>

#include "cluster/node_options.h"
#include "cluster/node_record.h"
#include "kv/descriptor.h"

namespace hivegraph::cluster {

inline constexpr size_t initial_shards_per_reactor = 2;
// The nodes with which one node shares shards. Beyond this many, only a node with much less than
// its share of the replicas gains further ones.
inline constexpr size_t max_peer_count = 16;

// Returns the shards of a new cluster, each led by its first member. `nodes` must span at least
// `replication_factor` failure domains.
//
// Of a pre-split key space, every reactor leads `initial_shards_per_reactor` shards. Every reactor
// also has the same number of its replicas, provided that the nodes have equal reactor counts and
// that no failure domain has more than one in `replication_factor` of them. Adjacent shards have
// different lanes, so they never merge.
std::vector<kv::Route> create_initial_layout(std::vector<NodeRecord> nodes,
                                             uint32_t replication_factor,
                                             const NodeOptions& options);

}  // namespace hivegraph::cluster
