// The JSON forms of the cluster's state, which the ADMIN commands and the dashboard share. Vertex
// and node IDs are strings, because JavaScript rounds large numbers.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <span>
#include <string>

#include "cluster/administration.h"
#include "cluster/cluster_view.h"
#include "graph/graph_service.h"

namespace hivegraph::server {

using Json = nlohmann::ordered_json;

// Returns the decimal ID of a node that the view lacks.
std::string get_client_address(const cluster::ClusterView& view, NodeId node);

Json describe_cluster(const cluster::ClusterStatus& status);
Json describe_shards(const cluster::ClusterView& view, const cluster::ClusterStatus& status);
Json describe_ranges(std::span<const kv::ShardDescriptor> shards);
Json describe_list(const cluster::ClusterView& view, const graph::ListId& list);
Json describe_hot_lists(const cluster::ClusterView& view, std::span<const graph::HotList> lists);
Json describe_sub_partitions(const cluster::ClusterView& view,
                             std::span<const graph::SubPartition> partitions);

// Replaces invalid UTF-8.
std::string serialize_json(const Json& value);

}  // namespace hivegraph::server
