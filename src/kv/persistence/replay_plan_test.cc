#include "kv/persistence/replay_plan.h"

#include <gmock/gmock.h>

#include "base/codec.h"
#include "kv/replica/entry_format.h"

namespace hivegraph::kv {
namespace {

using testing::ElementsAre;

class ReplayPlanTest : public testing::Test {
 protected:
  void add_term_start(uint64_t shard, raft::Position position, raft::Term previous_term = 0) {
    logs_.add_entry({ShardId{shard}, {position}, previous_term});
  }
  void add_write(uint64_t shard, raft::Position position) {
    add_command(shard, position, PayloadKind::Commands, "");
  }
  void add_control(uint64_t shard, raft::Position position, const ControlCommand& command) {
    add_command(shard, position, PayloadKind::Control, encode(command));
  }

  // Shard 1 absorbs shard 2 at index 3, and splits at "n" at index 5.
  void add_merge_and_split() {
    for (const uint64_t shard : {1, 2, 3}) add_term_start(shard, {2, 2});
    add_control(
        1, {2, 3},
        {.kind = ControlKind::CommitMerge, .right_shard = ShardId{2}, .freeze_position = {2, 3}});
    add_write(1, {2, 4});
    add_control(1, {2, 5}, {ControlKind::Split, "n", ShardId{3}});
  }

  static ReplayOrigin make_origin(uint64_t shard, KeyRange range, uint64_t epoch = 1) {
    return {{ShardId{shard}, std::move(range), epoch}, raft::initial_position};
  }

  std::vector<std::string> format_parts(std::vector<ReplayOrigin> origins) const {
    for (ReplayOrigin& origin : origins) origin.has_independent_keys = has_independent_keys_;
    std::vector<std::string> lines;
    for (const ReplayedPart& part : plan_replay(std::move(origins), logs_).parts) {
      lines.push_back(fmt::format("{}-{}: shard {}, epoch {}, at {}.{}", part.range.start,
                                  part.range.end, part.shard, part.epoch, part.position.term,
                                  part.position.index));
    }
    return lines;
  }

  ShardLogs logs_;
  bool has_independent_keys_ = true;

