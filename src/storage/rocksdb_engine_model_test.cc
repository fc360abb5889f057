// Compares RocksDbEngine with the memory engine under random batches.
#include "simulated_runtime/simulation.h"
#include "storage/key_ranges.h"
#include "storage/patch.h"
#include "storage/testing/engine_fixture.h"

namespace hivegraph::storage {
namespace {

class EngineModelTest : public testing::WithParamInterface<int>, public RocksDbEngineTest {
 protected:
  static constexpr size_t key_count = 300;

  std::string draw_key() { return make_key(random_.draw_below(key_count)); }

  void commit_random_batch() {
    const std::array batches = {engine_->create_batch(), model_->create_batch()};
    std::vector<KeyRange> deleted_ranges;
    while (random_.draw_boolean(0.4)) {
      const KeyRange& range = deleted_ranges.emplace_back(KeyRange{draw_key(), draw_key()});
      for (const auto& batch : batches) ASSERT_TRUE(batch->delete_range(range).ok());
    }
    const size_t max_gap = size_t{2} << random_.draw_below(9);
    for (size_t index = random_.draw_below(max_gap); index < key_count;
         index += 1 + random_.draw_below(max_gap)) {
      const std::string key = make_key(index);
      const std::string value(random_.draw_below(4) * 100, 'a' + random_.draw_below(26));
      const bool is_patch =
          !value.empty() && !contains_key(deleted_ranges, key) && random_.draw_boolean(0.5);
      ByteBuffer patch;
      append_splice(Splice(0, 0, value), patch);
      for (const auto& batch : batches) {
        ASSERT_TRUE((is_patch ? batch->patch(key, patch.view()) : batch->put(key, value)).ok());
      }
    }
    for (const auto& batch : batches) ASSERT_EQ(batch->commit(), absl::OkStatus());
  }

  simulation::Scheduler random_{static_cast<uint64_t>(GetParam())};
  simulation::SimulatedDisk disk_{random_};
  std::unique_ptr<Engine> model_ = *open_memory_engine(disk_, "model");
};

TEST_P(EngineModelTest, MatchesMemoryEngine) {
  std::vector<std::string> all_keys(key_count);
  for (size_t index = 0; index < key_count; ++index) all_keys[index] = make_key(index);
  for (const Duration idle_interval : {5ms, 1000ms, 1000ms}) {
    engine_.reset();
    // Small tables make partitions and compactions cut the range tombstones.
    // With little memory, lookups read the indexes of most tables from the disk.
    const size_t memory_bytes = GetParam() % 2 == 0 ? 4 * mebibyte : 64 * kibibyte;
    engine_ = *open_rocksdb_engine(
        {directory_, memory_bytes, idle_interval, 0s, "target_file_size_base=6000"});
    std::array<std::array<std::shared_ptr<const EngineSnapshot>, 2>, 8> snapshots;
    for (int step = 0; step < 30; ++step) {
      ASSERT_NO_FATAL_FAILURE(commit_random_batch());
      std::vector<std::string> keys(40);
      std::ranges::generate(keys, [this] { return draw_key(); });
      ASSERT_EQ(read_values(*engine_, keys), read_values(*model_, keys));
      ASSERT_EQ(load_values(*engine_, all_keys), read_values(*model_, all_keys));
      for (const auto& [key, value] : scan_rows(*model_->create_snapshot())) {
        ASSERT_TRUE(engine_->may_contain(key)) << key;
      }

      snapshots[random_.draw_below(8)] = {engine_->create_snapshot(), model_->create_snapshot()};
      for (const auto& [actual, expected] : snapshots) {
        const KeyRange range{draw_key(), draw_key()};
        if (actual) ASSERT_EQ(scan_rows(*actual, range), scan_rows(*expected, range));
      }
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, EngineModelTest, testing::Range(0, 5));

}  // namespace
}  // namespace hivegraph::storage
