// A merge that unites an empty forward list while two removals of its last edge are undecided.
#include "graph/layout/link_rows.h"
#include "graph/testing/graph_fixture.h"

namespace hivegraph::graph {
namespace {

constexpr uint64_t time_ms = 1000;

class MergedListTest : public GraphFixture {
 protected:
  // The first removal of edge (1, 10) has aborted at its index entry only. If `removes_again`, a
  // second removal has begun there, and has not reached the forward link.
  void expect_adds_survive(bool removes_again) {
    const Section links(make_edge(1, 0).get_forward_list());
    const Section index = links.get_sibling(SectionKind::Index);
    split_shard(index.get_start_key());
    split_shard(links.get_sibling(SectionKind::Reverse).get_start_key());
    ASSERT_TRUE(add_edge(make_edge(1, 10), time_ms).value());
    split_shard(links.get_start_key());
    simulation.run_for(100ms);

    bool drops_commits = true;
    bool drops_prepares = false;
    request_filter = [&](const kv::ReceivedRequest& received) {
      const bool is_dropped = (drops_commits && is_step(received, WriteStep::Commit)) ||
                              (drops_prepares && is_step(received, WriteStep::Prepare));
      return !is_dropped ||
             WriteCommand(received.request.payload).get_record(0).target != VertexId{10};
    };
    const auto deliver_dropped_requests = [&] {
      for (const TestShard* shard : list_shards()) resend_requests(*shard);
      simulation.run_for(200ms);
    };
    PendingResult<bool> first_removal;
    draw_service().remove_edge(make_edge(1, 10), get_deadline(200ms), store_result(first_removal));
    simulation.run_for(300ms);
    find_shard(links.get_start_key()).is_log_paused = true;
    drops_commits = false;
    deliver_dropped_requests();
    ASSERT_TRUE(get_edge(make_edge(1, 10)));

    drops_commits = drops_prepares = true;
    PendingResult<bool> second_removal;
    if (removes_again) {
      draw_service().remove_edge(make_edge(1, 10), get_deadline(), store_result(second_removal));
    }
    simulation.run_for(50ms);
    merge_with_next(find_shard(index.get_start_key()));
    ASSERT_TRUE(add_edge(make_edge(1, 20), time_ms).value());
    drops_commits = false;
    deliver_dropped_requests();
    EXPECT_TRUE(get_edge(make_edge(1, 20)));
    ASSERT_TRUE(add_edge(make_edge(1, 21), time_ms).value());

    drops_prepares = false;
    deliver_dropped_requests();
    simulation.run_for(10s);
    request_filter = nullptr;
    EXPECT_TRUE(get_edge(make_edge(1, 20)));
    EXPECT_TRUE(get_edge(make_edge(1, 21)));
    EXPECT_TRUE(remove_edge(make_edge(1, 20)).value());
  }
};

TEST_F(MergedListTest, KeepsAddsBesideOneUndecidedRemoval) {
  expect_adds_survive(/*removes_again=*/false);
}

TEST_F(MergedListTest, KeepsAddsBesideTwoUndecidedRemovals) {
  expect_adds_survive(/*removes_again=*/true);
}

}  // namespace
}  // namespace hivegraph::graph
