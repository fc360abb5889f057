#include <gtest/gtest.h>

#include <random>

#include "simulated_runtime/simulation.h"
#include "storage/cache.h"

namespace hivegraph::storage {
namespace {

constexpr size_t capacity_bytes = 2 * mebibyte;

// Its bytes are the key. A `value_size` of zero makes it absent.
struct TestKey {
  uint32_t group = 0;
  uint32_t value_size = 0;
  uint32_t index = 0;
};

struct KeySet {
  uint32_t group = 0;
  uint32_t value_size = 0;
  uint32_t key_count = 0;
};

class GeneratingEngine final : public Engine {
 public:
  absl::Status get_values(std::span<const std::string_view> keys, ScanVisitor visit) override {
    for (const std::string_view key : keys) {
      if (!visit(key, std::string(load_value<TestKey>(key.data()).value_size, 'v'))) break;
    }
    return absl::OkStatus();
  }
  bool may_contain(std::string_view key) const override {
    return load_value<TestKey>(key.data()).value_size > 0;
  }
  std::shared_ptr<const EngineSnapshot> create_snapshot() override { return nullptr; }
  std::unique_ptr<BatchWriter> create_batch() override { return nullptr; }
};

class EvictionPolicyTest : public testing::Test {
 protected:
  explicit EvictionPolicyTest(size_t initial_capacity_bytes = capacity_bytes)
      : cache_(runtime_, runtime_.get_reactor(0), engine_,
               runtime_.create_executor("load", 1, Runtime::JobPriority::Foreground),
               initial_capacity_bytes, [](auto...) {}) {
    cache_.set_eviction_hints(
        {[](std::string_view key) -> KeyGroup { return load_value<TestKey>(key.data()).group; },
         [this](std::string_view key) {
           ++sampled_key_count_;
           return load_value<TestKey>(key.data()).group != unserved_group_;
         }});
  }

  // Returns 1 after a miss, and 0 after a hit.
  int read_key(const KeySet& keys, uint32_t index) {
    const TestKey key{keys.group, keys.value_size, index};
    if (cache_.find(view_bytes(key), 0)) return 0;
    EXPECT_TRUE(simulation_.run_until([&] { return !cache_.is_loading(view_bytes(key)); }));
    EXPECT_TRUE(cache_.find(view_bytes(key), 0));
    return 1;
  }

  double read_all_keys(const KeySet& keys) {
    double miss_count = 0;
    for (uint32_t index = 0; index < keys.key_count; ++index) miss_count += read_key(keys, index);
    return miss_count / keys.key_count;
  }

  // Reads uniformly within sets that are drawn by `weights`. Returns the miss rate of the first set
  // in the second half of the reads.
  double read_random_keys(const std::vector<KeySet>& sets, const std::vector<double>& weights) {
    constexpr size_t read_count = 80'000;
    std::minstd_rand random;
    std::discrete_distribution<size_t> draw_set(weights.begin(), weights.end());
    double miss_count = 0;
    double measured_count = 0;
    for (size_t count = 0; count < read_count; ++count) {
      const size_t set_index = draw_set(random);
      const int result = read_key(sets[set_index], random() % sets[set_index].key_count);
      if (set_index != 0 || count < read_count / 2) continue;
      miss_count += result;
      ++measured_count;
    }
    return miss_count / measured_count;
  }

  void preload_keys(const KeySet& keys) {
    const std::string value(keys.value_size, 'v');
    for (uint32_t index = 0; index < keys.key_count; ++index) {
      const TestKey key{keys.group, keys.value_size, index};
      ASSERT_TRUE(cache_.preload(view_bytes(key), value, cache_.get_version()));
      if (index % 64 == 0) simulation_.run_for(1ms);
    }
  }

