#include "kv/replica/effect_stream.h"

#include <gtest/gtest.h>

namespace hivegraph::kv {
namespace {

class EffectReceiverTest : public testing::Test {
 protected:
  static raft::Position make_position(raft::Index index, raft::Term term = 1) {
    raft::Position position;
    position.index = index;
    position.term = term;
    return position;
  }
  void add_effects(raft::Index index, size_t size_bytes = 1) {
    receiver_.add_effects(make_position(index), {.changes = std::string(size_bytes, 'c')}, now_,
                          kibibyte);
  }

  EffectReceiver receiver_;
  MonotonicTime now_{1s};
};

TEST_F(EffectReceiverTest, ReturnsEffectsOnlyForTheirPosition) {
  for (const raft::Index index : {5, 6, 7}) add_effects(index);
  EXPECT_FALSE(receiver_.take_effects(make_position(4)));
  EXPECT_FALSE(receiver_.take_effects(make_position(6, /*term=*/2)));
  EXPECT_TRUE(receiver_.take_effects(make_position(7)));
}

TEST_F(EffectReceiverTest, KeepsQueuedEffectsWhileDiscardingTakenOnes) {
  constexpr raft::Index lag = 3;
  const auto make_changes = [](raft::Index index) {
    return std::string(index * index % 1500, static_cast<char>(index));
  };
  for (raft::Index index = 1; index < 500; ++index) {
    receiver_.add_effects(make_position(index), {std::to_string(index), make_changes(index)}, now_,
                          8 * kibibyte);
    if (index <= lag) continue;
    ASSERT_EQ(receiver_.get_next_changes(), make_changes(index - lag));
    const EffectsView effects = receiver_.take_effects(make_position(index - lag)).value();
    ASSERT_EQ(effects.observations, std::to_string(index - lag));
    ASSERT_EQ(effects.changes, make_changes(index - lag));
    receiver_.discard_taken_effects();
  }
}

TEST_F(EffectReceiverTest, DoesNotWaitForSkippedOrDroppedEffects) {
  EXPECT_FALSE(receiver_.get_wait_deadline(4, now_));
  add_effects(5, kibibyte);
  EXPECT_FALSE(receiver_.get_wait_deadline(4, now_));
  EXPECT_FALSE(receiver_.take_effects(make_position(5)));
  EXPECT_FALSE(receiver_.get_wait_deadline(5, now_));
}

TEST_F(EffectReceiverTest, WaitsOnceWhenLeaderStopsSending) {
  add_effects(5);
  const MonotonicTime deadline = receiver_.get_wait_deadline(6, now_).value();
  EXPECT_EQ(receiver_.get_wait_deadline(6, deadline - 1ms), deadline);
  EXPECT_FALSE(receiver_.get_wait_deadline(6, deadline));
  EXPECT_FALSE(receiver_.get_wait_deadline(7, deadline));
}

}  // namespace
}  // namespace hivegraph::kv
