#include "server/monitoring/cluster_json.h"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

namespace hivegraph::server {
namespace {

TEST(ClusterJsonTest, IsNotHealthyWhileAFullNodeHasAReplica) {
  cluster::ClusterStatus status{.nodes = {{.is_live = true, .replica_count = 1}}};
  EXPECT_EQ(describe_cluster(status).at("healthy"), true);
  status.nodes[0].record.is_disk_full = true;
  EXPECT_EQ(describe_cluster(status).at("healthy"), false);
  status.nodes[0].replica_count = 0;
  EXPECT_EQ(describe_cluster(status).at("healthy"), true);
  EXPECT_EQ(describe_cluster(status).at("condition"), "degraded");
}

}  // namespace
}  // namespace hivegraph::server
