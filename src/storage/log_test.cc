#include "storage/log.h"

#include <gmock/gmock.h>
#include <xxhash.h>

#include <array>

#include "base/bytes.h"
#include "simulated_runtime/simulation.h"
#include "storage/log/frame.h"

namespace hivegraph::storage {
namespace {

using simulation::DiskImage;

constexpr size_t reactor_count = 3;
constexpr size_t segment_size_bytes = 16 * kibibyte;

class LogTest : public testing::Test {
 protected:
  explicit LogTest(uint64_t seed = 1) : simulation_(seed) {}

  void SetUp() override { ASSERT_EQ(reopen_log(), absl::OkStatus()); }

  void restart_runtime() {
    log_.reset();
    runtime_.emplace(machine_, reactor_count);
  }

  absl::Status recover_log() {
    replayed_records_.clear();
    const auto replay = [this](std::string_view record) {
      replayed_records_.emplace_back(record);
      return absl::OkStatus();
    };
    ASSIGN_OR_RETURN(log_, open_log(*runtime_, log_options_, replay));
    return absl::OkStatus();
  }

  absl::Status reopen_log() {
    restart_runtime();
    return recover_log();
  }

  absl::Status reopen_log_from(const DiskImage& image) {
    machine_.disk.restore_image(image, simulation::RestoreLevel::Block);
    return reopen_log();
  }

  // Each record takes one block, so a segment holds four.
  void append_blocks(size_t reactor_index, size_t record_count) {
    for (size_t index = 0; index < record_count; ++index) {
      log_->append(runtime_->get_reactor(reactor_index), "record", [] {});
      simulation_.run_for(10ms);
    }
  }

  void release_all(size_t reactor_index) {
    log_->release(runtime_->get_reactor(reactor_index), log_->get_end_position());
  }

  size_t count_segments() { return machine_.disk.list_directory("/log")->size() - 1; }

