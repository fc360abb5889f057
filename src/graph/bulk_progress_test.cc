// Bulk writes make progress beside other writes and readers.
#include <functional>

#include "graph/shard/intent_table.h"
#include "graph/testing/graph_fixture.h"

namespace hivegraph::graph {
namespace {

constexpr size_t write_state_bytes = 6 * mebibyte;

class BulkProgressTest : public GraphFixture {
 protected:
  BulkProgressTest() : GraphFixture({.write_state_bytes = write_state_bytes}) {
    simulation.run_for(10ms);
  }

  // Repeats the write while `is_contended` is set.
  void repeat_write(const EdgeId& edge, bool is_add) {
    if (!is_contended) return;
    const auto repeat = [=, this](const absl::StatusOr<bool>&) { repeat_write(edge, is_add); };
    if (is_add) return draw_service().add_edge(edge, 1, {}, get_deadline(), repeat);
    draw_service().remove_edge(edge, get_deadline(), repeat);
  }

  absl::StatusOr<uint64_t> add_edges(EdgeType type, std::span<const BulkEdge> edges) {
    return call_service<uint64_t>(&GraphService::add_edges, type, edges);
  }

  bool is_contended = true;
};

TEST_F(BulkProgressTest, AddsEdgesThatSingleWritesKeepBusy) {
  std::vector<BulkEdge> edges;
  for (uint64_t target = 0; target < 100; ++target) {
    edges.push_back({VertexId{1}, VertexId{target}, 1});
    edges.push_back({VertexId{1}, VertexId{target}, 2});
  }
  for (uint64_t index = 0; index < 80; ++index)
    repeat_write(make_edge(1, index / 20), index % 2 == 0);
  simulation.run_for(100ms);
  const absl::StatusOr<uint64_t> created_count = add_edges(test_type, edges);
  is_contended = false;
  ASSERT_EQ(created_count.status(), absl::OkStatus());
  EXPECT_GE(*created_count, 96);
  EXPECT_LT(simulation.get_elapsed_time(), 1s);
  simulation.run_for(1s);
  for (const Link link : scan_list(make_edge(1, 0).get_forward_list())) EXPECT_EQ(link.time_ms, 1);
}

TEST_F(BulkProgressTest, AddsEdgesBesideIntentsThatWaitForAnUnavailableShard) {
  const EdgeId blocked_edge = make_edge(1, 2);
  const Section blocked_section(blocked_edge.get_reverse_list());
  const KeyRange blocked_range = find_shard(blocked_section.get_start_key()).route.descriptor.range;
  const auto is_blocked = [&](uint64_t vertex) {
    return blocked_range.contains(Section(make_edge(0, vertex).get_reverse_list()).get_start_key());
  };
  uint64_t source = 0;
  while (is_blocked(source)) ++source;
  std::vector<BulkEdge> edges;
  for (uint64_t target = 0; edges.size() * sizeof(Intent) * node_count < write_state_bytes / 2;
       ++target) {
    if (is_blocked(target)) edges.push_back({VertexId{source}, VertexId{target}, 1});
  }
  request_filter = [&](const kv::ReceivedRequest& received) {
    return !blocked_range.contains(received.request.key);
  };
  ASSERT_TRUE(absl::IsUnknown(add_edges(test_type, edges).status()));
  edges = {{VertexId{source}, VertexId{source}, 1}};
  EXPECT_EQ(add_edges(test_type, edges).value_or(0), 1);
}

}  // namespace
}  // namespace hivegraph::graph
