#include "server/frontend/overtaken_writes.h"

#include <gmock/gmock.h>

#include <deque>

#include "server/frontend/conflict_table.h"

namespace hivegraph::server {
namespace {

using graph::Link;
using graph::VertexId;
using testing::ElementsAre;

constexpr graph::ListId hub_list{graph::EdgeType{1}, graph::Direction::In, VertexId{7}};

WrittenEdge make_write(uint64_t source, std::optional<uint64_t> time_ms) {
  return {get_list_edge(hub_list, VertexId{source}), time_ms};
}

TEST(WriteRoundTest, AppliesTheLastEarlierWriteOfEachEdgeOfTheList) {
  WriteRound round(7);
  round.finish_write(0, make_write(1, 50));
  round.finish_write(1, make_write(2, std::nullopt));
  round.finish_write(2, std::nullopt);
  round.finish_write(3, make_write(1, 25));
  round.finish_write(4, make_write(4, 5));
  round.finish_write(5, WrittenEdge{{hub_list.type, VertexId{5}, VertexId{8}}, 60});
  round.finish_write(6, make_write(3, std::nullopt));
  std::vector<Link> links{{40, VertexId{1}}, {30, VertexId{2}}, {20, VertexId{3}}};
  ASSERT_EQ(round.apply_writes(6, hub_list, /*oldest=*/{10}, links), absl::OkStatus());
  EXPECT_THAT(links, ElementsAre(Link{25, VertexId{1}}, Link{20, VertexId{3}}));
}

TEST(WriteRoundTest, FailsOnlyThePagesAfterAWriteWhoseEdgeIsUnknown) {
  WriteRound round(2);
  round.finish_write(0, make_write(1, 50));
  round.finish_write(1, absl::UnavailableError("no leader"));
  std::vector<Link> links;
  EXPECT_EQ(round.apply_writes(1, hub_list, graph::min_link, links), absl::OkStatus());
  EXPECT_TRUE(absl::IsUnavailable(round.apply_writes(2, hub_list, graph::min_link, links)));
}

TEST(WriteRoundTest, CompletesAPageOnceAllEarlierWritesHaveFinished) {
  WriteRound round(3);
  std::vector<size_t> completed;
  for (const size_t count : {3, 1, 2}) {
    round.wait_for_writes(count, [&, count] { completed.push_back(count); });
  }
  round.finish_write(1, std::nullopt);
  EXPECT_THAT(completed, ElementsAre());
  round.finish_write(0, std::nullopt);
  EXPECT_THAT(completed, ElementsAre(1, 2));
}

// Returns the groups in which requests for one resource are granted. "r" and "w" are reorderable
// reads and writes, and "R" and "W" are not. A read is followed by the writes that it overtook.
std::string list_grants(std::string_view kinds) {
  struct TestRequest : ClaimSet {
    char kind = 0;
  };
  ConflictTable table;
  std::deque<TestRequest> requests;
  std::vector<ClaimSet*> granted;
  for (const char kind : kinds) {
    TestRequest& request = requests.emplace_back();
    request.kind = kind;
    const ClaimMode mode = kind == 'r' || kind == 'R' ? ClaimMode::Read : ClaimMode::Write;
    if (table.acquire_claims(request, {{1, mode, kind == 'r' || kind == 'w'}})) {
      granted.push_back(&request);
    }
  }
  std::string text;
  while (!granted.empty()) {
    if (!text.empty()) text += ' ';
    for (ClaimSet* request : std::exchange(granted, {})) {
      text += static_cast<TestRequest*>(request)->kind;
      if (const auto position = table.get_overtaken_writes().take_read(*request)) {
        text += std::to_string(position->earlier_write_count);
      }
      table.release_claims(*request, granted);
    }
  }
  return text;
}

TEST(OvertakingTest, GrantsAlternatingReadsAndWritesInTwoGroups) {
  EXPECT_EQ(list_grants("rwrwwrwr"), "r r1r3r4 wwww");
  EXPECT_EQ(list_grants("wrwrw"), "w rr1 ww");
}

TEST(OvertakingTest, KeepsTheOrderIfNoReadIsBetweenTwoWrites) {
  EXPECT_EQ(list_grants("rwwrr"), "r ww rr");
}

TEST(OvertakingTest, MovesNoReadPastARequestThatIsNotReorderable) {
  EXPECT_EQ(list_grants("rwrwRwrw"), "r r1 ww R r1 ww");
  EXPECT_EQ(list_grants("rWrW"), "r W r W");
}

}  // namespace
}  // namespace hivegraph::server
