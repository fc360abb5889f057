// A router's outdated knowledge of a node fails no request.
#include "cluster/cluster_fixture.h"
#include "kv/routing/protocol.h"

namespace hivegraph::cluster {
namespace {

class StaleRouteTest : public ClusterFixture {
 protected:
  StaleRouteTest() { reactor_count_ = 1; }

  kv::Router& get_router(size_t index) { return nodes_[index].node->get_router(0); }

  void isolate_node(size_t index) {
    const std::string& host = nodes_[index].machine.host;
    for (const TestNode& node : nodes_) {
      simulation_.get_network().set_link_blocked(host, node.machine.host, true);
      simulation_.get_network().set_link_blocked(node.machine.host, host, true);
    }
  }
};

TEST_F(StaleRouteTest, BypassesGridProxiesThatReachNoLeader) {
  options_.max_direct_node_count = 1;
  create_cluster(9);
  put_all_keys("old");
  for (TestNode& node : nodes_) {
    rpc::Endpoint& endpoint = node.node->get_endpoint(0);
    endpoint.set_message_handler(kv::message_types::proxy_request, [&](auto source, auto message) {
      kv::send_error(endpoint, kv::parse_request(source, message, {}).request.responder,
                     absl::UnavailableError("the shard has no reachable leader"));
    });
  }
  put_all_keys("new");
  expect_all_keys("new");
}

TEST_F(StaleRouteTest, DetectsSilentGridProxiesBeforeTheirNextUse) {
  constexpr size_t node_count = 36;
  options_.max_direct_node_count = 1;
  nodes_per_domain_ = node_count / 3;
  create_cluster(node_count);
  put_all_keys("value");
  simulation_.run_for(10s);
  for (size_t index = 2 * nodes_per_domain_; index < node_count; ++index) isolate_node(index);
  simulation_.run_for(2s);
  size_t pending_count = 0;
  size_t failure_count = 0;
  for (size_t index = 0; index < 2 * nodes_per_domain_; ++index) {
    // One silent leader takes 1 s to detect. An edge write can meet two within its 5 s.
    const MonotonicTime deadline = nodes_[index].runtime->get_reactor(0).get_time() + 2s;
    for (int byte = 0; byte < 256; byte += 4, ++pending_count) {
      nodes_[index].service->get_value(std::string(1, static_cast<char>(byte)), deadline,
                                       [&](const auto& value) {
                                         failure_count += value.ok() ? 0 : 1;
                                         --pending_count;
                                       });
    }
  }
  ASSERT_TRUE(simulation_.run_until([&] { return pending_count == 0; }));
  EXPECT_EQ(failure_count, 0);
}

// A node that no other has contacted, as after their restart.
constexpr NodeId dead_node{12345};

TEST_F(StaleRouteTest, AcceptsWritesWhenAFullNodeDiedBeforeAnyContact) {
  create_cluster(3);
  put_all_keys("old");
  kv::Route route = *get_router(0).get_routes().find_route("kkey");
  route.descriptor.configuration.members.push_back({.peer = {.node = dead_node}});
  ++route.descriptor.configuration.version;
  get_router(0).update_route(route);
  get_router(0).set_full_nodes({{dead_node, "dead:2"}});
  ASSERT_TRUE(absl::IsOutOfRange(put_value(0, "key", "new")));
  simulation_.run_for(3s);
  get_router(0).set_full_nodes({{dead_node, "dead:2"}});
  EXPECT_EQ(put_value(0, "key", "new"), absl::OkStatus());
}

TEST_F(StaleRouteTest, FindsAShardWhoseKnownReplicasAreAllDead) {
  create_cluster(3);
  put_all_keys("value");
  kv::RouteTable routes;
  for (kv::Route route : list_routes()) {
    if (route.descriptor.range.contains("kkey")) {
      route = {route.descriptor};
      route.descriptor.configuration.members = {{.peer = {.node = dead_node}}};
    }
    routes.update_route(route);
  }
  bool is_found = false;
  Reactor& reactor = nodes_[0].runtime->get_reactor(0);
  kv::LeaderFinder finder(
      reactor, nodes_[0].node->get_endpoint(0), routes, [&](uint64_t) { is_found = true; },
      [](NodeId, ShardId) {});
  finder.wait_for_leader(routes.find_target("kkey").shard, "kkey", /*attempt_id=*/1,
                         reactor.get_time());
  EXPECT_TRUE(simulation_.run_until([&] { return is_found; }, 4s));
}

}  // namespace
}  // namespace hivegraph::cluster
