#include "simulated_runtime/simulation.h"

#include <gmock/gmock.h>

#include <array>
#include <set>

namespace hivegraph::simulation {
namespace {

using testing::ElementsAre;

class SimulationTest : public testing::Test {
 protected:
  Simulation simulation_{1};
  Machine& machine_ = simulation_.add_machine("server");
  std::unique_ptr<SimulatedRuntime> runtime_ = std::make_unique<SimulatedRuntime>(machine_);
  Reactor& reactor_ = runtime_->get_reactor(0);
};

TEST_F(SimulationTest, RunsPhasesInOrderAfterResume) {
  std::vector<int> order;
  reactor_.post([&] {
    reactor_.defer(Phase::Flush, [&] { order.push_back(3); });
    reactor_.defer(Phase::Process, [&] {
      order.push_back(1);
      reactor_.defer(Phase::Process, [&] { order.push_back(2); });
    });
  });
  runtime_->pause();
  simulation_.run_for(1s);
  EXPECT_TRUE(order.empty());
  runtime_->resume();
  simulation_.run_for(1ms);
  EXPECT_THAT(order, ElementsAre(1, 2, 3));
}

TEST_F(SimulationTest, TimerFollowsClockRate) {
  bool has_expired = false;
  const auto timer = reactor_.create_timer([&] { has_expired = true; });
  timer->schedule_after(1s);
  machine_.clock.set_rate(0.5);
  ASSERT_TRUE(simulation_.run_until([&] { return has_expired; }));
  EXPECT_EQ(simulation_.get_elapsed_time(), 2s);
}

TEST_F(SimulationTest, StopRequestDestroysPendingCallbacks) {
  const auto run_count = std::make_shared<int>(0);
  runtime_->set_stop_handler([&](const absl::Status& reason) {
    EXPECT_TRUE(absl::IsAborted(reason));
    EXPECT_EQ(run_count.use_count(), 1);
    runtime_.reset();
  });
  reactor_.post([&] { runtime_->request_stop(absl::AbortedError("restart")); });
  reactor_.post([run_count] { ++*run_count; });
  simulation_.run_for(1s);
  EXPECT_EQ(runtime_, nullptr);
  EXPECT_EQ(*run_count, 0);
}

TEST_F(SimulationTest, CrashBeforeSyncKeepsLosesOrTearsWrite) {
  alignas(File::alignment_bytes) std::array<char, File::alignment_bytes> block{};
  block.fill('x');
  std::set<size_t> surviving_sizes;
  for (int round = 0; round < 50; ++round) {
    runtime_.reset();
    runtime_ = std::make_unique<SimulatedRuntime>(machine_);
    const auto file = *machine_.disk.open_file(std::to_string(round));
    runtime_->crash_after_disk_mutations(1);
    ASSERT_TRUE(file->write_at(0, {block.data(), block.size()}).ok());
    ASSERT_FALSE(file->sync().ok());
    simulation_.run_for(1ms);
    surviving_sizes.insert(
        std::ranges::count(*machine_.disk.read_file(std::to_string(round)), 'x'));
  }
  EXPECT_THAT(surviving_sizes, testing::IsSupersetOf({size_t{0}, block.size()}));
  EXPECT_GT(surviving_sizes.size(), 2);
}

TEST_F(SimulationTest, OnlyFileLevelRestoreChangesIdentity) {
  SimulatedDisk& disk = machine_.disk;
  ASSERT_TRUE(disk.write_file("marker", "old").ok());
  const FileIdentity identity = *disk.get_identity("marker");
  const DiskImage image = disk.copy_image();
  ASSERT_TRUE(disk.write_file("marker", "new").ok());
  disk.restore_image(image, RestoreLevel::Block);
  EXPECT_EQ(*disk.get_identity("marker"), identity);
  disk.restore_image(image, RestoreLevel::File);
  EXPECT_NE(*disk.get_identity("marker"), identity);
  EXPECT_EQ(*disk.read_file("marker"), "old");
}

TEST_F(SimulationTest, PowerLossKeepsOrUndoesAnUnsyncedRenameAsAWhole) {
  SimulatedDisk& disk = machine_.disk;
  disk.enable_directory_syncs();
  const auto collect_states = [&](size_t mutation_count) {
    std::set<std::string> states;
    for (int round = 0; round < 50; ++round) {
      EXPECT_TRUE(disk.write_file("source", "new").ok());
      EXPECT_TRUE(disk.write_file("target", "old").ok());
      disk.interrupt_after(mutation_count, [] {});
      disk.rename_path("source", "target").IgnoreError();
      disk.clear_interruption();
      disk.lose_unsynced_writes();
      states.insert(disk.read_file("source").value_or("none") + ' ' +
                    disk.read_file("target").value_or("none"));
    }
    return states;
  };
  EXPECT_THAT(collect_states(0), ElementsAre("new old"));
  EXPECT_THAT(collect_states(1), ElementsAre("new old", "none new"));
  EXPECT_THAT(collect_states(2), ElementsAre("none new"));
}

TEST_F(SimulationTest, FileMovesWithItsDirectory) {
  ASSERT_TRUE(machine_.disk.create_directories("/data/engine").ok());
  ASSERT_TRUE(machine_.disk.write_file("/data/engine/rows", "").ok());
  ASSERT_TRUE(machine_.disk.rename_path("/data", "/old").ok());
  EXPECT_THAT(*machine_.disk.list_directory("/"), ElementsAre("old"));
  EXPECT_THAT(*machine_.disk.list_directory("/old/engine/"), ElementsAre("rows"));
}

TEST(SimulationSeedTest, SeedDeterminesJobOrder) {
  const auto run_jobs = [](uint64_t seed, size_t thread_count) {
    Simulation simulation(seed);
    SimulatedRuntime runtime(simulation.add_machine("node"));
    Executor& executor =
        runtime.create_executor("jobs", thread_count, Runtime::JobPriority::Foreground);
    std::vector<int> order;
    for (int index = 0; index < 50; ++index) {
      executor.submit([index] { return index; }, runtime.get_reactor(0),
                      [&](int result) { order.push_back(result); });
    }
    EXPECT_TRUE(simulation.run_until([&] { return order.size() == 50; }));
    return order;
  };
  EXPECT_TRUE(std::ranges::is_sorted(run_jobs(1, 1)));
  EXPECT_EQ(run_jobs(1, 4), run_jobs(1, 4));
  EXPECT_NE(run_jobs(1, 4), run_jobs(2, 4));
}

class SimulatedNetworkTest : public SimulationTest {
 protected:
  void SetUp() override {
    const auto listener = *reactor_.get_network().listen(
        "server:1", [&](std::unique_ptr<Stream> stream) { server_stream_ = std::move(stream); });
    client_.get_reactor(0).get_network().connect(
        "server:1", 1s, [&](auto stream) { client_stream_ = *std::move(stream); });
    ASSERT_TRUE(simulation_.run_until([&] { return client_stream_ && server_stream_; }));
    read_on_client();
  }

