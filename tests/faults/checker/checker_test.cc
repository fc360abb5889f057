#include "faults/checker/checker.h"

#include <gmock/gmock.h>

#include "faults/data_set.h"

namespace hivegraph::faults {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Builds a sequential history of one request every 100 ms.
class CheckerTest : public testing::Test {
 protected:
  Record& append_record(Record record) {
    record.start_time = now_ += 100ms;
    record.end_time = now_ + 1ms;
    return records_.emplace_back(std::move(record));
  }

  Record& add_edge(uint32_t edge, uint64_t time, Outcome outcome = Outcome::Succeeded) {
    return append_record({.action = Action::Add,
                          .outcome = outcome,
                          .subject = edge,
                          .value = time,
                          .result = outcome == Outcome::Succeeded});
  }

  Record& read_page(uint32_t list, std::vector<Link> links, bool is_last = true) {
    return append_record({.action = Action::Page,
                          .subject = list,
                          .scan_id = 1,
                          .limit = 1,
                          .result = is_last,
                          .links = std::move(links)});
  }

  std::vector<std::string> get_violations(const std::vector<NodeInterval>& intervals = {}) const {
    Report report;
    check_consistency(records_, report);
    check_replies(records_, intervals, report);
    std::vector<std::string> promises(report.violations.size());
    std::ranges::transform(report.violations, promises.begin(),
                           [](const auto& entry) { return entry.first; });
    return promises;
  }