  simulation::Simulation simulation_{1};
  simulation::SimulatedRuntime runtime_{simulation_.add_machine("node")};
  GeneratingEngine engine_;
  Cache cache_;
  std::optional<uint32_t> unserved_group_;
  size_t sampled_key_count_ = 0;  // The hand samples one of 64 values that it passes.
};

TEST_F(EvictionPolicyTest, KeepsSmallValuesBeforeLargeOnesThatAreReadAsOften) {
  EXPECT_LT(read_random_keys({{0, 200, 5000}, {0, 3000, 2000}}, {5, 2}), 0.02);
}

TEST_F(EvictionPolicyTest, KeepsLargeValuesThatHaveMoreHitsPerByte) {
  EXPECT_LT(read_random_keys({{0, 3000, 400}, {0, 200, 1'000'000}}, {1, 1}), 0.02);
}

TEST_F(EvictionPolicyTest, KeepsKeyGroupWithHigherRate) {
  EXPECT_LT(read_random_keys({{1, 400, 3500}, {2, 400, 50'000}}, {1, 1}), 0.08);
}

TEST_F(EvictionPolicyTest, ReplacesReusedValuesWhenReadsMoveToLoopOverOtherKeys) {
  read_random_keys({{0, 400, 4500}}, {1});
  const KeySet loop{0, 401, 3000};
  for (int round = 0; round < 8; ++round) read_all_keys(loop);
  EXPECT_LT(read_all_keys(loop), 0.02);
}

TEST_F(EvictionPolicyTest, SweepsLittleForLoadsThatAreNotReused) {
  const KeySet small_keys{0, 100, 10'000};
  const KeySet large_keys{0, 3000, 1'000'000};
  EXPECT_LT(read_random_keys({small_keys, large_keys}, {3, 1}), 0.03);
  // Without probation, the 20,000 large loads take about 900 revolutions and 140,000 samples.
  EXPECT_LT(sampled_key_count_, 50'000);
}

TEST_F(EvictionPolicyTest, KeepsValuesWhileAbsentKeysAreRead) {
  const KeySet present{0, 400, 4000};
  read_all_keys(present);
  for (uint32_t index = 0; index < 300'000; ++index) {
    ASSERT_EQ(read_key({}, index), 0);
    if (index % 64 == 0) simulation_.run_for(1ms);
  }
  EXPECT_LT(read_all_keys(present), 0.05);
}

TEST_F(EvictionPolicyTest, EvictsUnservedKeysBeforePreloadedOnes) {
  read_random_keys({{1, 200, 8000}}, {1});
  unserved_group_ = 1;
  const KeySet served{2, 400, 4000};
  preload_keys(served);
  EXPECT_LT(read_all_keys(served), 0.1);
}

TEST_F(EvictionPolicyTest, EvictsReusedLargeValuesAfterStatisticsAreReset) {
  read_random_keys({{1, 3000, 1000}}, {1});
  cache_.reset_eviction_statistics();
  const KeySet small{2, 200, 7000};
  preload_keys(small);
  EXPECT_LT(read_all_keys(small), 0.1);
}

class CacheCapacityTest : public EvictionPolicyTest {
 protected:
  CacheCapacityTest() : EvictionPolicyTest(16 * mebibyte) {}
};

TEST_F(CacheCapacityTest, GrowsWithLittleOverheadAndShrinksAtOnce) {
  const KeySet keys{0, 50, 400'000};
  constexpr size_t max_overhead_bytes = 32;
  cache_.set_capacity(keys.key_count * (sizeof(TestKey) + keys.value_size + max_overhead_bytes));
  preload_keys(keys);
  EXPECT_EQ(read_all_keys(keys), 0);
  EXPECT_FALSE(cache_.is_full());

  cache_.set_capacity(24 * mebibyte);
  cache_.shrink_to_capacity();
  EXPECT_LE(cache_.get_statistics().used_bytes, 24 * mebibyte);
  EXPECT_TRUE(cache_.is_full());
}

TEST_F(CacheCapacityTest, ReturnsMemoryDuringCheckpoint) {
  const KeySet keys{0, 200, 200'000};
  cache_.set_capacity(48 * mebibyte);
  preload_keys(keys);
  for (uint32_t index = 0; index < keys.key_count; index += 20) {
    cache_.put(view_bytes(TestKey{0, keys.value_size, index}), std::string(keys.value_size, 'w'));
  }
  simulation_.run_for(1s);
  cache_.begin_checkpoint();
  const size_t initial_bytes = cache_.get_statistics().used_bytes;
  cache_.set_capacity(initial_bytes - (12 * mebibyte));
  cache_.shrink_to_capacity();
  EXPECT_LE(cache_.get_statistics().used_bytes, initial_bytes - (12 * mebibyte));
}

TEST_F(CacheCapacityTest, KeepsPatchedFrozenValueWhileShrinking) {
  cache_.set_stored_size(1024 * mebibyte);
  preload_keys({0, 200, 60'000});
  const TestKey key{0, 2000, 0};
  cache_.put(view_bytes(key), std::string(key.value_size, 'w'));
  cache_.begin_checkpoint();
  cache_.splice(view_bytes(key), {0, 0, "x"});
  cache_.set_capacity(4 * mebibyte);
  cache_.shrink_to_capacity();
  EXPECT_TRUE(cache_.find(view_bytes(key), 0) == "x" + std::string(key.value_size, 'w'));
}

}  // namespace
}  // namespace hivegraph::storage