  void read_on_client() {
    client_stream_->read_some(buffer_, [this](absl::StatusOr<size_t> size_bytes) {
      read_status_ = size_bytes.status();
      if (!size_bytes.ok()) return;
      received_.append(buffer_.data(), *size_bytes);
      read_on_client();
    });
  }

  SimulatedRuntime client_{simulation_.add_machine("client")};
  std::unique_ptr<Stream> client_stream_;
  std::unique_ptr<Stream> server_stream_;
  std::array<char, 65536> buffer_{};
  std::string received_;
  absl::Status read_status_;
};

TEST_F(SimulatedNetworkTest, BytesStallDuringPartitionAndPrecedeEndOfStream) {
  simulation_.get_network().set_link_blocked("server", "client", true);
  server_stream_->write_all("hello", [](const absl::Status&) {});
  server_stream_.reset();
  simulation_.run_for(5s);
  EXPECT_EQ(received_, "");
  simulation_.get_network().heal_partitions();
  simulation_.run_for(1s);
  EXPECT_EQ(received_, "hello");
  EXPECT_TRUE(absl::IsOutOfRange(read_status_));
}

TEST_F(SimulatedNetworkTest, PausedReaderBlocksLargeWrite) {
  const std::string bytes(3 * mebibyte, 'x');
  bool is_written = false;
  client_.pause();
  server_stream_->write_all(bytes, [&](const absl::Status& status) { is_written = status.ok(); });
  simulation_.run_for(1s);
  EXPECT_FALSE(is_written);
  client_.resume();
  simulation_.run_for(1s);
  EXPECT_TRUE(is_written);
  EXPECT_EQ(received_.size(), bytes.size());
}

TEST_F(SimulatedNetworkTest, PeerDetectsCrashAtOnce) {
  runtime_->crash();
  simulation_.run_for(1ms);
  EXPECT_FALSE(read_status_.ok());
}

TEST_F(SimulatedNetworkTest, PeerDetectsSilentCrashOnlyAfterRestart) {
  runtime_->crash({.resets_connections = false});
  server_stream_.reset();
  client_stream_->write_all("ping", [](const absl::Status&) {});
  simulation_.run_for(10s);
  EXPECT_TRUE(read_status_.ok());
  runtime_ = std::make_unique<SimulatedRuntime>(machine_);
  simulation_.run_for(1s);
  EXPECT_TRUE(absl::IsUnavailable(read_status_));
}

}  // namespace
}  // namespace hivegraph::simulation
