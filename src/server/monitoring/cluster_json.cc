#include "server/monitoring/cluster_json.h"

#include <absl/strings/escaping.h>

#include <nlohmann/json.hpp>

namespace hivegraph::server {
namespace {

constexpr size_t max_listed_shard_count = 20;

template <typename Range>
Json transform_to_array(const Range& elements, auto describe) {
  Json array = Json::array();
  for (const auto& element : elements) array.push_back(describe(element));
  return array;
}

Json describe_node(const cluster::NodeStatus& node) {
  constexpr std::array state_names = {"active", "decommissioning", "removed"};
  return {{"id", std::to_string(format_as(node.record.id))},
          {"address", node.record.client_address},
          {"peer_address", node.record.peer_address},
          {"http_address", node.record.http_address},
          {"failure_domain", node.record.failure_domain},
          {"state", state_names.at(static_cast<size_t>(node.record.state))},
          {"max_cluster_version", node.record.supported_versions.max_version},
          {"live", node.is_live},
          {"starting", node.is_starting},
          {"stopping", node.is_stopping},
          {"disk_full", node.record.is_disk_full},
          {"slow_resource", format_as(node.slowness)},
          {"reactor_count", node.record.reactor_count},
          {"replica_count", node.replica_count},
          {"damaged_replica_count", node.damaged_replica_count},
          {"replaced_missing_store", node.has_replaced_missing_store},
          {"superseded_history_count", node.superseded_history_count},
          {"superseded_log_tail_count", node.superseded_log_tail_count},
          {"leader_count", node.leader_count},
          {"size_bytes", node.size_bytes},
          {"requests_per_second", node.requests_per_second}};
}

// The sentences that both `status` and the dashboard show.
std::vector<std::string> list_warnings(const cluster::ClusterStatus& status) {
  std::vector<std::string> warnings;
  if (status.unrepaired_shard_count > 0) {
    warnings.push_back(
        fmt::format("{} shards were recovered, restored or copied; run `hivegraph verify --repair`",
                    status.unrepaired_shard_count));
  }
  for (const cluster::NodeStatus& node : status.nodes) {
    const auto warn_if = [&](bool condition, std::string_view predicate) {
      if (condition)
        warnings.push_back(fmt::format("Node {} {}", node.record.client_address, predicate));
    };
    warn_if(node.is_starting, "is starting");
    warn_if(node.is_verifying, "is still verifying the files that it started with");
    warn_if(node.is_stopping, "is stopping");
    warn_if(node.record.is_disk_full, "is short of disk space; its shards refuse new data");
    warn_if(node.slowness != cluster::Slowness::None,
            fmt::format("is slow ({}); it takes no further leaders", format_as(node.slowness)));
    warn_if(node.has_replaced_missing_store,
            "started without its earlier store; check that its disk is mounted");
    warn_if(node.superseded_history_count > 0,
            fmt::format("keeps {} superseded histories, whose acknowledged writes the cluster may "
                        "lack; inspect superseded/ in its data directory, then move them away",
                        node.superseded_history_count));
    warn_if(node.superseded_log_tail_count > 0,
            fmt::format("keeps {} replaced log tails as superseded/entries-*; delete them unless "
                        "a disk was rolled back, because only then were their writes acknowledged",
                        node.superseded_log_tail_count));
    warn_if(node.damaged_replica_count > 0,
            fmt::format("has {} damaged replicas", node.damaged_replica_count));
  }
  return warnings;
}

Json describe_range(const kv::ShardDescriptor& shard) {
  return {{"id", format_as(shard.id)},
          {"start", absl::BytesToHexString(shard.range.start)},
          {"end", absl::BytesToHexString(shard.range.end)}};
}

Json describe_replicas(const cluster::ClusterView& view, const kv::ShardDescriptor& shard) {
  return transform_to_array(shard.configuration.members, [&](const raft::Member& member) {
    return get_client_address(view, member.peer.node);
  });
}

Json describe_unavailable_shards(const cluster::ClusterStatus& status) {
  Json shards = Json::array();
  for (const cluster::ShardReport& report : status.shards) {
    if (report.is_available) continue;
    const kv::ShardDescriptor& shard = report.status.route.descriptor;
    shards.emplace_back(describe_range(shard))["replicas"] = describe_replicas(status.view, shard);
    if (shards.size() == max_listed_shard_count) break;
  }
  return shards;
}

// Whether every shard is available, is fully replicated and has disk space for new data.
bool are_shards_replicated(const cluster::ClusterStatus& status) {
  return status.unavailable_shard_count + status.under_replicated_shard_count == 0 &&
         std::ranges::none_of(status.nodes, [](const cluster::NodeStatus& node) {
           return node.record.is_disk_full && node.replica_count > 0;
         });
}

// Acknowledged writes can be missing until an operator has acted.
bool needs_operator(const cluster::ClusterStatus& status) {
  return status.unrepaired_shard_count > 0 ||
         std::ranges::any_of(status.nodes, [](const cluster::NodeStatus& node) {
           return node.superseded_history_count > 0;
         });
}

bool are_shards_healthy(const cluster::ClusterStatus& status) {
  return are_shards_replicated(status) && !needs_operator(status);
}

// The verdict that both `status` and the dashboard show.
std::string_view describe_condition(const cluster::ClusterStatus& status) {
  if (status.unavailable_shard_count > 0) return "unavailable";
  const auto is_healthy = [](const cluster::NodeStatus& node) {
    return node.is_live && !node.record.is_disk_full && node.slowness == cluster::Slowness::None;
  };
  return are_shards_healthy(status) && std::ranges::all_of(status.nodes, is_healthy) ? "healthy"
                                                                                     : "degraded";
}

}  // namespace

std::string get_client_address(const cluster::ClusterView& view, NodeId node) {
  const cluster::NodeRecord* record = view.find_node(node);
  return record ? record->client_address : std::to_string(format_as(node));
}

Json describe_cluster(const cluster::ClusterStatus& status) {
  return {{"cluster_id", std::to_string(status.cluster_id)},
          {"release", HIVEGRAPH_VERSION},
          {"cluster_version", status.cluster_version},
          {"healthy", are_shards_healthy(status)},
          {"replicated", are_shards_replicated(status)},
          {"condition", describe_condition(status)},
          {"replication_factor", status.replication_factor},
          {"shard_count", status.shards.size()},
          {"unavailable_shard_count", status.unavailable_shard_count},
          {"under_replicated_shard_count", status.under_replicated_shard_count},
          {"unrepaired_shard_count", status.unrepaired_shard_count},
          {"unavailable_shards", describe_unavailable_shards(status)},
          {"warnings", list_warnings(status)},
          {"nodes", transform_to_array(status.nodes, describe_node)}};
}

Json describe_shards(const cluster::ClusterView& view, const cluster::ClusterStatus& status) {
  return transform_to_array(status.shards, [&](const cluster::ShardReport& report) {
    const kv::Route& route = report.status.route;
    Json shard = describe_range(route.descriptor);
    shard["epoch"] = route.descriptor.epoch;
    shard["available"] = report.is_available;
    shard["under_replicated"] = report.is_under_replicated;
    shard["needs_repair"] = report.status.needs_repair;
    shard["changing"] = report.status.is_changing;
    shard["leader"] = route.leader == NodeId{} ? "" : get_client_address(view, route.leader);
    shard["replicas"] = describe_replicas(view, route.descriptor);
    shard["size_bytes"] = report.status.size_bytes;
    shard["requests_per_second"] = report.status.requests_per_second;
    return shard;
  });
}

Json describe_ranges(std::span<const kv::ShardDescriptor> shards) {
  return transform_to_array(shards, describe_range);
}

Json describe_list(const cluster::ClusterView& view, const graph::ListId& list) {
  const auto type = static_cast<cluster::NameId>(list.type);
  const std::optional<uint16_t> index = view.find_name_index(type);
  return {{"type", index ? view.names[*index] : std::to_string(type)},
          {"direction", list.direction == graph::Direction::Out ? "OUT" : "IN"},
          {"vertex", std::to_string(format_as(list.vertex))}};
}

Json describe_hot_lists(const cluster::ClusterView& view, std::span<const graph::HotList> lists) {
  return transform_to_array(lists, [&](const graph::HotList& hot_list) {
    Json list = describe_list(view, hot_list.list);
    list["reads_per_second"] = hot_list.reads_per_second;
    list["writes_per_second"] = hot_list.writes_per_second;
    list["relay_count"] = hot_list.relay_count;
    return list;
  });
}

Json describe_sub_partitions(const cluster::ClusterView& view,
                             std::span<const graph::SubPartition> partitions) {
  const auto get_address = [&](NodeId node) { return get_client_address(view, node); };
  return transform_to_array(partitions, [&](const graph::SubPartition& partition) {
    return Json{{"shard_id", format_as(partition.shard)},
                {"edge_count", partition.link_count},
                {"leader", get_address(partition.leader)},
                {"replicas", transform_to_array(partition.replicas, get_address)}};
  });
}

std::string serialize_json(const Json& value) {
  return value.dump(-1, ' ', false, Json::error_handler_t::replace);
}

}  // namespace hivegraph::server
