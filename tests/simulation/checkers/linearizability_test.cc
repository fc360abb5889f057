#include "simulation/checkers/linearizability.h"

#include <gtest/gtest.h>

namespace hivegraph::simulation {
namespace {

Operation make_read(Duration start_time, Duration end_time, uint64_t value) {
  return {.condition = expect_value(value), .start_time = start_time, .end_time = end_time};
}

// An add that replied 1 or, for `absent_value`, a removal that did.
Operation make_write(Duration start_time, Duration end_time, uint64_t value,
                     bool is_optional = false) {
  return {.condition = expect_presence(value == absent_value),
          .new_value = value,
          .is_optional = is_optional,
          .start_time = start_time,
          .end_time = end_time};
}

bool is_linearizable(const std::vector<Operation>& operations) {
  History history;
  for (const Operation& operation : operations) history.add_operation(operation);
  return history.check_linearizability().ok();
}

TEST(LinearizabilityTest, ConcurrentReadsSeeEitherValueButNeverRegress) {
  EXPECT_TRUE(is_linearizable({make_write(0s, 9s, 7), make_read(1s, 2s, 0), make_read(3s, 4s, 7)}));
  EXPECT_FALSE(
      is_linearizable({make_write(0s, 9s, 7), make_read(1s, 2s, 7), make_read(3s, 4s, 0)}));
}

TEST(LinearizabilityTest, RejectsLostWrite) {
  EXPECT_FALSE(is_linearizable({make_write(0s, 1s, 7), make_read(2s, 3s, 0)}));
}

TEST(LinearizabilityTest, TwoCreationsNeedRemovalBetweenThem) {
  EXPECT_FALSE(is_linearizable({make_write(0s, 5s, 7), make_write(0s, 5s, 8)}));
  EXPECT_TRUE(
      is_linearizable({make_write(0s, 5s, 7), make_write(0s, 5s, 8), make_write(4s, 9s, 0)}));
}

TEST(LinearizabilityTest, UnacknowledgedWriteTakesEffectInItsIntervalOrNever) {
  const Operation write = make_write(0s, 10s, 7, /*is_optional=*/true);
  EXPECT_TRUE(is_linearizable({write, make_read(11s, 12s, 0)}));
  EXPECT_TRUE(is_linearizable({write, make_read(8s, 9s, 0), make_read(13s, 14s, 7)}));
  EXPECT_FALSE(is_linearizable({write, make_read(11s, 12s, 0), make_read(13s, 14s, 7)}));
}

TEST(LinearizabilityTest, HandlesManyUnacknowledgedWrites) {
  std::vector<Operation> operations = {make_read(1s, 2s, 99)};
  for (uint64_t value = 1; value <= 40; ++value) {
    operations.push_back(make_write(0s, 10s, value % 2 * value, /*is_optional=*/true));
  }
  EXPECT_FALSE(is_linearizable(operations));
}

// The search starts with the add of 7, and then has too many choices among the optional adds.
TEST(LinearizabilityTest, OmitsUnreadWritesIfTheSearchIsInconclusive) {
  std::vector<Operation> operations(4, make_write(0s, 5s, absent_value));
  for (uint64_t value = 100; value < 160; ++value) {
    operations.push_back(make_write(0s, 10s, value, /*is_optional=*/true));
  }
  operations.push_back(make_write(0s, 9s, 7));
  operations.push_back(make_read(6s, 7s, 7));
  EXPECT_TRUE(is_linearizable(operations));
}

}  // namespace

}  // namespace hivegraph::simulation
