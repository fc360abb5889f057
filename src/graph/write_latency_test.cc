// Direct replies, contended edges and slow shards.
#include "graph/testing/graph_fixture.h"

namespace hivegraph::graph {
namespace {

constexpr uint64_t time_ms = 1000;
const EdgeId edge = make_edge(1, 2);

// The index entry and the two links of `edge` are in three shards.
class WriteLatencyTest : public GraphFixture {
 protected:
  WriteLatencyTest() {
    split_shard(Section(edge.get_reverse_list()).get_start_key());
    split_shard(Section({edge.type, Direction::In, edge.source}).get_start_key());
    split_shard(Section(edge.get_forward_list()).get_start_key());
    simulation.run_for(10ms);
  }

  TestShard& find_index_shard() {
    return find_shard(get_edge_key(edge, time_ms, SectionKind::Index).view());
  }

  // Returns the service of a node that does not lead the index shard.
  GraphService& get_remote_service() {
    return get_service(static_cast<size_t>(find_index_shard().route.leader) % node_count);
  }
};

TEST_F(WriteLatencyTest, ReverseLeaderAnswersWhileIndexShardStillAwaitsCommit) {
  // The commit applies after its router has resent it, so the index shard ignores the reply.
  request_filter = [&](const kv::ReceivedRequest& received) {
    if (!is_step(received, WriteStep::Commit)) return true;
    deliver_later(received, 20ms);
    simulation.schedule_after(1ms, [this] {
      request_filter = [](const auto& request) { return !is_step(request, WriteStep::Commit); };
      resend_requests(find_shard(get_edge_key(edge, time_ms, SectionKind::Reverse).view()));
    });
    return false;
  };
  PendingResult<bool> is_added;
  get_remote_service().add_edge(edge, time_ms, {}, get_deadline(), store_result(is_added));
  ASSERT_EQ(wait_for_result(is_added).status(), absl::OkStatus());
  EXPECT_TRUE(is_added->value());

  PendingResult<uint64_t> degree;
  PendingResult<bool> is_added_again;
  get_remote_service().get_degree(edge.get_forward_list(), get_deadline(), store_result(degree));
  get_remote_service().add_edge(edge, time_ms, {}, get_deadline(), store_result(is_added_again));
  simulation.run_for(20ms);
  EXPECT_FALSE(degree.has_value());
  request_filter = nullptr;
  resend_requests(find_shard(get_edge_key(edge, time_ms, SectionKind::Reverse).view()));
  EXPECT_EQ(wait_for_result(degree).value(), 1);
  EXPECT_FALSE(wait_for_result(is_added_again).value());
}

TEST_F(WriteLatencyTest, WritesOfContendedEdgeAreSentOnce) {
  GraphService& service = get_remote_service();
  PendingResult<bool> first_result;
  service.add_edge(edge, time_ms, {}, get_deadline(), store_result(first_result));
  ASSERT_TRUE(wait_for_result(first_result).value());
  size_t begin_count = 0;
  request_filter = [&](const kv::ReceivedRequest& received) {
    begin_count += is_step(received, WriteStep::Begin) ? 1 : 0;
    return true;
  };
  std::vector<std::array<PendingResult<bool>, 2>> results(200);
  for (auto& [is_added, is_removed] : results) {
    service.add_edge(edge, time_ms, {}, get_deadline(), store_result(is_added));
    service.remove_edge(edge, get_deadline(), store_result(is_removed));
  }
  int edge_count = 1;
  for (const auto& [is_added, is_removed] : results) {
    edge_count += wait_for_result(is_added).value() ? 1 : 0;
    edge_count -= wait_for_result(is_removed).value() ? 1 : 0;
  }
  EXPECT_EQ(begin_count, 2 * results.size());
  EXPECT_EQ(get_degree(edge.get_reverse_list()), edge_count);
}

TEST_F(WriteLatencyTest, AcceptsReplyOfPrepareAfterStallTimeout) {
  request_filter = [this](const kv::ReceivedRequest& received) {
    if (!is_step(received, WriteStep::Prepare)) return true;
    deliver_later(received, 2 * small_options.stalled_commit_timeout);
    return false;
  };
  EXPECT_EQ(add_edge(edge, time_ms).status(), absl::OkStatus());
  expect_edge_time(edge, time_ms);
}

}  // namespace
}  // namespace hivegraph::graph
