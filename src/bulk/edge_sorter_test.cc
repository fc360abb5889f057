#include "bulk/edge_sorter.h"

#include <gtest/gtest.h>

#include <map>
#include <random>
#include <set>

#include "base/mix_bits.h"
#include "bulk/pass_planner.h"

namespace hivegraph::bulk {
namespace {

using OwnedRecord = std::pair<TimedEdge, std::string>;

TEST(EdgeSorterTest, SortsStablyAtAnyRunSize) {
  std::mt19937_64 random(1);
  std::vector<OwnedRecord> records;
  for (uint64_t index = 0; index < 50'000; ++index) {
    const size_t size_bytes = index % 10'000 == 0 ? 2 * SpillFile::chunk_capacity_bytes : index % 9;
    records.emplace_back(TimedEdge{random() % 300, random() % 50, index},
                         std::string(size_bytes, static_cast<char>(index)));
  }
  std::vector<OwnedRecord> expected = records;
  std::ranges::sort(expected, {}, [](const OwnedRecord& record) {
    return std::tuple(mix_bits(record.first.source), record.first.target, record.first.time_ms);
  });

  SpillFile file;
  for (const size_t run_size_bytes : {200'000, 1000, 100'000, 100'000'000}) {
    EdgeSorter sorter(file, run_size_bytes);
    for (const auto& [edge, properties] : records) sorter.add_record({edge, properties});
    std::vector<OwnedRecord> actual;
    sorter.drain_records([&](const EdgeRecord& record) {
      actual.emplace_back(record.edge, record.properties);
      return true;
    });
    EXPECT_TRUE(actual == expected) << "run_size_bytes=" << run_size_bytes;
  }
}

TEST(PassPlannerTest, BalancesPassesAndDividesHubByTime) {
  constexpr uint64_t edge_count = 400'000;
  constexpr uint64_t hub = 5000;
  const auto make_edge = [](uint64_t index) {
    return TimedEdge{index, index % 4 == 0 ? mix_bits(index) % hub : hub, index};
  };
  PassPlanner planner;
  for (uint64_t index = 0; index < edge_count; ++index) planner.add_edge(make_edge(index));
  PassAssigner assigner = planner.plan_passes(/*pass_count=*/8);

  std::vector<double> pass_sizes(assigner.get_pass_count());
  std::vector<size_t> hub_passes;
  std::set<std::pair<uint64_t, size_t>> list_parts;
  for (uint64_t index = 0; index < edge_count; ++index) {
    const TimedEdge edge = make_edge(index);
    const size_t pass = assigner.assign_pass(edge);
    ++pass_sizes.at(pass);
    list_parts.emplace(edge.target, pass);
    if (edge.target == hub) hub_passes.push_back(pass);
  }
  for (const double size : pass_sizes) EXPECT_NEAR(size, 50'000, 5000);
  EXPECT_TRUE(std::ranges::is_sorted(hub_passes));
  EXPECT_LE(list_parts.size(), hub + 1 + pass_sizes.size());
}

TEST(PassPlannerTest, KeepsVersionsOfOneEdgeInOnePass) {
  PassPlanner planner;
  for (uint64_t time_ms = 0; time_ms < 100; ++time_ms) planner.add_edge({time_ms, 7, time_ms});
  PassAssigner assigner = planner.plan_passes(/*pass_count=*/2);
  EXPECT_EQ(assigner.assign_pass({1, 7, 90}), 1);
  EXPECT_EQ(assigner.assign_pass({1, 7, 10}), 1);
  EXPECT_EQ(assigner.assign_pass({2, 7, 10}), 0);
}

}  // namespace
}  // namespace hivegraph::bulk
