#include "kv/replica/apply_batch.h"

#include "kv/testing/node_store_fixture.h"

namespace hivegraph::kv {
namespace {

constexpr ApplyBatchLimits limits{.size_bytes = kibibyte, .delay = 10ms};
constexpr MonotonicTime start_time{1s};

raft::Entry make_entry(raft::Index index, PayloadKind kind) {
  return {{1, index}, raft::EntryKind::Command, format_entry_payload({{}, kind, "body"})};
}

TEST(ApplyBatchTest, IsDueAtTheDeadlineOfItsFirstCommit) {
  ApplyBatch batch(/*last_index=*/5);
  EXPECT_TRUE(batch.is_due(limits, start_time));
  batch.start_next_batch(/*applied_index=*/5);
  batch.add_entry(make_entry(6, PayloadKind::Commands));
  batch.postpone_commits(/*commit_index=*/5, start_time);
  batch.postpone_commits(/*commit_index=*/6, start_time + 10ms);
  batch.postpone_commits(/*commit_index=*/7, start_time + 20ms);
  EXPECT_FALSE(batch.is_due(limits, start_time + 9ms));
  EXPECT_TRUE(batch.is_due(limits, start_time + 10ms));
  EXPECT_TRUE(batch.is_due(ApplyBatchLimits{}, start_time));
}

TEST(ApplyBatchTest, IsDueOnceItsEntriesReachTheSizeLimit) {
  ApplyBatch batch(/*last_index=*/0);
  raft::Index index = 0;
  while (!batch.is_due(limits, start_time)) {
    batch.add_entry(make_entry(++index, PayloadKind::Commands));
  }
  EXPECT_EQ(index, 9U);
  batch.start_next_batch(index);
  EXPECT_FALSE(batch.is_due(limits, start_time));
}

TEST(ApplyBatchTest, StaysDueUntilAnEntryWithoutCommandsHasApplied) {
  for (const raft::Entry& entry : {make_entry(2, PayloadKind::Control), raft::Entry{{1, 2}},
                                   raft::make_configuration_entry({1, 2}, {})}) {
    ApplyBatch batch(/*last_index=*/0);
    batch.add_entry(entry);
    batch.start_next_batch(/*applied_index=*/1);
    EXPECT_TRUE(batch.is_due(limits, start_time));
    batch.start_next_batch(/*applied_index=*/2);
    EXPECT_FALSE(batch.is_due(limits, start_time));
  }
}

TEST_F(NodeStoreTest, FollowerAppliesAndFreesItsLastBatchWithoutFurtherEntries) {
  start_cluster();
  put_rows(200);
  simulation_.run_for(200ms);
  EXPECT_GT(get_statistics(0).engine_usage.delta_bytes, 0U);
  for (const size_t follower : {1, 2}) {
    EXPECT_EQ(get_statistics(follower).engine_usage.delta_bytes,
              get_statistics(0).engine_usage.delta_bytes);
    EXPECT_LT(get_statistics(follower).raft_log_size_bytes, kibibyte);
  }
}

}  // namespace
}  // namespace hivegraph::kv
