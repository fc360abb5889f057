#include "storage/engine/compaction_policy.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "base/types.h"

namespace hivegraph::storage {
namespace {

using testing::ElementsAre;

constexpr int bottom_level = level_count - 1;

class CompactionPolicyTest : public testing::Test {
 protected:
  // The table covers the keys that start with `prefix`.
  TableInfo& add_table(const std::string& prefix, int level, uint64_t size_mib) {
    return tables_.emplace_back(fmt::format("{}{}", prefix, level), level, size_mib * mebibyte,
                                prefix, prefix + '~');
  }

  CompactionPolicy make_policy() {
    layout_ = build_layout(tables_, boundaries_);
    return {layout_, context_};
  }

  CompactionJob get_only_job() {
    const std::vector<CompactionJob> jobs = make_policy().list_due_jobs();
    EXPECT_EQ(jobs.size(), 1);
    return jobs.at(0);
  }

  const Boundaries boundaries_ = {"b", "c"};
  CompactionContext context_{.table_size_bytes = 64 * mebibyte, .free_disk_bytes = UINT64_MAX};
  std::vector<TableInfo> tables_;
  TableLayout layout_;
};

TEST_F(CompactionPolicyTest, RewritesOnlyPartitionWithMostGarbageAtTheLimit) {
  for (const char* prefix : {"a", "b", "c"}) add_table(prefix, bottom_level, 1000);
  add_table("a", 62, 400);
  add_table("b", 62, 700);
  EXPECT_TRUE(make_policy().list_due_jobs().empty());
  add_table("c", 62, 570);
  EXPECT_THAT(get_only_job().table_names, ElementsAre("b62", "b63"));
  EXPECT_THAT(make_policy().compute_backlog(), testing::DoubleNear(0.3, 0.1));
  EXPECT_FALSE(make_policy().should_delay_commits());
  add_table("c", 61, 600);
  EXPECT_TRUE(make_policy().should_delay_commits());
}

TEST_F(CompactionPolicyTest, BlocksCommitsOnlyAtTwiceTheGarbageLimit) {
  add_table("a", bottom_level, 1000);
  add_table("a", 62, 900);
  EXPECT_TRUE(make_policy().should_delay_commits());
  EXPECT_FALSE(make_policy().should_block_commits());
  add_table("a", 61, 300);
  EXPECT_TRUE(make_policy().should_block_commits());
}

TEST_F(CompactionPolicyTest, DelaysCommitsWhileLevelZeroHasManyTables) {
  add_table("a", bottom_level, 100);
  for (size_t index = 0; index < merge_trigger_run_count; ++index) {
    EXPECT_FALSE(make_policy().should_delay_commits());
    add_table(fmt::format("a{}", index), 0, 1);
  }
  EXPECT_TRUE(make_policy().should_delay_commits());
  EXPECT_GE(make_policy().compute_backlog(), 1);
}

TEST_F(CompactionPolicyTest, CompactsNewRowsWithoutDelayingCommits) {
  add_table("a", bottom_level, 100);
  for (const int level : {62, 61, 60, 59}) add_table("a", level, 90).has_only_new_rows = true;
  EXPECT_TRUE(get_only_job().is_full);
  EXPECT_EQ(make_policy().compute_backlog(), 0);
  EXPECT_FALSE(make_policy().should_delay_commits());
}

TEST_F(CompactionPolicyTest, ToleratesLessGarbageOnNearlyFullDisk) {
  add_table("a", bottom_level, 1000);
  add_table("a", 62, 200);
  EXPECT_TRUE(make_policy().list_due_jobs().empty());
  context_.free_disk_bytes = 600 * mebibyte;
  EXPECT_TRUE(get_only_job().is_full);
}

TEST_F(CompactionPolicyTest, ToleratesMoreGarbageWithMoreMemoryUnlessDiskIsNearlyFull) {
  add_table("a", bottom_level, 600);
  add_table("a", 62, 500);
  EXPECT_TRUE(get_only_job().is_full);
  context_.memory_bytes = 1000 * mebibyte;
  EXPECT_TRUE(make_policy().list_due_jobs().empty());
  context_.free_disk_bytes = 1000 * mebibyte;
  EXPECT_TRUE(get_only_job().is_full);
}

TEST_F(CompactionPolicyTest, MergesNewestRunsWithoutLargerOnes) {
  add_table("a", bottom_level, 1000);
  add_table("a", 62, 50);
  for (int index = 2; std::cmp_less(index, merge_trigger_run_count); ++index) {
    EXPECT_TRUE(make_policy().list_due_jobs().empty());
    add_table("a", 55 - index, 1);
  }
  EXPECT_EQ(get_only_job().table_names.size(), merge_trigger_run_count - 2);
  EXPECT_EQ(get_only_job().output_level, 61);
}

TEST_F(CompactionPolicyTest, LowersStackBeforeItRunsOutOfLevels) {
  add_table("a", bottom_level, 1000).is_being_compacted = true;
  add_table("a", 20, 10);
  add_table("a", 7, 1);
  EXPECT_THAT(get_only_job().table_names, ElementsAre("a7", "a20"));
  EXPECT_EQ(get_only_job().output_level, 62);
}

TEST_F(CompactionPolicyTest, MergesLevelZeroAboveEveryStack) {
  add_table("a", bottom_level, 1000);
  add_table("b", 15, 1000);
  add_table("a", 0, 1);
  EXPECT_EQ(get_only_job().output_level, 14);
}

TEST_F(CompactionPolicyTest, JoinsPartitionsThatTableSpans) {
  for (const char* prefix : {"a", "b", "c"}) add_table(prefix, bottom_level, 1000);
  add_table("a", 62, 1).largest_key = "b";
  tables_.front().dead_bytes = 900 * mebibyte;
  EXPECT_THAT(get_only_job().table_names, ElementsAre("a62", "a63", "b63"));
}

TEST_F(CompactionPolicyTest, DividesLargePartitionsAndJoinsSmallOnesOnce) {
  add_table("a", bottom_level, 10);
  add_table("b", bottom_level, 90);
  for (const char* prefix : {"c", "d", "e", "f"}) add_table(prefix, bottom_level, 50);
  const auto adjust = [&](const Boundaries& previous) {
    return adjust_boundaries(build_layout(tables_, previous), previous, 100 * mebibyte);
  };
  EXPECT_THAT(adjust(boundaries_), ElementsAre("c", "e"));
  EXPECT_THAT(adjust({"c", "e"}), ElementsAre("c", "e"));
}

}  // namespace
}  // namespace hivegraph::storage