  simulation::Simulation simulation_;
  simulation::Machine& machine_ = simulation_.add_machine("node");
  std::optional<simulation::SimulatedRuntime> runtime_;
  LogOptions log_options_{"/log", segment_size_bytes};
  std::unique_ptr<Log> log_;
  std::vector<std::string> replayed_records_;
};

TEST_F(LogTest, RemovesSegmentsThatNoReactorNeeds) {
  append_blocks(0, 1);
  append_blocks(1, 40);
  release_all(1);
  simulation_.run_for(20s);
  EXPECT_EQ(count_segments(), 12);
  const LogPosition end_position = log_->get_end_position();
  release_all(0);
  simulation_.run_for(20s);
  EXPECT_EQ(count_segments(), 2);
  ASSERT_EQ(reopen_log(), absl::OkStatus());
  EXPECT_EQ(log_->get_end_position(), end_position);
}

TEST_F(LogTest, LimitsSyncRateOfConcurrentAppendsOnly) {
  machine_.disk.set_latency({100us, 100us});
  for (int index = 0; index < 1000; ++index) {
    bool is_durable = false;
    log_->append(runtime_->get_reactor(0), "sequential", [&] { is_durable = true; });
    ASSERT_TRUE(simulation_.run_until([&] { return is_durable; }));
  }
  EXPECT_LT(simulation_.get_elapsed_time(), 200ms);

  const LogPosition start_position = log_->get_durable_position();
  for (int index = 0; index < 10'000; ++index) {
    log_->append(runtime_->get_reactor(0), "concurrent", nullptr);
    simulation_.run_for(100us);
  }
  const size_t sync_count = (log_->get_durable_position() - start_position) / File::alignment_bytes;
  // A simulated sync costs 100 us, and syncs may take 5% of each core.
  EXPECT_NEAR(sync_count, reactor_count * 500, 200);
}

TEST_F(LogTest, RecyclesSegmentsWithoutNewDiskSpace) {
  append_blocks(0, 20);
  machine_.disk.set_full(true);
  for (int round = 0; round < 10; ++round) {
    release_all(0);
    append_blocks(0, 8);
  }
  EXPECT_EQ(log_->get_durable_position(), log_->get_end_position());
  append_blocks(0, 40);
  EXPECT_TRUE(absl::IsResourceExhausted(runtime_->get_stop_reason().value()));
}

TEST_F(LogTest, DetectsBitFlipInEveryDurableSector) {
  append_blocks(0, 3);
  const DiskImage original = machine_.disk.copy_image();
  for (size_t offset = 0; offset < segment_size_bytes; offset += 103) {
    DiskImage image = original;
    image["/log/0000000001.segment"].content[offset] ^= 1;
    const bool is_durable = offset < 3 * File::alignment_bytes;
    EXPECT_EQ(reopen_log_from(image).code(),
              is_durable ? absl::StatusCode::kDataLoss : absl::StatusCode::kOk)
        << "offset " << offset;
  }
}

TEST_F(LogTest, DetectsZeroedBlockBeforeLastFrame) {
  append_blocks(0, 5);
  const DiskImage original = machine_.disk.copy_image();
  for (size_t offset = 0; offset < segment_size_bytes; offset += File::alignment_bytes) {
    DiskImage image = original;
    std::fill_n(&image["/log/0000000001.segment"].content[offset], File::alignment_bytes, 0);
    EXPECT_TRUE(absl::IsDataLoss(reopen_log_from(image))) << "offset " << offset;
  }
}

TEST_F(LogTest, DetectsMissingAndTruncatedSegments) {
  append_blocks(0, 10);
  DiskImage original = machine_.disk.copy_image();
  ASSERT_EQ(original.erase("/log/0000000004.segment"), 1);
  ASSERT_EQ(reopen_log_from(original), absl::OkStatus());
  for (const auto& [path, inode] : original) {
    if (!path.ends_with(".segment")) continue;
    for (const bool has_format_file : {true, false}) {
      DiskImage image = original;
      if (!has_format_file) image.erase("/log/FORMAT");
      image[path].content.resize(inode.content.size() / 4);
      EXPECT_TRUE(absl::IsDataLoss(reopen_log_from(image))) << path;
      image.erase(path);
      EXPECT_TRUE(absl::IsDataLoss(reopen_log_from(image))) << path;
    }
  }
}

TEST_F(LogTest, RebuildsDamagedOrMissingFormatFile) {
  append_blocks(0, 10);
  const std::string path = "/log/FORMAT";
  const std::string expected_content = machine_.disk.read_file(path).value();
  std::vector<DiskImage> images(3, machine_.disk.copy_image());
  images[0][path].content[0] ^= 2;
  images[1][path].content.resize(4);
  images[2].erase(path);
  for (const DiskImage& image : images) {
    ASSERT_EQ(reopen_log_from(image), absl::OkStatus());
    EXPECT_EQ(replayed_records_.size(), 10);
    EXPECT_EQ(machine_.disk.read_file(path).value(), expected_content);
  }
}

TEST_F(LogTest, IgnoresSegmentsThatAnEarlierCopyPassLeft) {
  append_blocks(0, 2);
  const DiskImage first_pass = machine_.disk.copy_image();
  // The stale segments are adjacent to the current ones at first, and later precede a gap.
  for (size_t record_count = 1; record_count < 20; ++record_count) {
    ASSERT_EQ(reopen_log_from(first_pass), absl::OkStatus());
    append_blocks(0, record_count);
    for (size_t index = 0; index < reactor_count; ++index) release_all(index);
    simulation_.run_for(20s);
    append_blocks(0, 1);
    const LogPosition end_position = log_->get_end_position();
    DiskImage image = machine_.disk.copy_image();
    image.insert(first_pass.begin(), first_pass.end());
    ASSERT_EQ(reopen_log_from(image), absl::OkStatus()) << "record_count " << record_count;
    EXPECT_EQ(log_->get_end_position(), end_position);
    EXPECT_FALSE(replayed_records_.empty());
  }
}

TEST_F(LogTest, RefusesUnknownFormatVersion) {
  ByteBuffer content;
  content.append_value(uint32_t{99});
  content.append_value(XXH3_64bits(content.data(), content.size()));
  ASSERT_TRUE(machine_.disk.write_file("/log/FORMAT", content.view()).ok());
  EXPECT_EQ(reopen_log(),
            absl::FailedPreconditionError("log /log has format version 99, expected 1"));
}

TEST_F(LogTest, DropsFrameThatOverlappedSyncOfMissingFrame) {
  append_blocks(0, 1);
  const DiskImage original = machine_.disk.copy_image();
  const auto add_frame = [&](uint32_t block_index, size_t unsynced_block_count) {
    ByteBuffer batch;
    batch.append_string("overlapping");
    const FrameHeader header{.end_position = (block_index + 1) * File::alignment_bytes,
                             .batch_size_bytes = batch.size(),
                             .first_segment_number = 1,
                             .payload_size_bytes = static_cast<uint32_t>(batch.size())};
    const auto offset = static_cast<uint32_t>(block_index * File::alignment_bytes);
    DiskImage image = original;
    encode_frame({1, offset}, header, batch.view(),
                 std::span(image["/log/0000000001.segment"].content).subspan(offset),
                 unsynced_block_count * File::alignment_bytes);
    return image;
  };

  EXPECT_TRUE(absl::IsDataLoss(reopen_log_from(add_frame(2, 0))));
  EXPECT_TRUE(absl::IsDataLoss(reopen_log_from(add_frame(3, 1))));
  ASSERT_EQ(reopen_log_from(add_frame(2, 1)), absl::OkStatus());
  EXPECT_THAT(replayed_records_, testing::ElementsAre("record"));

  append_blocks(0, 1);
  ASSERT_EQ(reopen_log(), absl::OkStatus());
  EXPECT_THAT(replayed_records_, testing::ElementsAre("record", "record"));
}

// Two overlapping frames on a recycled segment, of which a power loss keeps any sectors.
TEST_F(LogTest, RecoversPrefixOfTornOverlappingFramesThroughSecondCrash) {
  constexpr size_t block_bytes = File::alignment_bytes;
  const std::string path = "/log/0000000005.segment";
  append_blocks(0, 8);
  release_all(0);
  append_blocks(0, 8);
  simulation_.run_for(200ms);
  ASSERT_EQ(log_->get_durable_position(), 16 * block_bytes);
  const DiskImage original = machine_.disk.copy_image();
  const std::string& old_content = original.at(path).content;
  ASSERT_NE(old_content, std::string(segment_size_bytes, '\0'));

  std::string frames = old_content;
  const std::array<std::string, 2> records{std::string(5000, 'a'), "b"};
  uint32_t offset = 0;
  for (const std::string& record : records) {
    ByteBuffer batch;
    batch.append_string(record);
    const FrameHeader header{
        .end_position = 16 * block_bytes + offset + get_frame_size(batch.size()),
        .batch_size_bytes = batch.size(),
        .first_segment_number = 3,
        .payload_size_bytes = static_cast<uint32_t>(batch.size())};
    offset +=
        encode_frame({5, offset}, header, batch.view(), std::span(frames).subspan(offset), offset)
            .size();
  }

  // Each bit of `lost_mask` stands for two sectors.
  for (size_t lost_mask = 0; lost_mask < 1 << 12; ++lost_mask) {
    SCOPED_TRACE(lost_mask);
    DiskImage image = original;
    for (size_t bit = 0; bit < 12; ++bit) {
      if ((lost_mask >> bit & 1) == 0)
        image[path].content.replace(bit * 1024, 1024, frames, bit * 1024, 1024);
    }
    log_.reset();
    runtime_.reset();
    machine_.disk.restore_image(image, simulation::RestoreLevel::Block);
    restart_runtime();
    runtime_->crash_after_disk_mutations(simulation_.draw_below(8),
                                         {.loses_unsynced_writes = true});
    std::ignore = recover_log();
    runtime_->crash();
    ASSERT_EQ(reopen_log(), absl::OkStatus());

    std::vector<std::string> expected_records(8, "record");
    if (lost_mask % 256 == 0) expected_records.push_back(records[0]);
    if (lost_mask == 0) expected_records.push_back(records[1]);
    ASSERT_EQ(replayed_records_, expected_records);
    // It has the size of the first frame, so that a remaining second frame would follow it.
    log_->append(runtime_->get_reactor(0), expected_records.emplace_back(5000, 'c'), nullptr);
    simulation_.run_for(10ms);
    ASSERT_EQ(reopen_log(), absl::OkStatus());
    ASSERT_EQ(replayed_records_, expected_records);
  }
}

TEST_F(LogTest, OverlapsSlowSyncsAndCompletesThemInOrder) {
  log_options_ = {"/large_log"};
  ASSERT_EQ(reopen_log(), absl::OkStatus());
  machine_.disk.set_latency({2ms, 18ms});
  constexpr int record_count = 20'000;
  int durable_count = 0;
  for (int index = 0; index < record_count; ++index) {
    const LogPosition position = log_->get_end_position();
    log_->append(runtime_->get_reactor(0), "record", [&, index, position] {
      EXPECT_EQ(durable_count++, index);
      EXPECT_GT(log_->get_durable_position(), position);
    });
    simulation_.run_for(100us);
  }
  ASSERT_TRUE(simulation_.run_until([&] { return durable_count == record_count; }));
  // One writer would complete 200 syncs in these 2 s.
  EXPECT_GT(log_->get_durable_position() / File::alignment_bytes, 280);
}

class LogCrashTest : public testing::WithParamInterface<int>, public LogTest {
 protected:
  LogCrashTest() : LogTest(GetParam()) {}

