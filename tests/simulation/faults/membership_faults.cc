#include "simulation/faults/fault.h"

namespace hivegraph::simulation {
namespace {

Task<> join_node(FaultContext& context, SimulatedNode& /*node*/) {
  SimulatedCluster& cluster = context.cluster;
  if (cluster.list_nodes().size() >= cluster.get_scenario().node_count + 2) co_return;
  cluster.set_majority_lost(false);  // The new node's links are not blocked.
  cluster.add_node();
  count_event<"added nodes">();
}

// Repeats the request like the command line does, then switches the machine off.
Task<> decommission_node(FaultContext& context, SimulatedNode& node) {
  SimulatedCluster& cluster = context.cluster;
  if (cluster.list_nodes().size() <= cluster.get_scenario().replication_factor ||
      std::exchange(context.has_decommissioned_node, true)) {
    co_return;
  }
  const Duration deadline = cluster.get_elapsed_time() + 3min;
  while (true) {
    const NodeId id = node.get_id();
    const auto outcome = co_await cluster.send_request<uint64_t>(
        [&](Services& services, MonotonicTime, auto on_done) {
          services.administration.decommission_node(fmt::format("{}", id), std::move(on_done));
        });
    if (outcome.result.value_or(1) == 0 && node.get_id() == id) break;
    HIVEGRAPH_CHECK(cluster.get_elapsed_time() < deadline,
                    "decommissioning {} does not finish: {}, {} replicas remain", node.get_host(),
                    outcome.result.status().ToString(), outcome.result.value_or(0));
    co_await cluster.sleep_for({200ms, 500ms});
  }
  node.retire_machine();
  count_event<"decommissioned nodes">();
}

}  // namespace

std::span<const Fault> get_membership_faults() {
  static constexpr Fault faults[] = {{"join", join_node}, {"decommission", decommission_node}};
  return faults;
}

}  // namespace hivegraph::simulation
