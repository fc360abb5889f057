#include "simulation/faults/deposed_leader.h"

#include "kv/shard_admin.h"
#include "raft/timing.h"

namespace hivegraph::simulation {
namespace {

constexpr size_t write_count = 8;
constexpr size_t read_count = 30;

void start_transfer(SimulatedNode& leader, const std::string& key, NodeId successor) {
  Services& services = leader.draw_services();
  services.reactor.post([&services, key, successor] {
    kv::send_admin_request(services.router, key,
                           {.operation = kv::AdminOperation::TransferLeader, .nodes = {successor}},
                           services.reactor.get_time() + 1s, [](const auto&) {});
  });
}

}  // namespace

Task<> read_from_deposed_leader(SimulatedCluster& cluster, KeyValueWorkload& workload) {
  TrackedKey& key = draw_element(cluster, workload.get_keys());
  // These reads make both followers witnesses, and their epochs known to the routers.
  for (size_t count = 0; count < read_count; ++count) co_await workload.read_key(key);
  const std::string stored_key = kv::user_key_prefix + key.name;
  SimulatedNode& observer = cluster.draw_node();
  if (!observer.is_serving()) co_return;
  const kv::RouteTable& routes = observer.draw_services().router.get_routes();
  const kv::RouteTarget target = routes.find_target(stored_key);
  if (target.followers[1] == kv::no_node_index) co_return;
  const size_t index = cluster.draw_below(2);
  SimulatedNode* leader = cluster.find_node(target.leader);
  SimulatedNode* successor = cluster.find_node(routes.get_node(target.followers[index]));
  if (leader == nullptr || successor == nullptr || !leader->is_serving()) co_return;

  count_event<"silently deposed leaders">();
  cluster.get_network().set_link_blocked(successor->get_host(), leader->get_host(), true);
  start_transfer(*leader, stored_key, successor->get_id());
  // The old leader serves again after this.
  const Duration resume_time = cluster.get_elapsed_time() + raft::transfer_timeout + 20ms;
  co_await cluster.sleep_for({100ms, 100ms});
  cluster.set_entry_node(successor);
  for (size_t count = 0; count < write_count; ++count) co_await workload.write_key(key);
  const Duration delay = std::max(Duration(0), resume_time - cluster.get_elapsed_time());
  co_await cluster.sleep_for({delay, delay});
  cluster.set_entry_node(cluster.draw_boolean(0.5) ? leader : nullptr);
  for (size_t count = 0; count < 3; ++count) co_await workload.read_key(key);
  cluster.set_entry_node(nullptr);
  cluster.get_network().set_link_blocked(successor->get_host(), leader->get_host(), false);
}

}  // namespace hivegraph::simulation