  void schedule_crash(size_t max_mutation_count) {
    runtime_->crash_after_disk_mutations(simulation_.draw_below(max_mutation_count),
                                         {.loses_unsynced_writes = simulation_.draw_boolean(0.7)});
  }

  void append_random_record(size_t reactor_index) {
    const bool is_large = simulation_.draw_boolean(large_record_probability_);
    const size_t max_size_bytes = is_large ? 3 * log_options_.segment_size_bytes : 2000;
    const std::string& record =
        records_.emplace_back(std::to_string(simulation_.generate_random()) +
                              std::string(simulation_.draw_below(max_size_bytes), 'r'));
    auto on_durable = [this, reactor_index, record_count = records_.size()] {
      EXPECT_LT(std::exchange(durable_counts_[reactor_index], record_count), record_count);
      durable_position_ = log_->get_durable_position();
    };
    log_->append(runtime_->get_reactor(reactor_index), record, on_durable);
  }

  void run_until_crash() {
    schedule_crash(60);
    while (!runtime_->get_stop_reason()) {
      const size_t reactor_index = simulation_.draw_below(reactor_count);
      if (simulation_.draw_boolean(0.2)) {
        release_all(reactor_index);
        first_needed_indexes_[reactor_index] = SIZE_MAX;
      } else {
        first_needed_indexes_[reactor_index] =
            std::min(first_needed_indexes_[reactor_index], records_.size());
        append_random_record(reactor_index);
      }
      simulation_.run_for(simulation_.draw_delay({0us, 1ms}));
    }
  }

