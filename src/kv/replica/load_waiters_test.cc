#include "kv/replica/load_waiters.h"

#include <gmock/gmock.h>

#include "simulated_runtime/simulation.h"

namespace hivegraph::kv {
namespace {

// Shard N reads key N.
class LoadWaitersTest : public testing::Test {
 protected:
  void read_all_keys(size_t shard_count) {
    const auto batch = engine_->create_batch();
    for (size_t index = 0; index < shard_count; ++index) {
      ASSERT_EQ(batch->put(make_key(ShardId{index}), "value"), absl::OkStatus());
    }
    ASSERT_EQ(batch->commit(), absl::OkStatus());
    for (size_t index = 0; index < shard_count; ++index) read_key(ShardId{index});
    ASSERT_TRUE(simulation_.run_until([&] { return hit_count_ == shard_count; }));
  }

  static std::string make_key(ShardId shard) {
    return fmt::format("key{:05}", static_cast<uint64_t>(shard));
  }

  void read_key(ShardId shard) {
    if (cache_.find(make_key(shard), 0)) {
      ++hit_count_;
    } else {
      waiters_.add_waiter(make_key(shard), shard);
      awaited_loads_[shard] = waiters_.take_last_load();
    }
  }

  void resume_shard(ShardId shard, LoadId load) {
    EXPECT_EQ(load, awaited_loads_.at(shard));
    ++(load == no_load ? refusal_count_ : load_count_);
    read_key(shard);
  }

  simulation::Simulation simulation_{1};
  simulation::Machine& machine_ = simulation_.add_machine("node");
  simulation::SimulatedRuntime runtime_{machine_};
  std::unique_ptr<storage::Engine> engine_ = *open_memory_engine(machine_.disk, "engine");
  storage::Cache cache_{
      runtime_, runtime_.get_reactor(0),
      *engine_, runtime_.create_executor("load", 4, Runtime::JobPriority::Foreground),
      mebibyte, [this] { waiters_.resume_refused_waiters(); }};
  LoadWaiters waiters_{runtime_.get_reactor(0), cache_,
                       [this](ShardId shard, LoadId load) { resume_shard(shard, load); }};
  std::map<ShardId, LoadId> awaited_loads_;
  size_t hit_count_ = 0;
  size_t load_count_ = 0;
  size_t refusal_count_ = 0;
};

TEST_F(LoadWaitersTest, ResumesEachShardOnlyForItsOwnLoad) {
  read_all_keys(200);
  EXPECT_EQ(load_count_, 200);
  EXPECT_EQ(refusal_count_, 0);
}

TEST_F(LoadWaitersTest, ResumesShardsWhoseLoadsWereRefused) {
  read_all_keys(1000);
  EXPECT_EQ(load_count_, 1000);
  EXPECT_GT(refusal_count_, 0);
}

}  // namespace
}  // namespace hivegraph::kv
