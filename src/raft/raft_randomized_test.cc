#include "raft/test_group.h"

namespace hivegraph::raft {
namespace {

constexpr int node_count = 6;

// Applies random operations and faults to a TestGroup, which checks safety.
class RandomSchedule {
 public:
  explicit RandomSchedule(uint64_t seed) : group_(seed % 2 == 0 ? 3 : 5, node_count, seed) {}

  void run_step() {
    const int node = draw_node();
    if (group_.draw_below(8) == 0) {
      inject_fault(node);
    } else if (const int leader = group_.find_leader(); leader >= 0 && group_.draw_below(2) == 0) {
      run_operation(leader);
    } else if (group_.find_raft(node) != nullptr) {
      run_operation(node);
    }
    group_.run_for(1us * group_.draw_below(group_.draw_below(10) == 0 ? 300'000 : 3'000));
  }

  // The node is the one whose disk is restored, so that only a minority loses data.
  void damage_replica() {
    const Raft* raft = group_.find_raft(restored_node_);
    if (raft != nullptr && raft->get_base_index() != 0) group_.damage_replica(restored_node_);
  }

  void check_liveness() {
    group_.loss_percent = 0;
    repair_faults();
    for (int second = 0; second < 10; ++second) {
      for (int node = 0; node < node_count; ++node) {
        if (group_.find_raft(node) == nullptr) continue;
        group_.get_raft(node).ensure_leader();
        group_.flush_output(node);
      }
      group_.run_for(1s);
    }
    const int leader = group_.find_leader();
    SCOPED_TRACE(describe_replicas());
    ASSERT_GE(leader, 0);
    const size_t read_count = group_.get_confirmed_read_count();
    group_.start_read(leader);
    const Index index = group_.propose_entry(leader);
    group_.run_for(3s);
    EXPECT_EQ(group_.get_confirmed_read_count(), read_count + 1);
    EXPECT_FALSE(group_.get_raft(leader).is_configuration_changing());
    for (const Member& member : group_.get_raft(leader).get_configuration().members) {
      const Raft& raft = group_.get_raft(TestGroup::get_node_index(member.peer.node));
      EXPECT_EQ(raft.get_commit_index(), index);
      EXPECT_EQ(raft.get_deadline(), no_deadline);
    }
  }

 private:
  int draw_node() { return static_cast<int>(group_.draw_below(node_count)); }

  std::string describe_replicas() {
    std::string text;
    for (int node = 0; node < node_count; ++node) {
      const Raft* raft = group_.find_raft(node);
      if (raft == nullptr) continue;
      const auto [hard_state, last, configuration, entries, commit_index, term_starts] =
          raft->export_state(raft->get_last_index());
      text += fmt::format(
          "\nnode ID {}: term {}, leader {}, last {}/{}, commit {}, quarantined {}, floor {}/{},",
          node + 1, hard_state.term, raft->get_leader_node(), last.term, last.index, commit_index,
          hard_state.is_quarantined, hard_state.vote_floor.term, hard_state.vote_floor.index);
      for (const Member& member : configuration.members) {
        text += fmt::format(" {}@{}:{}", member.peer.replica, member.peer.node,
                            static_cast<int>(member.role));
      }
    }
    return text;
  }

  void run_operation(int node) {
    Raft& raft = group_.get_raft(node);
    const uint64_t choice = group_.draw_below(20);
    if (choice == 0) {
      raft.compact_log(raft.get_commit_index());
    } else if (!raft.is_leader()) {
      raft.ensure_leader();
    } else if (choice < 4) {
      change_membership(raft).IgnoreError();  // Random arguments are often invalid.
    } else if (choice < 10 || raft.is_transferring_leadership()) {
      group_.start_read(node);
    } else {
      group_.propose_entry(node,
                           choice == 10 && group_.draw_below(4) == 0 ? max_append_size_bytes : 0);
    }
    group_.flush_output(node);
  }

  absl::Status change_membership(Raft& raft) {
    const NodeId node = TestGroup::get_node_id(draw_node());
    const uint64_t choice = group_.draw_below(8);
    if (choice < 3) return raft.add_learner(node);
    if (choice < 5) return raft.transfer_leadership(node);
    if (choice < 6) return raft.remove_learner(node);
    std::vector<NodeId> voters;
    for (const Member& member : raft.get_configuration().members) {
      if (group_.draw_below(5) != 0) voters.push_back(member.peer.node);
    }
    // With fewer voters, one restored disk is not a minority.
    return voters.size() < 3 ? absl::OkStatus() : raft.change_voters(voters);
  }

  void inject_fault(int node) {
    const std::vector<std::function<void()>> faults = {
        [&] { repair_faults(); },
        [&] { repair_faults(); },
        [&] { group_.crash_node(node); },
        [&] { group_.restart_node(node); },
        [&] { group_.isolate_node(node); },
        [&] { group_.set_link_blocked(node, draw_node(), true); },
        [&] { group_.report_liveness(node, draw_node(), /*is_down=*/true); },
        [&] { group_.broadcast_liveness(node, /*is_down=*/true); },
        [&] { depose_leader(); },
        [&] { group_.copy_disk(node); },
        [&] { group_.restore_disk(restored_node_); },
        [&] { draw_conditions(); },
    };
    faults[group_.draw_below(faults.size())]();
  }

  void depose_leader() {
    const int leader = group_.find_leader();
    if (leader < 0) return;
    group_.isolate_node(leader);
    group_.broadcast_liveness(leader, /*is_down=*/true);
  }

  void draw_conditions() {
    group_.loss_percent = group_.draw_below(3) * 10;
    group_.duplicate_percent = group_.draw_below(10);
    group_.network_jitter = 10us * (1U << group_.draw_below(13));
    group_.sync_delay = 10us * (1U << group_.draw_below(13));
  }

  void repair_faults() {
    group_.heal_links();
    for (int node = 0; node < node_count; ++node) {
      if (group_.find_raft(node) == nullptr) group_.restart_node(node);
      group_.broadcast_liveness(node, /*is_down=*/false);
    }
  }

  TestGroup group_;
  int restored_node_ = draw_node();
};

// --gtest_repeat with --gtest_shuffle runs further seeds.
void run_schedules(bool damages_replica) {
  constexpr uint64_t seed_count = 300;
  const uint64_t first_seed =
      GTEST_FLAG_GET(shuffle) ? seed_count * testing::UnitTest::GetInstance()->random_seed() : 0;
  for (uint64_t seed = first_seed; seed < first_seed + seed_count && !testing::Test::HasFailure();
       ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    RandomSchedule schedule(seed);
    for (int step = 0; step < 1000 && !testing::Test::HasFailure(); ++step) {
      schedule.run_step();
      if (damages_replica && step % 100 == 99) schedule.damage_replica();
    }
    schedule.check_liveness();
  }
}

TEST(RandomizedTest, StaysSafeUnderFaultsAndRecoversAfterwards) {
  run_schedules(/*damages_replica=*/false);
}

TEST(RandomizedTest, StaysSafeAndRecoversWithDamagedReplica) {
  run_schedules(/*damages_replica=*/true);
}

}  // namespace
}  // namespace hivegraph::raft
