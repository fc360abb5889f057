#include "graph/shard/outcome_table.h"

#include <gtest/gtest.h>

namespace hivegraph::graph {
namespace {

TEST(OutcomeTableTest, CountsMemorySharedBySplitOnceUntilBothHalvesExpire) {
  const auto memory = std::make_shared<OutcomeMemory>();
  OutcomeTable left(memory);
  OutcomeTable right(memory);
  const OutcomeKey key{ClusterTime(1s), /*sequence=*/1, /*scope=*/2};
  left.record_outcome(key, Outcome::Applied);
  const size_t size_bytes = memory->get_total_bytes();
  EXPECT_GT(size_bytes, 0);

  right.add_outcomes(left);
  EXPECT_EQ(memory->get_total_bytes(), size_bytes);
  left.remove_expired(ClusterTime(2s));
  EXPECT_EQ(right.find_outcome(key), Outcome::Applied);
  EXPECT_EQ(memory->get_total_bytes(), size_bytes);
  right.remove_expired(ClusterTime(2s));
  EXPECT_EQ(memory->get_total_bytes(), 0);
}

TEST(OutcomeTableTest, SplitsShareCopyLimitUntilCopiedOutcomesExpire) {
  const auto memory = std::make_shared<OutcomeMemory>();
  OutcomeTable first(memory);
  OutcomeTable second(memory);
  OutcomeTable third(memory);
  OutcomeTable fourth(memory);
  OutcomeTable fifth(memory);
  for (uint64_t sequence = 0; memory->get_total_bytes() < 4 * mebibyte; ++sequence) {
    first.record_outcome({ClusterTime(1s), sequence}, Outcome::Applied);
  }
  first.copy_for_split(second);
  EXPECT_FALSE(second.has_reached_copy_limit());
  second.copy_for_split(third);
  EXPECT_TRUE(first.has_reached_copy_limit());
  EXPECT_TRUE(third.has_reached_copy_limit());

  // A split above the limit copies all outcomes and does not extend the deferral.
  const OutcomeKey later_key{ClusterTime(3s)};
  third.record_outcome(later_key, Outcome::Applied);
  third.copy_for_split(fourth);
  EXPECT_TRUE(fourth.has_reached_copy_limit());
  fourth.remove_expired(ClusterTime(2s));
  EXPECT_FALSE(fourth.has_reached_copy_limit());

  fourth.copy_for_split(fifth);
  EXPECT_EQ(fifth.find_outcome(later_key), Outcome::Applied);
  EXPECT_FALSE(fifth.has_reached_copy_limit());
  EXPECT_TRUE(third.has_reached_copy_limit());
}

TEST(OutcomeTableTest, SavedStateHasOnlyUsedSlotsAndIgnoresLaterChanges) {
  constexpr uint64_t outcome_count = 1000;
  const auto memory = std::make_shared<OutcomeMemory>();
  const auto make_key = [](uint64_t index) { return OutcomeKey{ClusterTime(1s), index, 7}; };
  OutcomeTable table(memory);
  for (uint64_t index = 0; index < outcome_count; ++index) {
    table.record_outcome(make_key(index), Outcome::Applied);
  }
  absl::Cord state;
  table.save_to(state);
  EXPECT_LT(state.size(), 17 * outcome_count);
  table.record_outcome(make_key(0), Outcome::Aborted);
  table.record_outcome(make_key(outcome_count), Outcome::Applied);
  EXPECT_EQ(table.find_outcome(make_key(0)), Outcome::Aborted);

  const std::string bytes(state);
  ByteReader input(bytes);
  OutcomeTable loaded(memory);
  loaded.load_from(input);
  for (uint64_t index = 0; index < outcome_count; ++index) {
    ASSERT_EQ(loaded.find_outcome(make_key(index)), Outcome::Applied) << "index=" << index;
  }
  EXPECT_EQ(loaded.find_outcome(make_key(outcome_count)), std::nullopt);
}

class OutcomeBatchTest : public testing::TestWithParam<WriteStep> {
 protected:
  static constexpr uint32_t edge_count = 1000;

  static Outcome get_outcome(uint64_t index) {
    return index % 3 == 0 ? Outcome::Unchanged : Outcome::Applied;
  }
  static constexpr ClusterTime expiry{1s};
  static constexpr uint64_t version = 77;

  static OutcomeBatch::Id make_id() {
    return GetParam() == WriteStep::Begin ? OutcomeBatch::Id{expiry, version, UINT64_MAX}
                                          : OutcomeBatch::Id::for_fences(expiry, version);
  }
  static OutcomeKey make_key(uint64_t index) {
    const EdgeRecord record{VertexId{index}, VertexId{1}, 5, index};
    return GetParam() == WriteStep::Begin
               ? get_request_key(
                     {.sender = UINT64_MAX, .first_sequence = version, .expiry = expiry}, record)
               : get_fence_key(CommitHeader{.version = version, .expiry = expiry}, record);
  }

  static void record_command(OutcomeTable& table, uint32_t begin, uint32_t end) {
    table.begin_command(make_id(), end - begin);
    for (uint64_t index = begin; index < end; ++index) {
      table.record_command_outcome(make_key(index), get_outcome(index));
    }
  }

  // Repeats each edge in a command of its own.
  static void expect_all_outcomes(OutcomeTable& table) {
    for (uint64_t index = 0; index < edge_count; ++index) {
      table.begin_command(make_id(), /*edge_count=*/1);
      ASSERT_EQ(table.find_outcome(make_key(index)), get_outcome(index)) << "index=" << index;
    }
    EXPECT_EQ(table.find_outcome(make_key(edge_count)), std::nullopt);
  }

  std::shared_ptr<OutcomeMemory> memory = std::make_shared<OutcomeMemory>();
  OutcomeTable left{memory};
  OutcomeTable right{memory};
};

TEST_P(OutcomeBatchTest, TakesUnderNineBytesForEachEdgeUntilBothHalvesExpire) {
  record_command(left, 0, edge_count);
  right.add_outcomes(left);
  EXPECT_LT(memory->get_total_bytes(), 9 * edge_count);
  left.remove_expired(ClusterTime(2s));
  right.remove_expired(ClusterTime(1s));
  expect_all_outcomes(right);
  right.remove_expired(ClusterTime(2s));
  EXPECT_EQ(memory->get_total_bytes(), 0);
}

TEST_P(OutcomeBatchTest, MergeJoinsPartsOfOneRequest) {
  record_command(left, 0, 300);
  record_command(right, 300, edge_count);
  left.add_outcomes(right);
  expect_all_outcomes(left);
}

TEST_P(OutcomeBatchTest, SavesBatchesBesideSlots) {
  record_command(left, 0, 1);
  record_command(left, 1, edge_count);
  absl::Cord state;
  left.save_to(state);
  const std::string bytes(state);
  ByteReader input(bytes);
  right.load_from(input);
  expect_all_outcomes(right);
}

TEST_P(OutcomeBatchTest, AbortSupersedesOutcomeInBatch) {
  record_command(left, 0, edge_count);
  left.record_outcome(make_key(1), Outcome::Aborted);
  left.begin_command(make_id(), edge_count);
  EXPECT_EQ(left.find_outcome(make_key(1)), Outcome::Aborted);
}

INSTANTIATE_TEST_SUITE_P(RequestsAndFences, OutcomeBatchTest,
                         testing::Values(WriteStep::Begin, WriteStep::Commit));

}  // namespace
}  // namespace hivegraph::graph
