// Checkpoints and deletions beside interactive requests.
#include "slices/testing/store_fixture.h"

namespace hivegraph::slices::testing {
namespace {

constexpr uint64_t shard_count = 40;

class PacedCheckpointTest : public StoreFixture {
 protected:
  void SetUp() override {
    ASSERT_EQ(node.start_node(), absl::OkStatus());
    for (uint64_t index = 1; index <= shard_count; ++index) {
      get_store().create_shard(ShardId{index}, {}, {get_key(index), get_key(index + 1)});
    }
  }
  void TearDown() override { request_timer_.reset(); }

  static std::string get_key(uint64_t index) { return fmt::format("{:03}", index); }
  Reactor& get_reactor() const { return node.runtime->get_reactor(0); }

  void start_requests() {
    request_timer_ = get_reactor().create_timer([this] {
      get_reactor().defer(Phase::Process, [] { ++routed_interactive_request_count; });
      request_timer_->schedule_after(1ms);
    });
    request_timer_->schedule_after(0s);
    node.simulation.run_for(100ms);
    ASSERT_TRUE(get_reactor().get_scheduler().has_interactive_load());
  }

  // Each state is the log position of the last capture. `on_shard` precedes its capture.
  absl::Status write_checkpoint(Callback<ShardId> on_shard) {
    return node.run_task(get_store().write_checkpoint(
        [this] {
          ++log_position_;
          return CheckpointState{log_position_, std::to_string(log_position_)};
        },
        [this, on_shard = std::move(on_shard)](ShardId id) mutable {
          on_shard(id);
          get_store().find_shard(id)->set_state(absl::Cord(std::to_string(log_position_)));
        }));
  }

  Duration measure_capture() {
    std::vector<MonotonicTime> times;
    EXPECT_EQ(write_checkpoint([&](ShardId) { times.push_back(get_reactor().get_time()); }),
              absl::OkStatus());
    EXPECT_EQ(times.size(), shard_count);
    return times.back() - times.front();
  }

  void restart_node() {
    request_timer_.reset();
    ASSERT_EQ(node.restart_node(), absl::OkStatus());
  }

  uint64_t log_position_ = 0;
  std::unique_ptr<Timer> request_timer_;
};

TEST_F(PacedCheckpointTest, YieldsOnlyToInteractiveRequestsAndNotAtFullBacklog) {
  EXPECT_EQ(measure_capture(), 0s);
  start_requests();
  const Duration paced_duration = measure_capture();
  EXPECT_GT(paced_duration, 5ms);
  get_reactor().get_scheduler().set_backlog(WorkClass::Checkpoint, 1);
  EXPECT_LT(measure_capture(), paced_duration / 4);
}

TEST_F(PacedCheckpointTest, SavesEachShardAsOfItsOwnCapture) {
  start_requests();
  ASSERT_EQ(write_checkpoint([&](ShardId id) {
              if (id != ShardId{shard_count / 2}) return;
              put_value(*get_store().find_shard(ShardId{1}), get_key(1), "after the capture");
              put_value(*get_store().find_shard(ShardId{shard_count}), get_key(shard_count), "v");
            }),
            absl::OkStatus());
  restart_node();
  EXPECT_EQ(get_store().get_recovered_state().log_position, 1);
  EXPECT_EQ(get_store().list_shards().size(), shard_count);
  EXPECT_EQ(node.scan_rows(*get_store().find_shard(ShardId{1}), RowFamily::General,
                           {get_key(1), get_key(2)})
                ->size(),
            0);
  EXPECT_EQ(find_value(*get_store().find_shard(ShardId{shard_count}), get_key(shard_count)).value(),
            "v");
}

TEST_F(PacedCheckpointTest, CapturesAgainIfCapturedShardAbsorbsUncapturedOne) {
  put_value(*get_store().find_shard(ShardId{shard_count}), get_key(shard_count), "v");
  start_requests();
  ASSERT_EQ(write_checkpoint([&](ShardId id) {
              if (id != ShardId{shard_count / 2} || log_position_ != 1) return;
              get_reactor().post([&] {
                for (uint64_t index = 2; index <= shard_count; ++index) {
                  get_store().merge_shards(ShardId{1}, ShardId{index});
                }
              });
            }),
            absl::OkStatus());
  restart_node();
  EXPECT_EQ(get_store().get_recovered_state().log_position, 1);
  EXPECT_EQ(get_store().get_recovered_state().reactor_state, "2");
  ASSERT_THAT(get_store().list_shards(), ::testing::ElementsAre(ShardId{1}));
  ShardRows& shard = *get_store().find_shard(ShardId{1});
  EXPECT_EQ(std::string(shard.get_state()), "2");
  EXPECT_EQ(find_value(shard, get_key(shard_count)).value(), "v");
}

TEST_F(PacedCheckpointTest, CapturesAgainOnlyShardsThatSplitOrAreReplaced) {
  const ShardId right_id{shard_count + 1};
  const std::string split_key = get_key(1) + "5";
  put_value(*get_store().find_shard(ShardId{1}), split_key, "v");
  start_requests();
  ASSERT_EQ(write_checkpoint([&](ShardId id) {
              if (id != ShardId{shard_count / 2}) return;
              get_reactor().post([&] {
                get_store().split_at(ShardId{1}, split_key, right_id);
                get_store().install_slices(create_empty_image(ShardId{2}, {}, {}));
                get_store().remove_shard(ShardId{3});
              });
            }),
            absl::OkStatus());
  restart_node();
  EXPECT_EQ(get_store().get_recovered_state().log_position, 1);
  EXPECT_EQ(get_store().list_shards().size(), shard_count);
  for (const ShardId id : get_store().list_shards()) {
    const bool is_involved = id == ShardId{1} || id == ShardId{2} || id == right_id;
    EXPECT_EQ(std::string(get_store().find_shard(id)->get_state()), is_involved ? "2" : "1");
  }
  EXPECT_EQ(get_store().find_shard(ShardId{1})->get_range().end, split_key);
  EXPECT_EQ(get_store().find_shard(ShardId{2})->get_range(), KeyRange{});
  EXPECT_EQ(find_value(*get_store().find_shard(right_id), split_key).value(), "v");
}

TEST_F(PacedCheckpointTest, DeletesAllObsoleteFilesBesideInteractiveRequests) {
  const ShardId id{shard_count + 1};
  install_lists(/*list_count=*/100, /*link_count=*/3000, id);
  settle_store();
  ASSERT_GT(node.list_paths(".base").size(), 1);
  start_requests();
  get_store().remove_shard(id);
  settle_store();
  EXPECT_THAT(node.list_paths(".base"), ::testing::IsEmpty());
}

}  // namespace
}  // namespace hivegraph::slices::testing
