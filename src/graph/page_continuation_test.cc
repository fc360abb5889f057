// Where the page after a full one starts.
#include "graph/testing/graph_fixture.h"

namespace hivegraph::graph {
namespace {

class PageContinuationTest : public GraphFixture, public testing::WithParamInterface<ScanOrder> {
 protected:
  struct OneLinkPage {
    Link link;
    std::optional<LinkRange> remaining_range;
  };

  void add_link(Link link) {
    ASSERT_TRUE(add_edge(get_list_edge(list, link.neighbor), link.time_ms).value());
  }

  OneLinkPage read_one_link(const LinkRange& range) {
    PendingResult<OneLinkPage> result;
    get_service(0).read_page({.list = list, .range = range, .limit = 1, .order = GetParam()},
                             get_deadline(), [&](const absl::StatusOr<Page>& page) {
                               result =
                                   OneLinkPage{page.value().get_link(0), page->remaining_range};
                             });
    return wait_for_result(result).value();
  }

  const ListId list{test_type, Direction::In, VertexId{1000}};
};

TEST_P(PageContinuationTest, ReturnsALinkAddedAfterThePreviousPageHadEndedItsSubPartition) {
  add_link({100, VertexId{1}});
  add_link({900, VertexId{2}});
  split_shard(Section(list).get_position_key({500, VertexId{}}).view());
  const OneLinkPage first_page = read_one_link({});
  const Link added{GetParam() == ScanOrder::Ascending ? 200U : 800U, VertexId{3}};
  add_link(added);
  EXPECT_EQ(read_one_link(first_page.remaining_range.value()).link, added);
}

INSTANTIATE_TEST_SUITE_P(Orders, PageContinuationTest,
                         testing::Values(ScanOrder::Descending, ScanOrder::Ascending));

}  // namespace
}  // namespace hivegraph::graph
