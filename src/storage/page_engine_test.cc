// Compares the page engine with the memory engine under random batches and power losses.
#include "storage/page_engine.h"

#include <gtest/gtest.h>

#include "simulated_runtime/simulation.h"
#include "storage/key_ranges.h"
#include "storage/patch.h"

namespace hivegraph::storage {
namespace {

using simulation::EngineRows;

EngineRows read_rows(const EngineSnapshot& snapshot, const KeyRange& range = {"", "z"}) {
  EngineRows rows;
  EXPECT_EQ(snapshot.scan(range,
                          [&](auto key, auto value) {
                            EXPECT_TRUE(rows.empty() || rows.rbegin()->first < key);
                            return rows.emplace(key, value).second;
                          }),
            absl::OkStatus());
  return rows;
}

class PageEngineTest : public testing::TestWithParam<int> {
 protected:
  static constexpr size_t key_count = 2000;

  PageEngineTest() { open_engine(); }
  ~PageEngineTest() override { runtime_->crash(); }

  void open_engine() {
    if (runtime_) runtime_->crash();
    engine_.reset();
    runtime_.reset();
    machine_.disk.lose_unsynced_writes();
    runtime_ = std::make_unique<simulation::SimulatedRuntime>(machine_, 2);
    engine_ = open_page_engine(*runtime_, {.directory = "engine",
                                           .slice_size_bytes = 16 * kibibyte,
                                           .max_resident_delta_bytes = 32 * kibibyte})
                  .value();
  }

  static std::string make_key(size_t index) { return fmt::format("key{:05}", index); }
  KeyRange draw_range() {
    return {make_key(random_.draw_below(key_count)), make_key(random_.draw_below(key_count))};
  }

  void commit_random_batch() {
    const std::array batches = {engine_->create_batch(), model_->create_batch()};
    std::vector<KeyRange> deleted_ranges;
    while (random_.draw_boolean(0.2)) {
      const KeyRange& range = deleted_ranges.emplace_back(draw_range());
      for (const auto& batch : batches) ASSERT_TRUE(batch->delete_range(range).ok());
    }
    const size_t max_gap = size_t{2} << random_.draw_below(9);
    for (size_t index = random_.draw_below(max_gap); index < key_count;
         index += 1 + random_.draw_below(max_gap)) {
      const std::string key = make_key(index);
      const std::string value(
          random_.draw_boolean(0.001) ? 300 * kibibyte : random_.draw_below(4) * 100,
          'a' + random_.draw_below(26));
      const bool is_patch =
          !value.empty() && !contains_key(deleted_ranges, key) && random_.draw_boolean(0.5);
      ByteBuffer patch;
      append_splice(Splice(0, 0, value), patch);
      for (const auto& batch : batches)
        ASSERT_TRUE((is_patch ? batch->patch(key, patch.view()) : batch->put(key, value)).ok());
    }
    // Rewrites change the slices while the batch is staged.
    if (random_.draw_boolean(0.3)) simulation_.run_for(5ms);
    for (const auto& batch : batches) ASSERT_EQ(batch->commit(), absl::OkStatus());
  }

  simulation::Scheduler random_{static_cast<uint64_t>(GetParam())};
  simulation::SimulatedDisk model_disk_{random_};
  std::unique_ptr<Engine> model_ = *open_memory_engine(model_disk_, "model");
  simulation::Simulation simulation_{static_cast<uint64_t>(GetParam())};
  simulation::Machine& machine_ = simulation_.add_machine("machine");
  std::unique_ptr<simulation::SimulatedRuntime> runtime_;
  std::unique_ptr<Engine> engine_;
};

TEST_P(PageEngineTest, MatchesMemoryEngineThroughPowerLosses) {
  for (int round = 0; round < 6; ++round) {
    {
      const auto snapshot = engine_->create_snapshot();
      const EngineRows expected_rows = read_rows(*model_->create_snapshot());
      for (int batch = 0; batch < 30; ++batch) commit_random_batch();
      ASSERT_TRUE(read_rows(*snapshot) == expected_rows);
    }
    simulation_.run_for(3ms);
    if (round % 2 == 0) open_engine();
    const KeyRange range = draw_range();
    ASSERT_TRUE(read_rows(*engine_->create_snapshot(), range) ==
                read_rows(*model_->create_snapshot(), range));
    EngineRows expected_rows = read_rows(*model_->create_snapshot());
    for (size_t index = 0; index < key_count; ++index) {
      const std::string key = make_key(index);
      const auto expect_value = [&](auto /*key*/, auto value) {
        EXPECT_TRUE(value == expected_rows[key]) << key;
        return true;
      };
      ASSERT_TRUE(engine_->get_values(std::array<std::string_view, 1>{key}, expect_value).ok());
      ASSERT_TRUE(expected_rows[key].empty() || engine_->may_contain(key));
    }
  }
}

TEST_P(PageEngineTest, RefusesManifestOlderThanSequenceFile) {
  const PageEngineOptions options{
      .directory = "other", .uses_background_rewrites = false, .sequence_path = "sequence"};
  auto engine = open_page_engine(*runtime_, options).value();
  const std::string old_manifest = machine_.disk.read_file("other/manifest").value();
  ASSERT_TRUE(engine->create_batch()->commit().ok());
  engine.reset();
  ASSERT_TRUE(open_page_engine(*runtime_, options).ok());
  ASSERT_TRUE(machine_.disk.write_file("other/manifest", old_manifest).ok());
  EXPECT_TRUE(absl::IsDataLoss(open_page_engine(*runtime_, options).status()));
}

TEST_P(PageEngineTest, StoresNoKeyBeyondLastSlice) {
  const auto batch = engine_->create_batch();
  ASSERT_TRUE(batch->put("k" + std::string(20, '\xff'), "value").ok());
  EXPECT_TRUE(absl::IsInvalidArgument(batch->put("\xff", "value")));
  ASSERT_TRUE(batch->delete_range({"\xff", "\xff\xff"}).ok());
  ASSERT_TRUE(batch->commit().ok());
  EXPECT_EQ(read_rows(*engine_->create_snapshot()).size(), 1);
}

TEST_P(PageEngineTest, OldSnapshotDoesNotMarkRepairedRangeAsDamaged) {
  auto batch = engine_->create_batch();
  ASSERT_TRUE(batch->put("key", "value").ok() && batch->commit().ok());
  machine_.disk.open_inode("engine/pages").value()->content[0] ^= 1;
  const auto snapshot = engine_->create_snapshot();
  const auto scan_snapshot = [&] {
    return snapshot->scan({"", "z"}, [](auto, auto) { return true; });
  };
  ASSERT_TRUE(absl::IsDataLoss(scan_snapshot()));
  ASSERT_EQ(engine_->get_damaged_ranges().size(), 1);
  batch = engine_->create_batch();
  ASSERT_TRUE(batch->delete_range(engine_->get_damaged_ranges()[0]).ok() && batch->commit().ok());
  EXPECT_TRUE(absl::IsDataLoss(scan_snapshot()));
  EXPECT_TRUE(engine_->get_damaged_ranges().empty());
}

INSTANTIATE_TEST_SUITE_P(Seeds, PageEngineTest, testing::Range(0, 20));

}  // namespace
}  // namespace hivegraph::storage
