#include <bitset>

#include "simulation/faults/fault.h"

namespace hivegraph::simulation {
namespace {

using HostPairs = std::vector<std::pair<std::string, std::string>>;

// Returns the directed links for which `is_selected` holds. It takes two indexes into `nodes`.
HostPairs select_links(const std::vector<SimulatedNode*>& nodes,
                       absl::FunctionRef<bool(size_t, size_t)> is_selected) {
  HostPairs links;
  for (size_t source = 0; source < nodes.size(); ++source) {
    for (size_t target = 0; target < nodes.size(); ++target) {
      if (source != target && is_selected(source, target)) {
        links.emplace_back(nodes[source]->get_host(), nodes[target]->get_host());
      }
    }
  }
  return links;
}

Task<> block_links(FaultContext& context, HostPairs links) {
  SimulatedNetwork& network = context.cluster.get_network();
  for (const auto& [source, target] : links) network.set_link_blocked(source, target, true);
  co_await context.wait_for_fault_end();
  context.cluster.set_majority_lost(false);  // Overlapping faults share links.
  for (const auto& [source, target] : links) network.set_link_blocked(source, target, false);
}

Task<> block_node_links(FaultContext& context, SimulatedNode& node, bool is_outbound,
                        bool is_inbound) {
  const auto nodes = context.cluster.list_nodes();
  return block_links(context, select_links(nodes, [&](size_t source, size_t target) {
                       return (is_outbound && nodes[source] == &node) ||
                              (is_inbound && nodes[target] == &node);
                     }));
}

Task<> block_one_direction(FaultContext& context, SimulatedNode& node) {
  const bool is_outbound = context.cluster.draw_boolean(0.5);
  return block_node_links(context, node, is_outbound, !is_outbound);
}

Task<> partition_cluster(FaultContext& context, SimulatedNode& /*node*/) {
  const std::bitset<64> sides = context.cluster.generate_random();
  const auto is_cut = [&](size_t source, size_t target) { return sides[source] != sides[target]; };
  return block_links(context, select_links(context.cluster.list_nodes(), is_cut));
}

Task<> block_random_links(FaultContext& context, SimulatedNode& /*node*/) {
  const auto is_cut = [&](size_t, size_t) { return context.cluster.draw_boolean(0.2); };
  return block_links(context, select_links(context.cluster.list_nodes(), is_cut));
}

// Leaves only groups of nodes that are too small for a majority of any shard.
Task<> remove_every_majority(FaultContext& context, SimulatedNode& /*node*/) {
  const size_t group_size = context.cluster.get_scenario().replication_factor / 2;
  const auto is_cut = [&](size_t source, size_t target) {
    return source / group_size != target / group_size;
  };
  context.cluster.set_majority_lost(true);
  co_await block_links(context, select_links(context.cluster.list_nodes(), is_cut));
}

// TCP loses messages only together with their connection.
Task<> reset_connections(FaultContext& context, SimulatedNode& node) {
  SimulatedCluster& cluster = context.cluster;
  for (uint64_t count = 1 + cluster.draw_below(10); count > 0; --count) {
    co_await context.workload.generate_burst(4);
    cluster.get_network().reset_connections(node.get_host(), cluster.draw_node().get_host());
    co_await cluster.sleep_for({0ms, 200ms});
  }
}

Task<> delay_links(FaultContext& context, SimulatedNode& /*node*/) {
  SimulatedCluster& cluster = context.cluster;
  const HostPairs links =
      select_links(cluster.list_nodes(), [&](size_t, size_t) { return cluster.draw_boolean(0.4); });
  const auto set_max_delay = [&](Duration max_delay) {
    for (const auto& [source, target] : links) {
      cluster.get_network().set_link_delay(source, target, {50us, max_delay});
    }
  };
  set_max_delay(draw_choice<Duration>(cluster, {5ms, 50ms, 600ms}));
  co_await context.wait_for_fault_end();
  set_max_delay(300us);
}

}  // namespace

Task<> isolate_node(FaultContext& context, SimulatedNode& node) {
  return block_node_links(context, node, /*is_outbound=*/true, /*is_inbound=*/true);
}

std::span<const Fault> get_network_faults() {
  static constexpr Fault faults[] = {
      {"isolation", isolate_node},
      {"one-way partition", block_one_direction},
      {"partition", partition_cluster},
      {"partial partition", block_random_links},
      {"loss of every majority", remove_every_majority},
      {"connection resets", reset_connections},
      {"link delay", delay_links},
  };
  return faults;
}

}  // namespace hivegraph::simulation
