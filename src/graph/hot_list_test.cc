#include "graph/testing/graph_fixture.h"

namespace hivegraph::graph {
namespace {

const ListId hot_list{test_type, Direction::In, VertexId{0}};

// Every node reads the first page of one list 5,000 times a second while links are added to it.
class HotListTest : public GraphFixture {
 protected:
  HotListTest() : GraphFixture({.fetches_per_second_per_relay = 800}) {}

  void run_load(Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 200us) {
      if (!is_writing_) start_write();
      for (size_t index = 0; index < node_count; ++index) start_read(get_service(index));
      simulation.run_for(200us);
    }
    wait_until([&] { return completed_read_count_ == read_count && !is_writing_; });
  }

  uint64_t sum_counter(uint64_t GraphStatistics::* counter) {
    uint64_t sum = 0;
    for (size_t index = 0; index < node_count; ++index)
      sum += get_service(index).get_statistics().*counter;
    return sum;
  }

  size_t read_count = 0;
  Duration max_latency{};

 private:
  void start_write() {
    is_writing_ = true;
    const uint64_t time_ms = acknowledged_time_ms_ + 1;
    draw_service().add_edge(make_edge(time_ms, 0), time_ms, {}, get_deadline(),
                            [=, this](const auto& created) {
                              EXPECT_TRUE(created.value());
                              acknowledged_time_ms_ = time_ms;
                              is_writing_ = false;
                            });
  }

  void start_read(GraphService& service) {
    ++read_count;
    const auto check_page = [this, min_time_ms = acknowledged_time_ms_,
                             start = simulation.get_elapsed_time()](const auto& page) {
      ++completed_read_count_;
      max_latency = std::max(max_latency, simulation.get_elapsed_time() - start);
      ASSERT_GE(page.value().size() == 0 ? 0 : page->get_link(0).time_ms, min_time_ms);
    };
    service.read_page({.list = hot_list, .limit = 3}, get_deadline(), check_page);
  }

  size_t completed_read_count_ = 0;
  uint64_t acknowledged_time_ms_ = 0;
  bool is_writing_ = false;
};

TEST_F(HotListTest, CoalescesAndRelaysWithoutStaleReads) {
  run_load(1s);
  const std::vector<HotList> hot_lists = get_service(0).get_hot_lists(10);
  ASSERT_EQ(hot_lists.size(), 1);
  EXPECT_EQ(hot_lists[0].list, hot_list);
  EXPECT_NEAR(hot_lists[0].reads_per_second, 5000, 1000);

  const size_t warmup_read_count = read_count;
  size_t leader_read_count = 0;
  request_filter = [&](const kv::ReceivedRequest& request) {
    if (request.kind == kv::RequestKind::Read) ++leader_read_count;
    return true;
  };
  run_load(1s);
  EXPECT_LT(leader_read_count, (read_count - warmup_read_count) / 10);
  EXPECT_GT(sum_counter(&GraphStatistics::relayed_fetch_count), 0);
  EXPECT_EQ(sum_counter(&GraphStatistics::relay_timeout_count), 0);
}

TEST_F(HotListTest, SilentRelayCostsOneTimeout) {
  run_load(1500ms);
  network.drops_calls = true;
  run_load(1s);
  EXPECT_GT(sum_counter(&GraphStatistics::relay_timeout_count), 0);
  EXPECT_LT(max_latency, 2 * GraphOptions{}.relay_timeout);
}

TEST_F(HotListTest, DoesNotCoalesceColdLists) {
  run_load(1s);
  const uint64_t coalesced_count = sum_counter(&GraphStatistics::coalesced_read_count);
  std::vector<PendingResult<uint64_t>> degrees(10);
  for (auto& degree : degrees) {
    get_service(0).get_degree(make_edge(1, 0).get_forward_list(), get_deadline(),
                              store_result(degree));
  }
  for (const auto& degree : degrees) EXPECT_EQ(wait_for_result(degree).value(), 1);
  EXPECT_EQ(sum_counter(&GraphStatistics::coalesced_read_count), coalesced_count);
}

}  // namespace
}  // namespace hivegraph::graph
