#include "cluster/cluster_fixture.h"

namespace hivegraph::cluster {
namespace {

class ClusterTimeTest : public ClusterFixture {
 protected:
  void SetUp() override {
    create_cluster(3);
    put_all_keys("value");
  }

  // Returns the advance of node 0's cluster time, before any peer can correct it.
  Duration restart_node(Duration downtime, Duration wall_clock_offset) {
    const ClusterTime crash_time = nodes_[0].node->get_endpoint(0).get_cluster_time();
    crash_node(0);
    simulation_.run_for(downtime);
    nodes_[0].machine.clock.jump_wall_time(wall_clock_offset);
    start_node(0);
    return nodes_[0].node->get_endpoint(0).get_cluster_time() - crash_time;
  }
};

TEST_F(ClusterTimeTest, RestartCountsExactDowntimeAlthoughWallClockWasSetBack) {
  const Duration advance = restart_node(3s, -7min);
  EXPECT_GT(advance, 2900ms);
  EXPECT_LT(advance, 3100ms);
}

TEST_F(ClusterTimeTest, UptimeCountsEveryJumpButThatOfTheStart) {
  restart_node(30s, 0s);
  simulation_.run_for(2s);
  const rpc::Endpoint& endpoint = nodes_[0].node->get_endpoint(0);
  EXPECT_LT(endpoint.get_uptime(), rpc::Uptime(2100ms));
  nodes_[1].node->get_endpoint(0).observe_cluster_time(endpoint.get_cluster_time() + 15s);
  simulation_.run_for(2s);
  EXPECT_GE(endpoint.get_uptime(), rpc::Uptime(18900ms));
}

TEST_F(ClusterTimeTest, RebootExpiresEveryStoredWrite) {
  nodes_[0].options.boot_id = "second boot";
  EXPECT_GT(restart_node(1s, -7min), 4900ms);
}

}  // namespace
}  // namespace hivegraph::cluster
