#include "raft/test_group.h"

namespace hivegraph::raft {
namespace {

class LeaderTest : public testing::Test {
 protected:
  LeaderTest() { group_.elect_first_node(); }

  bool wait_until_idle(Duration timeout) {
    return group_.run_until(timeout, [&] { return group_.is_idle(); });
  }

  void count_empty_appends(size_t& count) {
    group_.observe_message = [&count](const Message& message) {
      count += message.kind == MessageKind::Append && message.entries.empty() ? 1 : 0;
    };
  }

  TestGroup group_{3, 3};
};

TEST_F(LeaderTest, CommitTakesOneSyncAndReachesIdleFollowers) {
  ASSERT_TRUE(group_.commit_entry(0, group_.sync_delay + 3 * group_.network_delay));
  EXPECT_TRUE(wait_until_idle(4ms));
  EXPECT_EQ(group_.get_raft(2).get_commit_index(), group_.get_committed_index());
}

TEST_F(LeaderTest, BusyGroupSendsItsCommitIndexWithTheNextEntry) {
  ASSERT_TRUE(group_.commit_entry(0));
  size_t empty_append_count = 0;
  count_empty_appends(empty_append_count);
  for (int count = 0; count < 10; ++count) {
    group_.propose_entry(0);
    group_.run_for(20ms);
  }
  EXPECT_EQ(empty_append_count, 0);
  EXPECT_TRUE(wait_until_idle(busy_commit_broadcast_delay));
  EXPECT_EQ(group_.get_raft(2).get_commit_index(), group_.get_committed_index());
}

TEST_F(LeaderTest, RetransmissionTimeoutFollowsTheDelayOfAcknowledgments) {
  group_.sync_delay = 2 * min_retransmission_timeout;
  ASSERT_TRUE(group_.commit_entry(0, 1s));
  size_t empty_append_count = 0;
  count_empty_appends(empty_append_count);
  for (int count = 0; count < 10; ++count) ASSERT_TRUE(group_.commit_entry(0, 1s));
  EXPECT_EQ(empty_append_count, 0);
}

TEST_F(LeaderTest, RetransmitsLostEntries) {
  group_.isolate_node(0);
  const Index index = group_.propose_entry(0);
  group_.heal_links();
  EXPECT_TRUE(wait_until_idle(70ms));
  EXPECT_EQ(group_.get_committed_index(), index);
}

TEST_F(LeaderTest, DownFollowerNeedsNoTimerAndCatchesUpWhenUp) {
  group_.crash_node(2);
  group_.broadcast_liveness(2, /*is_down=*/true);
  const Index index = group_.propose_entry(0);
  EXPECT_TRUE(wait_until_idle(10ms));
  group_.restart_node(2);
  group_.broadcast_liveness(2, /*is_down=*/false);
  EXPECT_TRUE(wait_until_idle(10ms));
  EXPECT_EQ(group_.get_raft(2).get_commit_index(), index);
}

TEST_F(LeaderTest, BoundsMessageSizeAndBytesInFlight) {
  constexpr size_t entry_size_bytes = 100 * kibibyte;
  size_t sent_bytes = 0;
  group_.observe_message = [&](const Message& message) {
    const size_t size_bytes = message.entries.size() * entry_size_bytes;
    EXPECT_LE(size_bytes, max_append_size_bytes);
    if (message.to.node == TestGroup::get_node_id(1)) sent_bytes += size_bytes;
  };
  group_.sync_delay = 1s;
  const auto payload = Payload(std::string(entry_size_bytes, 'x'));
  for (int count = 0; count < 200; ++count) group_.get_raft(0).propose(payload);
  group_.flush_output(0);
  group_.run_for(900ms);
  EXPECT_GE(sent_bytes, max_in_flight_bytes);
  EXPECT_LE(sent_bytes, max_in_flight_bytes + max_append_size_bytes);
  group_.sync_delay = 10ms;  // The rest takes one sync for each window.
  EXPECT_TRUE(wait_until_idle(10s));
  EXPECT_EQ(sent_bytes, 200 * entry_size_bytes);
}

// Node 2 has just restarted, and has missed 1,000 entries.
class CatchUpTest : public LeaderTest {
 protected:
  CatchUpTest() {
    group_.crash_node(2);
    group_.broadcast_liveness(2, /*is_down=*/true);
    propose_entries(1000);
    EXPECT_TRUE(wait_until_idle(1s));
    group_.observe_message = [this](const Message& message) {
      if (message.to.node == TestGroup::get_node_id(2)) sent_entry_count_ += message.entries.size();
    };
    group_.sync_delay = 1s;
    group_.restart_node(2);
    group_.broadcast_liveness(2, /*is_down=*/false);
    group_.run_for(10ms);
  }

