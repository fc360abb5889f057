#include "simulation/checkers/change_history.h"

#include <gtest/gtest.h>

namespace hivegraph::simulation {
namespace {

class ChangeHistoryTest : public testing::Test {
 protected:
  void add_write(uint64_t value, Duration start_time, Duration end_time, bool is_optional = false) {
    history_.add_operation({.name = "put",
                            .new_value = value,
                            .is_optional = is_optional,
                            .start_time = start_time,
                            .end_time = end_time});
  }

  bool accepts_values(std::initializer_list<uint64_t> values,
                      StreamCoverage coverage = {.is_complete = true}) {
    std::vector<StreamedChange> changes;
    for (const uint64_t value : values) changes.push_back({value});
    return check_streamed_changes(history_, changes, coverage).ok();
  }

  History history_;
};

TEST_F(ChangeHistoryTest, RejectsLossDuplicateReorderingAndInvention) {
  add_write(1, 1s, 2s);
  add_write(2, 3s, 4s);
  add_write(3, 5s, 6s);
  EXPECT_TRUE(accepts_values({1, 2, 3}));
  EXPECT_FALSE(accepts_values({1, 3}));
  EXPECT_FALSE(accepts_values({1, 2}));
  EXPECT_FALSE(accepts_values({1, 2, 2, 3}));
  EXPECT_FALSE(accepts_values({1, 3, 2}));
  EXPECT_FALSE(accepts_values({1, 2, 3, 4}));
}

TEST_F(ChangeHistoryTest, AcceptsEitherOrderOfConcurrentWritesAndOmitsUnknownOnes) {
  add_write(1, 1s, 4s);
  add_write(2, 2s, 3s);
  add_write(3, 1s, 11s, /*is_optional=*/true);
  EXPECT_TRUE(accepts_values({1, 2}));
  EXPECT_TRUE(accepts_values({2, 3, 1}));
  EXPECT_FALSE(accepts_values({3, 1}));
}

TEST_F(ChangeHistoryTest, AssignsEqualEffectsToTheWritesThatFit) {
  add_write(absent_value, 1s, 11s, /*is_optional=*/true);
  add_write(1, 2s, 3s);
  add_write(absent_value, 4s, 5s);
  EXPECT_TRUE(accepts_values({absent_value, 1, absent_value}));
  EXPECT_FALSE(accepts_values({absent_value, absent_value, 1}));
}

TEST_F(ChangeHistoryTest, PartialStreamCanLackOnlyItsEnds) {
  add_write(1, 1s, 2s);
  add_write(2, 3s, 4s);
  add_write(3, 5s, 6s);
  EXPECT_TRUE(accepts_values({2}, {.start_time = 3s}));
  EXPECT_FALSE(accepts_values({3}, {.start_time = 3s}));
  EXPECT_FALSE(accepts_values({2}, {.start_time = 3s, .is_complete = true}));
}

}  // namespace
}  // namespace hivegraph::simulation
