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

TEST(ClusterJsonTest, IsReplicatedButNotHealthyWithADueRepairOrASupersededHistory) {
  for (const cluster::ClusterStatus& status :
       {cluster::ClusterStatus{.nodes = {{.is_live = true}}, .unrepaired_shard_count = 1},
        cluster::ClusterStatus{.nodes = {{.is_live = true, .superseded_history_count = 1}}}}) {
    const Json report = describe_cluster(status);
    EXPECT_EQ(report.at("healthy"), false);
    EXPECT_EQ(report.at("replicated"), true);
    EXPECT_EQ(report.at("condition"), "degraded");
    EXPECT_EQ(report.at("warnings").size(), 1);
  }
}

TEST(ClusterJsonTest, IsHealthyWithAWarningAboutASupersededLogTail) {
  const Json report =
      describe_cluster({.nodes = {{.is_live = true, .superseded_log_tail_count = 1}}});
  EXPECT_EQ(report.at("healthy"), true);
  EXPECT_EQ(report.at("condition"), "healthy");
  EXPECT_EQ(report.at("warnings").size(), 1);
}

}  // namespace
}  // namespace hivegraph::server
