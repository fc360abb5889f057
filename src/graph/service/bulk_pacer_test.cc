#include "graph/service/bulk_pacer.h"

#include "graph/testing/graph_fixture.h"
#include "runtime/interactive_load.h"

namespace hivegraph::graph {
namespace {

TEST(SliceSizerTest, ConvergesOnTargetQueueDelayAtAnyBaseLatency) {
  constexpr Duration edge_duration = 4us;
  for (const Duration base_latency : {1ms, 40ms}) {
    SliceSizer sizer(8ms);
    MonotonicTime now;
    for (int index = 0; index < 200; ++index) {
      const Duration queue_delay = edge_duration * static_cast<int64_t>(sizer.get_edge_count());
      sizer.record_latency(base_latency + queue_delay, now += base_latency + queue_delay);
      if (index >= 50) EXPECT_TRUE(queue_delay > 6ms && queue_delay < 10ms) << queue_delay.count();
    }
  }
}

class BulkPacerTest : public GraphFixture {
 protected:
  static constexpr size_t edge_count = 1000;

  // All edges have one source, so each slice is one Begin request.
  BulkPacerTest() : GraphFixture(GraphOptions{}) {
    for (uint64_t id = 0; id < edge_count; ++id) edges.push_back({VertexId{1}, VertexId{id}, id});
    request_filter = [this](const kv::ReceivedRequest& received) {
      if (received.request.priority != kv::Priority::Bulk) return true;
      slice_sizes.push_back(WriteCommand(received.request.payload).get_header().edge_count);
      if (slice_sizes.size() <= max_slice_count) return true;
      find_shard(received.request.key)
          .send_error(received.request.responder, absl::ResourceExhaustedError("full queue"));
      return false;
    };
    simulation.run_for(300ms);
  }

  // Returns the service of a reactor that has sent interactive requests.
  GraphService& send_interactive_requests() {
    routed_interactive_request_count += 20;  // The router of these tests does not count.
    const ListId list = make_edge(1, 2).get_forward_list();
    for (int count = 0; count < 20; ++count) get_degree(list);
    const NodeId leader = find_shard(Section(list).get_start_key()).route.leader;
    return get_service(static_cast<size_t>(leader) - 1);
  }

  absl::StatusOr<uint64_t> add_edges(GraphService& service) {
    PendingResult<uint64_t> result;
    service.add_edges(test_type, edges, get_deadline(), store_result(result));
    return wait_for_result(result);
  }

  std::vector<BulkEdge> edges;
  std::vector<size_t> slice_sizes;
  size_t max_slice_count = SIZE_MAX;
};

TEST_F(BulkPacerTest, SendsAllEdgesAtOnceWithoutInteractiveLoad) {
  EXPECT_EQ(add_edges(draw_service()).value(), edge_count);
  EXPECT_THAT(slice_sizes, testing::ElementsAre(edge_count));
}

TEST_F(BulkPacerTest, SendsSlicesUnderInteractiveLoadAndKeepsFirstOfDuplicates) {
  edges.push_back({VertexId{1}, VertexId{5}, 99});
  EXPECT_EQ(add_edges(send_interactive_requests()).value(), edge_count);
  EXPECT_EQ(slice_sizes.front(), SliceSizer::min_edge_count);
  EXPECT_EQ(get_edge(make_edge(1, 5)), StoredEdge({5, ""}));
  EXPECT_EQ(get_degree(make_edge(1, 5).get_forward_list()), edge_count);
}

TEST_F(BulkPacerTest, ReportsUnknownOutcomeIfLaterSliceIsRefused) {
  max_slice_count = 1;
  EXPECT_TRUE(absl::IsUnknown(add_edges(send_interactive_requests()).status()));
}

}  // namespace
}  // namespace hivegraph::graph
