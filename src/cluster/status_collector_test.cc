#include "cluster/status_collector.h"

#include <gmock/gmock.h>

namespace hivegraph::cluster {
namespace {

TEST(StatusSummaryTest, UnusableReplicaIsUnhealthyBeforeItsLeaderNotices) {
  ClusterView view{.replication_factor = 3};
  kv::Route route{.descriptor = {.id = ShardId{7}, .range = {"a", "z"}}, .leader = NodeId{1}};
  ReplicaReports reports;
  for (const uint64_t id : {1, 2, 3}) {
    view.nodes.push_back({.id = NodeId{id}, .failure_domain = std::to_string(id)});
    route.descriptor.configuration.members.push_back({.peer = {.node = NodeId{id}}});
    reports[NodeId{id}] = {};
  }
  reports[NodeId{1}].encoded_replicas = encode(kv::ShardStatus{.route = route});
  ASSERT_EQ(summarize_reports(view, {}, reports).under_replicated_shard_count, 0);

  reports[NodeId{3}].encoded_replicas = encode(kv::ShardStatus{.route = route, .is_damaged = true});
  const ClusterStatus status = summarize_reports(view, {}, reports);
  EXPECT_EQ(status.unavailable_shard_count, 0);
  EXPECT_EQ(status.under_replicated_shard_count, 1);
  for (const NodeStatus& node : status.nodes) {
    EXPECT_EQ(node.damaged_replica_count, node.record.id == NodeId{3} ? 1 : 0);
  }
  EXPECT_THAT(find_dependent_shards(status, NodeId{2}), testing::ElementsAre(ShardId{7}));

  const std::string quarantined = encode(kv::ShardStatus{.route = route, .is_quarantined = true});
  for (const ReplicaReport& report :
       {ReplicaReport{.encoded_replicas = quarantined}, ReplicaReport{.is_starting = true},
        ReplicaReport{.is_stopping = true},
        ReplicaReport{.packed_shard_ids = encode(ShardId{8})}}) {
    reports[NodeId{3}] = report;
    EXPECT_THAT(find_dependent_shards(summarize_reports(view, {}, reports), NodeId{2}),
                testing::ElementsAre(ShardId{7}));
  }
}

}  // namespace
}  // namespace hivegraph::cluster