  const DataSet& data_ = get_data_set();
  const uint32_t edge_ = data_.small_edges[1];  // 0 -> 1
  const uint32_t out_list_ = data_.registers[edge_].lists[0];
  const uint32_t in_list_ = data_.registers[edge_].lists[1];
  Duration now_{};
  Records records_;
};

TEST_F(CheckerTest, RequiresAnAcknowledgedWriteInBothDirections) {
  add_edge(edge_, 7);
  read_page(out_list_, {{7, 1}});
  EXPECT_THAT(get_violations(), IsEmpty());
  read_page(in_list_, {});
  EXPECT_THAT(get_violations(), ElementsAre("linearizability"));
}

TEST_F(CheckerTest, RequiresRejectedAddToStayInvisible) {
  Record& add = add_edge(edge_, 7);
  add.condition = WriteCondition::IfPresent;
  add.result = 0;
  add.is_rejected = true;
  EXPECT_THAT(get_violations(), IsEmpty());
  read_page(in_list_, {{7, 0}});
  EXPECT_THAT(get_violations(), ElementsAre("linearizability"));
}

TEST_F(CheckerTest, RequiresGuardOfCreatedEdgeToHaveHeld) {
  add_edge(data_.small_edges[2], 5);
  Record& add = add_edge(edge_, 7);
  add.guard = data_.small_edges[2];
  add.condition = WriteCondition::IfGuard;
  EXPECT_THAT(get_violations(), IsEmpty());
  add.condition = WriteCondition::UnlessGuard;
  EXPECT_THAT(get_violations(), ElementsAre("linearizability"));
  add.result = 0;
  add.is_rejected = true;
  EXPECT_THAT(get_violations(), IsEmpty());
}

TEST_F(CheckerTest, RequiresTimedRemovalToNameTheStoredTime) {
  add_edge(edge_, 7);
  Record& removal = append_record({.action = Action::Remove,
                                   .subject = edge_,
                                   .expected_value = 7,
                                   .condition = WriteCondition::IfTime,
                                   .result = 1});
  EXPECT_THAT(get_violations(), IsEmpty());
  removal.expected_value = 8;
  EXPECT_THAT(get_violations(), ElementsAre("linearizability"));
}

TEST_F(CheckerTest, RejectsCreationThatItsConditionExcludes) {
  add_edge(edge_, 7).condition = WriteCondition::IfPresent;
  EXPECT_THAT(get_violations(), ElementsAre("valid reply"));
}

TEST_F(CheckerTest, RejectsTwoCreationsOfOneEdge) {
  add_edge(edge_, 7);
  add_edge(edge_, 8);
  EXPECT_THAT(get_violations(), ElementsAre("linearizability"));
}

TEST_F(CheckerTest, RejectsTheEffectOfARefusedWrite) {
  Record& write = add_edge(edge_, 7, Outcome::Indeterminate);
  read_page(in_list_, {{7, 0}});
  EXPECT_THAT(get_violations(), IsEmpty());
  write.outcome = Outcome::Refused;
  EXPECT_THAT(get_violations(), ElementsAre("linearizability"));
}

TEST_F(CheckerTest, RejectsAWriteThatSettlesLate) {
  add_edge(edge_, 7, Outcome::Disconnected);
  now_ += 10s;
  read_page(in_list_, {});
  EXPECT_THAT(get_violations(), IsEmpty());
  read_page(in_list_, {{7, 0}});
  EXPECT_THAT(get_violations(), ElementsAre("linearizability"));
}

TEST_F(CheckerTest, RejectsAReorderedPipeline) {
  Record& write = add_edge(edge_, 7);
  Record& read = read_page(in_list_, {});
  read.start_time = write.start_time;
  EXPECT_THAT(get_violations(), IsEmpty());
  write.pipeline_position = 1;
  read.pipeline_position = 2;
  EXPECT_THAT(get_violations(), ElementsAre("linearizability"));
}

TEST_F(CheckerTest, LetsTheReadsOfAPipelineRunConcurrently) {
  add_edge(edge_, 7, Outcome::Disconnected);
  Record& first_read = read_page(out_list_, {{7, 1}});
  Record& second_read = read_page(in_list_, {});
  first_read.pipeline_position = 1;
  second_read.pipeline_position = 2;
  EXPECT_THAT(get_violations(), ElementsAre("linearizability"));
  second_read.start_time = first_read.start_time;
  EXPECT_THAT(get_violations(), IsEmpty());
}

TEST_F(CheckerTest, RequiresEachEdgeOfAHubOnceInAScan) {
  const uint32_t hub = data_.hubs[0];
  std::vector<Link> links;
  for (const uint64_t time : {101, 100}) {
    const uint32_t edge = data_.lists[hub].members[time];
    add_edge(edge, time);
    links.push_back({time, data_.registers[edge].target});
  }
  read_page(hub, {links[0]}, /*is_last=*/false);
  Record& last_page = read_page(hub, {links[1]});
  EXPECT_THAT(get_violations(), IsEmpty());
  last_page.links = {};
  EXPECT_THAT(get_violations(), ElementsAre("linearizability"));
  last_page.links = {links[0]};
  EXPECT_THAT(get_violations(), testing::Contains("scan order"));
}

TEST_F(CheckerTest, RequiresTheRangesOfAScanToCoverTheList) {
  const uint32_t hub = data_.hubs[0];
  const uint32_t edge = data_.lists[hub].members[100];
  add_edge(edge, 7);
  read_page(hub, {}).result = range_end_result;
  Record& last_range = read_page(hub, {{7, data_.registers[edge].target}});
  EXPECT_THAT(get_violations(), IsEmpty());
  last_range.links = {};
  EXPECT_THAT(get_violations(), ElementsAre("linearizability"));
}

TEST_F(CheckerTest, RequiresEachEdgeOfABulkWriteToExist) {
  add_edge(edge_, 7).result = unknown_bulk_result;
  Record& page = read_page(in_list_, {{7, 0}});
  EXPECT_THAT(get_violations(), IsEmpty());
  page.links = {};
  EXPECT_THAT(get_violations(), ElementsAre("linearizability"));
}

TEST_F(CheckerTest, RejectsARefusalBeforeTheDeadline) {
  const NodeInterval available{NodeInterval::State::Available, 0, 0s, 1s};
  Record& write = add_edge(edge_, 7, Outcome::Refused);
  write.timeout_ms = 10;
  EXPECT_THAT(get_violations({available}), ElementsAre("availability"));
  write.end_time += 10ms;
  EXPECT_THAT(get_violations({available}), IsEmpty());
}

TEST_F(CheckerTest, RequiresAnExactDegreeWithoutConcurrentWrites) {
  add_edge(edge_, 7);
  read_page(in_list_, {{7, 0}});
  Record& degree = append_record({.action = Action::Degree, .subject = in_list_, .result = 1});
  EXPECT_THAT(get_violations(), IsEmpty());
  degree.result = 2;
  EXPECT_THAT(get_violations(), ElementsAre("degree"));
}

TEST_F(CheckerTest, ComparesRepliesWithTheStateOfTheirNode) {
  using enum NodeInterval::State;
  Record& write = add_edge(edge_, 7);
  EXPECT_THAT(get_violations({{NoMajority, 0, 0s, 1s}}), ElementsAre("refusal without a majority"));
  write.outcome = Outcome::Refused;
  EXPECT_THAT(get_violations({{Available, 0, 0s, 1s}}), ElementsAre("availability"));
  EXPECT_THAT(get_violations({{ShortOfSpace, 0, 0s, 1s}}), ElementsAre("availability"));
  write.error = "FULL node 1 is short of disk space";
  EXPECT_THAT(get_violations({{ShortOfSpace, 0, 0s, 1s}}), IsEmpty());
  write.end_time = 7s;
  EXPECT_THAT(get_violations({{Unresponsive, 1, 0s, 1s}}), ElementsAre("reply deadline"));
  EXPECT_THAT(get_violations({{Unresponsive, 0, 0s, 1s}}), IsEmpty());
}

TEST_F(CheckerTest, RejectsAHistoryWithoutFinalReads) {
  add_edge(edge_, 7);
  Report report;
  check_final_reads(records_, report);
  EXPECT_TRUE(report.violations.contains("recovery"));
}

}  // namespace
}  // namespace hivegraph::faults