  void propose_entries(size_t entry_count) {
    const auto payload = Payload(std::string(kibibyte, 'x'));
    for (size_t count = 0; count < entry_count; ++count) group_.get_raft(0).propose(payload);
    group_.flush_output(0);
  }

  size_t sent_entry_count_ = 0;
};

TEST_F(CatchUpTest, FollowsGrowthOfLog) {
  EXPECT_NEAR(sent_entry_count_, 8, 1);
  propose_entries(20);
  EXPECT_NEAR(sent_entry_count_, 8 + (20 * catch_up_rate_factor), 1);
  group_.sync_delay = 1ms;
  EXPECT_TRUE(wait_until_idle(3s));
  EXPECT_EQ(sent_entry_count_, 1020);
}

TEST_F(CatchUpTest, IsNotPacedWhenQuorumNeedsFollower) {
  group_.crash_node(1);
  group_.broadcast_liveness(1, /*is_down=*/true);
  EXPECT_GT(sent_entry_count_, 400);
}

TEST_F(LeaderTest, FollowerBehindCompactedLogReceivesOneSnapshot) {
  group_.isolate_node(2);
  ASSERT_TRUE(group_.commit_entry(0));
  group_.get_raft(0).compact_log(group_.get_committed_index());
  const Index index = group_.propose_entry(0);
  group_.run_for(3s);
  EXPECT_EQ(group_.get_snapshot_request_count(), 0);
  group_.heal_links();
  EXPECT_TRUE(wait_until_idle(1s));
  EXPECT_EQ(group_.get_snapshot_request_count(), 1);
  EXPECT_EQ(group_.get_raft(2).get_commit_index(), index);
}

TEST_F(LeaderTest, ReadAsksOneFollowerAndFallsBackToTheOther) {
  group_.start_read(0);
  group_.run_for(1ms);
  std::vector<int> targets;
  group_.observe_message = [&](const Message& message) {
    if (message.is_request()) targets.push_back(TestGroup::get_node_index(message.to.node));
  };
  group_.isolate_node(1);
  group_.start_read(0);
  group_.run_for(read_fallback_delay + 1ms);
  group_.start_read(0);
  group_.start_read(0);
  group_.run_for(3 * group_.network_delay);
  EXPECT_EQ(group_.get_confirmed_read_count(), 4);
  EXPECT_EQ(targets, (std::vector{1, 1, 2, 2, 2}));
}

TEST_F(LeaderTest, TransferIsFastAndFormerLeaderConfirmsNoRead) {
  ASSERT_TRUE(group_.get_raft(0).transfer_leadership(TestGroup::get_node_id(1)).ok());
  group_.flush_output(0);
  group_.isolate_node(0);
  ASSERT_TRUE(group_.wait_for_new_leader(0, 3ms));
  ASSERT_TRUE(group_.commit_entry(1));
  group_.heal_links();
  group_.start_read(0);
  group_.run_for(1s);
  EXPECT_EQ(group_.get_confirmed_read_count(), 0);
  EXPECT_EQ(group_.find_leader(), 1);
}

TEST_F(LeaderTest, TransferToUnreachableFollowerTimesOut) {
  group_.isolate_node(2);
  ASSERT_TRUE(group_.get_raft(0).transfer_leadership(TestGroup::get_node_id(2)).ok());
  group_.flush_output(0);
  group_.run_for(transfer_timeout + 1ms);
  EXPECT_FALSE(group_.get_raft(0).is_transferring_leadership());
  EXPECT_TRUE(group_.commit_entry(0));
}

}  // namespace
}  // namespace hivegraph::raft