 private:
  void add_command(uint64_t shard, raft::Position position, PayloadKind kind,
                   std::string_view body) {
    logs_.add_entry(
        {ShardId{shard},
         {position, raft::EntryKind::Command, format_entry_payload({ClusterTime(), kind, body})}});
  }
};

TEST_F(ReplayPlanTest, ReplacedEntryDoesNotFillTheGapThatItsReplacementLeft) {
  add_term_start(1, {2, 2});
  add_write(1, {2, 3});
  add_write(1, {3, 4});  // The start of term 3 is lost.
  EXPECT_THAT(format_parts({make_origin(1, {"a", "z"})}),
              ElementsAre("a-z: shard 1, epoch 1, at 2.3"));
  add_term_start(1, {3, 3});
  EXPECT_THAT(format_parts({make_origin(1, {"a", "z"})}),
              ElementsAre("a-z: shard 1, epoch 1, at 3.4"));
}

// Figure 8 of the Raft paper.
TEST_F(ReplayPlanTest, CommittedEntryWinsOverAnUncommittedOneOfALaterTerm) {
  add_term_start(1, {2, 2});
  add_write(1, {2, 3});
  add_term_start(1, {3, 3}, /*previous_term=*/2);
  add_term_start(1, {4, 4}, /*previous_term=*/2);
  const auto entries = logs_.select_entries(ShardId{1}, raft::initial_position, {});
  ASSERT_EQ(entries.size(), 3);
  EXPECT_EQ(entries[1].last_position.term, 2);
}

TEST_F(ReplayPlanTest, OutlinesOfOverlappingLogsContinueEachOther) {
  const auto add_outline = [&](raft::Term term, raft::Index first_index, raft::Index last_index) {
    ShardLogs outline;
    for (raft::Index index = first_index; index <= last_index; ++index) {
      const LoggedEntry logged{
          ShardId{1},
          {{term, index},
           raft::EntryKind::Command,
           format_entry_payload({ClusterTime(), PayloadKind::Commands, "write"})}};
      EXPECT_TRUE(outline.add_outline_entry(logged));
      EXPECT_FALSE(outline.add_outline_entry(logged));
    }
    ASSERT_EQ(outline.get_entries().size(), 1);
    logs_.add_entry(outline.get_entries().begin()->second);
  };
  ReplayOrigin origin = make_origin(1, {"a", "z"});
  origin.applied = {2, 10};
  add_outline(2, 3, 20);
  add_outline(2, 31, 90);
  EXPECT_THAT(format_parts({origin}), ElementsAre("a-z: shard 1, epoch 1, at 2.20"));
  add_outline(2, 15, 30);
  EXPECT_THAT(format_parts({origin}), ElementsAre("a-z: shard 1, epoch 1, at 2.90"));
  add_term_start(1, {3, 50});
  add_outline(3, 51, 60);
  EXPECT_THAT(format_parts({origin}), ElementsAre("a-z: shard 1, epoch 1, at 3.60"));
  std::vector<std::string> runs;
  for (const EntryRun& run : logs_.select_entries(ShardId{1}, origin.applied, {})) {
    runs.push_back(
        fmt::format("{}: {}-{}", run.last_position.term, run.first_index, run.last_position.index));
  }
  EXPECT_THAT(runs, ElementsAre("2: 11-14", "2: 15-30", "2: 31-49", "3: 50-50", "3: 51-60"));
  origin.committed = {2, 55};
  EXPECT_THAT(format_parts({origin}), ElementsAre("a-z: shard 1, epoch 1, at 2.90"));
}

TEST_F(ReplayPlanTest, SplitRaisesTheEpochOnlyIfItHasCommitted) {
  add_term_start(1, {2, 2});
  add_control(1, {2, 3}, {ControlKind::Split, "m", ShardId{2}});
  add_term_start(1, {3, 4});
  EXPECT_THAT(format_parts({make_origin(1, {"a", "z"})}),
              ElementsAre("a-z: shard 1, epoch 1, at 2.2"));
  add_term_start(2, {2, 2});
  EXPECT_THAT(format_parts({make_origin(1, {"a", "z"})}),
              ElementsAre("a-m: shard 1, epoch 2, at 3.4", "m-z: shard 2, epoch 2, at 2.2"));
}

TEST_F(ReplayPlanTest, EitherHalfFollowsAMergeWithoutTheOtherOnlyIfKeysAreIndependent) {
  add_merge_and_split();
  add_control(2, {2, 3}, {ControlKind::Freeze});
  EXPECT_THAT(format_parts({make_origin(1, {"a", "m"})}),
              ElementsAre("a-m: shard 1, epoch 3, at 2.5"));
  EXPECT_THAT(format_parts({make_origin(2, {"m", "z"})}),
              ElementsAre("m-n: shard 1, epoch 3, at 2.5", "n-z: shard 3, epoch 3, at 2.2"));
  has_independent_keys_ = false;
  EXPECT_THAT(format_parts({make_origin(1, {"a", "m"})}),
              ElementsAre("a-m: shard 1, epoch 1, at 2.2"));
  EXPECT_THAT(format_parts({make_origin(2, {"m", "z"})}),
              ElementsAre("m-z: shard 2, epoch 1, at 2.3"));
  EXPECT_THAT(format_parts({make_origin(1, {"a", "m"}), make_origin(2, {"m", "z"}, 5)}),
              ElementsAre("a-n: shard 1, epoch 7, at 2.5", "n-z: shard 3, epoch 7, at 2.2"));
}

TEST_F(ReplayPlanTest, RightHalfWithAnIncompleteLogDoesNotFollowAMerge) {
  add_merge_and_split();
  EXPECT_THAT(format_parts({make_origin(1, {"a", "m"}), make_origin(2, {"m", "z"})}),
              ElementsAre("a-m: shard 1, epoch 3, at 2.5", "m-z: shard 2, epoch 1, at 2.2"));
}

}  // namespace
}  // namespace hivegraph::kv