  // The log must hold a contiguous run of records that covers all the durable, needed ones.
  void check_replayed_records() {
    const size_t durable_count = std::ranges::max(durable_counts_);
    const size_t start = replayed_records_.empty()
                             ? durable_count
                             : std::ranges::find(records_, replayed_records_[0]) - records_.begin();
    ASSERT_LE(start, std::ranges::min(first_needed_indexes_));
    ASSERT_GE(start + replayed_records_.size(), durable_count);
    ASSERT_LE(start + replayed_records_.size(), records_.size());
    ASSERT_TRUE(std::ranges::equal(replayed_records_,
                                   std::span(records_).subspan(start, replayed_records_.size())));
    ASSERT_GE(log_->get_durable_position(), durable_position_);
  }

  void check_crash_rounds() {
    for (int round = 0; round < 40; ++round) {
      run_until_crash();
      restart_runtime();
      schedule_crash(10);
      const absl::Status status = recover_log();
      ASSERT_TRUE(status.ok() || absl::IsCancelled(status)) << status;
      runtime_->crash();

      ASSERT_EQ(reopen_log(), absl::OkStatus());
      ASSERT_NO_FATAL_FAILURE(check_replayed_records());
      records_ = replayed_records_;
      durable_counts_.fill(records_.size());
      first_needed_indexes_.fill(0);
    }
  }

  double large_record_probability_ = 0.1;
  std::vector<std::string> records_;
  std::array<size_t, reactor_count> durable_counts_{};
  // In a new log, a reactor needs no record until it appends one.
  std::array<size_t, reactor_count> first_needed_indexes_{SIZE_MAX, SIZE_MAX, SIZE_MAX};
  LogPosition durable_position_ = 0;
};

TEST_P(LogCrashTest, KeepsDurableRecords) { check_crash_rounds(); }

INSTANTIATE_TEST_SUITE_P(Seeds, LogCrashTest, testing::Range(0, 100));

// Small records, large segments and a slow disk, so that most syncs overlap another.
class OverlappingLogCrashTest : public LogCrashTest {
 protected:
  OverlappingLogCrashTest() {
    log_options_.segment_size_bytes = 256 * kibibyte;
    large_record_probability_ = 0.002;
    machine_.disk.set_latency({1ms, 30ms});
  }
};

TEST_P(OverlappingLogCrashTest, KeepsDurableRecords) { check_crash_rounds(); }

INSTANTIATE_TEST_SUITE_P(Seeds, OverlappingLogCrashTest, testing::Range(0, 20));

}  // namespace
}  // namespace hivegraph::storage
