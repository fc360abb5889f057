// Compares the store with ordered maps, without and with crashes and disk faults.
#include <gtest/gtest.h>

#include "base/logging.h"
#include "slices/testing/random_workload.h"

namespace hivegraph::slices::testing {
namespace {

// Returns Cancelled if the node stops first.
absl::Status run_steps(RandomWorkload& workload, size_t step_count) {
  for (size_t step = 0; step < step_count; ++step) RETURN_IF_ERROR(workload.run_step());
  return absl::OkStatus();
}

absl::Status ignore_crash(const absl::Status& status) {
  return absl::IsCancelled(status) ? absl::OkStatus() : status;
}

absl::Status recover_node(TestNode& node, RandomWorkload& workload, bool loses_power) {
  workload.discard_snapshot();
  node.stop_node(loses_power);
  RETURN_IF_ERROR(node.start_node());
  return workload.check_recovery();
}

class SliceModelTest : public ::testing::Test {
 protected:
  SliceModelTest() { set_log_level(LogLevel::Error); }
};

TEST_F(SliceModelTest, MatchesOrderedMapsThroughAllOperations) {
  StoreMetrics totals;
  uint64_t eviction_count = 0;
  for (uint64_t seed = 1; seed <= get_seed_count(24); ++seed) {
    TestNode node(seed);
    node.options.max_open_slice_count = seed % 4 == 0 ? 6 : 1000;
    // A large budget lets deltas accumulate on single pages.
    if (seed % 2 == 1)
      node.options = {.memory_bytes = 16 * mebibyte, .prefetches_pages = seed % 4 == 1};
    node.options.scrub_interval = seed % 3 == 0 ? Duration(1s) : 24h;
    ASSERT_EQ(node.start_node(), absl::OkStatus());
    RandomWorkload workload(node, seed);
    ASSERT_EQ(run_steps(workload, 1200), absl::OkStatus()) << "seed " << seed;
    ASSERT_EQ(workload.check_all_rows(), absl::OkStatus()) << "seed " << seed;
    ASSERT_EQ(node.wait_until_idle(), absl::OkStatus()) << "seed " << seed;

    const StoreMetrics& metrics = node.get_store().get_metrics();
    for (auto field : {&StoreMetrics::rewrite_count, &StoreMetrics::folded_page_count,
                       &StoreMetrics::resave_count, &StoreMetrics::scrub_count,
                       &StoreMetrics::closed_slice_count, &StoreMetrics::prefetched_page_count}) {
      totals.*field += metrics.*field;
    }
    eviction_count += node.get_store().get_cache().get_eviction_count();
    ASSERT_EQ(recover_node(node, workload, /*loses_power=*/true), absl::OkStatus())
        << "seed " << seed;
  }
  // The workload must keep reaching each mechanism.
  EXPECT_GT(totals.rewrite_count, 500);
  EXPECT_GT(totals.folded_page_count, 100);
  EXPECT_GT(totals.resave_count, 20);
  EXPECT_GT(totals.scrub_count, 20);
  EXPECT_GT(totals.closed_slice_count, 20);
  EXPECT_GT(totals.prefetched_page_count, 100);
  EXPECT_GT(eviction_count, 20);
}

// Crashes before disk mutation `mutation_count`, and again during the recovery. Sets `has_crashed`
// to false if the workload makes fewer mutations.
absl::Status check_crash_point(uint64_t seed, size_t mutation_count,
                               const FaultyFileSystem::Interceptor& defect, bool& has_crashed) {
  TestNode node(seed);
  node.file_system.intercept = defect;
  RandomWorkload workload(node, seed);
  absl::Status status = node.start_node(1, mutation_count);
  if (status.ok()) status = run_steps(workload, 120);
  RETURN_IF_ERROR(ignore_crash(status));
  has_crashed = node.is_stopped();
  workload.discard_snapshot();

  // A process crash leaves writes and renames pending, which a later power loss can still undo.
  std::mt19937_64 random(seed << 20 | mutation_count);
  for (size_t index = 0; index < mutation_count % 7; ++index) node.simulation.generate_random();
  node.stop_node(/*loses_power=*/random() % 2 == 0);
  status = node.start_node(1, random() % 24);
  if (status.ok()) status = workload.check_recovery();
  if (status.ok()) status = run_steps(workload, random() % 20);
  RETURN_IF_ERROR(ignore_crash(status));
  return recover_node(node, workload, /*loses_power=*/true);
}

absl::Status check_all_crash_points(uint64_t seed, const FaultyFileSystem::Interceptor& defect) {
  bool has_crashed = true;
  for (size_t mutation_count = 0; has_crashed; ++mutation_count) {
    if (const absl::Status status = check_crash_point(seed, mutation_count, defect, has_crashed);
        !status.ok()) {
      return absl::InternalError(
          fmt::format("seed {}, mutation {}: {}", seed, mutation_count, status.ToString()));
    }
  }
  return absl::OkStatus();
}

TEST_F(SliceModelTest, RecoversOneCheckpointAfterCrashBeforeEveryDiskMutation) {
  for (uint64_t seed = 1; seed <= get_seed_count(6); ++seed) {
    ASSERT_EQ(check_all_crash_points(seed, nullptr), absl::OkStatus());
  }
}

TEST_F(SliceModelTest, CrashPointsRevealPlantedDefects) {
  const std::pair<DiskCall, std::string_view> omitted_calls[] = {{DiskCall::Sync, ".base"},
                                                                 {DiskCall::Sync, ".deltas"},
                                                                 {DiskCall::Write, ".deltas"},
                                                                 {DiskCall::Sync, ".tmp"},
                                                                 {DiskCall::Replace, "layout"}};
  for (const auto& [omitted_call, suffix] : omitted_calls) {
    const auto omit_call = [&](DiskCall call,
                               const std::string& path) -> std::optional<absl::Status> {
      const bool has_suffix =
          path.ends_with(suffix) || path.ends_with(get_second_copy_path(suffix));
      if (call == omitted_call && has_suffix) return absl::OkStatus();
      return std::nullopt;
    };
    absl::Status status;
    for (uint64_t seed = 1; seed <= 6 && status.ok(); ++seed) {
      status = check_all_crash_points(seed, omit_call);
    }
    EXPECT_FALSE(status.ok()) << "call " << static_cast<int>(omitted_call) << " of " << suffix;
  }
}

TEST_F(SliceModelTest, LosesNothingWhileDiskIsIntermittentlyFull) {
  for (uint64_t seed = 1; seed <= get_seed_count(8); ++seed) {
    TestNode node(seed);
    ASSERT_EQ(node.start_node(), absl::OkStatus());
    RandomWorkload workload(node, seed);
    for (size_t round = 0; round < 12; ++round) {
      node.file_system.intercept = [&](DiskCall call,
                                       auto& /*path*/) -> std::optional<absl::Status> {
        if (call == DiskCall::Read || workload.draw_below(4) != 0) return std::nullopt;
        return absl::ResourceExhaustedError("no space left on device");
      };
      ASSERT_EQ(run_steps(workload, 60), absl::OkStatus()) << "seed " << seed;
      node.file_system.intercept = nullptr;
      if (round % 3 != 2) continue;
      ASSERT_EQ(recover_node(node, workload, /*loses_power=*/true), absl::OkStatus())
          << "seed " << seed;
    }
  }
}

TEST_F(SliceModelTest, StopsAndLosesNothingWhenAnyDiskCallFails) {
  for (uint64_t seed = 1; seed <= get_seed_count(40); ++seed) {
    TestNode node(seed);
    ASSERT_EQ(node.start_node(), absl::OkStatus());
    RandomWorkload workload(node, seed);
    ASSERT_EQ(run_steps(workload, 100), absl::OkStatus()) << "seed " << seed;
    const auto failing_call = static_cast<DiskCall>(seed % 5);
    bool has_failed = false;
    bool has_removed_after_failure = false;
    node.file_system.intercept = [&](DiskCall call, auto& /*path*/) -> std::optional<absl::Status> {
      has_removed_after_failure |= call == DiskCall::Remove && node.directory->has_failed();
      if (has_failed || call != failing_call || workload.draw_below(4) != 0) return std::nullopt;
      has_failed = true;
      return absl::UnavailableError("input/output error");
    };
    // The workload's own snapshot calls return the error in place of the store.
    const absl::Status status = run_steps(workload, 3000);
    ASSERT_TRUE(has_failed) << "seed " << seed;
    ASSERT_TRUE(absl::IsUnavailable(status) ||
                absl::IsUnavailable(*node.runtime->get_stop_reason()))
        << "seed " << seed << ": " << status;
    EXPECT_FALSE(has_removed_after_failure) << "seed " << seed;
    node.file_system.intercept = nullptr;
    ASSERT_EQ(recover_node(node, workload, seed % 2 == 0), absl::OkStatus()) << "seed " << seed;
  }
}

TEST_F(SliceModelTest, ReturnsRightRowsOrDataLossAfterAnyBitFlipOrLostWrite) {
  size_t detected_count = 0;
  for (uint64_t seed = 1; seed <= get_seed_count(60); ++seed) {
    TestNode node(seed);
    ASSERT_EQ(node.start_node(), absl::OkStatus());
    RandomWorkload workload(node, seed);
    ASSERT_EQ(run_steps(workload, 100), absl::OkStatus()) << "seed " << seed;
    if (seed % 2 == 0) {
      for (int flip = 0; flip < 3; ++flip)
        node.machine.disk.corrupt_file(node.directory_options.path);
    } else {
      node.file_system.intercept = [&](DiskCall call,
                                       auto& /*path*/) -> std::optional<absl::Status> {
        if (call == DiskCall::Write && workload.draw_below(8) == 0) return absl::OkStatus();
        return std::nullopt;
      };
    }
    absl::Status status = run_steps(workload, 100);
    if (status.ok()) status = recover_node(node, workload, /*loses_power=*/true);
    ASSERT_TRUE(status.ok() || absl::IsDataLoss(status)) << "seed " << seed << ": " << status;
    detected_count += status.ok() ? 0 : 1;
    workload.discard_snapshot();
  }
  EXPECT_GT(detected_count, 10);
}

}  // namespace
}  // namespace hivegraph::slices::testing
