#include "storage/range_reader.h"

#include <gmock/gmock.h>

#include "simulated_runtime/simulation.h"

namespace hivegraph::storage {
namespace {

using Rows = std::map<std::string, std::string>;

class RangeReaderTest : public testing::TestWithParam<int> {
 protected:
  static constexpr size_t capacity_bytes = 256 * kibibyte;

  ~RangeReaderTest() override { runtime_.crash(); }

  std::string draw_key() { return fmt::format("key{:03}", simulation_.draw_below(200)); }
  KeyRange draw_range() {
    const auto [start, end] = std::minmax({draw_key(), draw_key()});
    return {start, end + '\0'};
  }

  void write_random_value() {
    const std::string key = draw_key();
    const std::string bytes = std::to_string(simulation_.draw_below(1000));
    if (model_.contains(key) && simulation_.draw_boolean(0.7)) {
      ChangeListWriter changes;
      changes.add_change(key, {0, 0, bytes});
      // In a new generation, a clean value counts as uncached and gets a patch.
      cache_.apply_changes(changes.view(), cache_.advance_generation());
      model_[key].insert(0, bytes);
    } else if (simulation_.draw_boolean(0.3)) {
      cache_.put(key, "");
      model_.erase(key);
    } else {
      cache_.put(key, model_[key] = bytes);
    }
  }

  // Runs the next of a checkpoint's four steps.
  void advance_checkpoint() {
    const size_t step = checkpoint_step_count_++ % 4;
    if (step == 0) {
      const size_t limit_bytes = simulation_.draw_boolean(0.5) ? mebibyte : 0;
      dirty_set_ = &cache_.begin_checkpoint({limit_bytes, limit_bytes});
      batch_ = engine_->create_batch();
    }
    if (step == 1) ASSERT_TRUE(dirty_set_->write_to(*batch_).ok());
    if (step == 2) ASSERT_TRUE(batch_->commit().ok());
    if (step == 3) cache_.finish_checkpoint();
  }

  Rows get_expected_rows(const KeyRange& range, ValueDigest digest) const {
    Rows rows(model_.lower_bound(range.start), model_.lower_bound(range.end));
    if (digest == nullptr) return rows;
    for (auto& [key, value] : rows) value = view_bytes(digest(value));
    return rows;
  }

  void check_rows(const RangeReader::SnapshotPointer& snapshot, const KeyRange& range,
                  const Rows& expected_rows) {
    std::vector<Rows::value_type> rows;
    const auto add_row = [&](std::string_view key, std::string_view value) {
      rows.emplace_back(key, value);
      return true;
    };
    ASSERT_TRUE(snapshot && snapshot->scan(range, add_row).ok());
    ASSERT_THAT(rows, testing::ElementsAreArray(expected_rows));
    ++checked_count_;
  }

  Task<> check_snapshot(KeyRange range, ValueDigest digest) {
    const Rows expected_rows = get_expected_rows(range, digest);
    const auto snapshot = co_await reader_.create_snapshot(range, digest);
    check_rows(snapshot, range, expected_rows);
  }

  Task<> check_prefix_snapshot(KeyRange range, ValueDigest digest) {
    const RangeReader::PrefixLimits limits{1 + simulation_.draw_below(50), kibibyte};
    const auto snapshot = co_await reader_.create_prefix_snapshot(range, range, limits, digest);
    EXPECT_LT(range.start, range.end);
    check_rows(snapshot, range, get_expected_rows(range, digest));
  }

  simulation::Simulation simulation_{static_cast<uint64_t>(GetParam())};
  simulation::Machine& machine_ = simulation_.add_machine("node");
  simulation::SimulatedRuntime runtime_{machine_};
  std::unique_ptr<Engine> engine_ = *open_memory_engine(machine_.disk, "engine");
  Cache cache_{
      runtime_,       runtime_.get_reactor(0),
      *engine_,       runtime_.create_executor("load", 1, Runtime::JobPriority::Foreground),
      capacity_bytes, [](auto...) {}};
  RangeReader reader_{runtime_.get_reactor(0), *engine_, cache_, capacity_bytes};
  Rows model_;
  DirtySet* dirty_set_ = nullptr;
  std::unique_ptr<BatchWriter> batch_;
  size_t checkpoint_step_count_ = 0;
  size_t checked_count_ = 0;
};

TEST_P(RangeReaderTest, MatchesMapDuringWritesAndCheckpoints) {
  size_t started_count = 0;
  for (int step = 0; step < 20'000 && !HasFailure(); ++step) {
    write_random_value();
    if (simulation_.draw_boolean(0.05)) advance_checkpoint();
    if (started_count < checked_count_ + 2) {
      ++started_count;
      const ValueDigest digest = simulation_.draw_boolean(0.5) ? get_value_size : nullptr;
      spawn_task(simulation_.draw_boolean(0.5) ? check_snapshot(draw_range(), digest)
                                               : check_prefix_snapshot(draw_range(), digest));
    }
    size_t event_count = simulation_.draw_below(2);
    std::ignore = simulation_.run_until([&] { return event_count-- == 0; });
    if (step % 200 == 0) simulation_.run_for(30s);  // Indexes expire.
  }
  while (checkpoint_step_count_ % 4 != 0) advance_checkpoint();
  simulation_.run_for(30s);
  EXPECT_EQ(checked_count_, started_count);
  EXPECT_GT(checked_count_, 500);
}

TEST_P(RangeReaderTest, RefusesToCopyMoreThanItsShareOfTheCache) {
  for (int count = 0; count < 100; ++count) cache_.put(draw_key(), std::string(kibibyte, 'v'));
  std::vector<bool> results;
  for (const ValueDigest digest : std::array<ValueDigest, 2>{nullptr, get_value_size}) {
    spawn_task(reader_.create_snapshot({"", "z"}, digest),
               [&](const auto& snapshot) { results.push_back(snapshot != nullptr); });
  }
  simulation_.run_for(1s);
  EXPECT_THAT(results, testing::ElementsAre(false, true));
}

TEST_P(RangeReaderTest, SizesStepsByTimeBetweenThem) {
  constexpr int key_count = 1000;
  for (int index = 0; index < key_count; ++index) cache_.put(std::to_string(index), "value");
  RangeReader reader(runtime_.get_reactor(0), *engine_, cache_, 1024 * mebibyte);
  static int digest_count;
  const ValueDigest count_digest = [](std::string_view) -> uint64_t { return ++digest_count; };
  const auto count_keys_of_step = [&] {
    digest_count = 0;
    EXPECT_TRUE(simulation_.run_until([] { return digest_count > 0; }));
    return digest_count;
  };
  simulation_.run_for(1s);
  for (int count = 0; count < 2; ++count) {
    spawn_task(reader.create_snapshot({"", "z"}, count_digest), [](const auto&) {});
  }
  EXPECT_EQ(count_keys_of_step(), key_count);
  EXPECT_LT(count_keys_of_step(), key_count / 4);
  simulation_.run_for(1s);
  EXPECT_EQ(digest_count, key_count);
}

TEST_P(RangeReaderTest, DiscardsIndexOnlyAfterManyWritesWithoutScan) {
  const auto needs_sweep_after_writes = [this](int write_count) {
    for (int count = 0; count < write_count; ++count) write_random_value();
    const size_t previous_count = checked_count_;
    spawn_task(check_prefix_snapshot({"", "z"}, nullptr));
    const bool needs_sweep = checked_count_ == previous_count;
    simulation_.run_for(100ms);
    return needs_sweep;
  };
  EXPECT_TRUE(needs_sweep_after_writes(100));
  for (int count = 0; count < 100; ++count) EXPECT_FALSE(needs_sweep_after_writes(50));
  EXPECT_TRUE(needs_sweep_after_writes(1000));
  EXPECT_EQ(checked_count_, 102);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RangeReaderTest, testing::Range(0, 4));

TEST(DeletedRangesTest, ExcludesKeysWrittenDuringOrAfterScan) {
  DeletedRanges ranges;
  const auto scan = ranges.begin_scan({"a", "z"}, /*generation=*/1);
  ranges.record_write("f");
  ranges.finish_scan(scan, std::array{DeletedRange{{"b", "y"}, 10'000}});
  ranges.record_write("m");
  EXPECT_EQ(ranges.find_first_range({"a", "z"}, 1)->range, KeyRange("b", "f"));
  EXPECT_EQ(ranges.find_first_range({"f", "z"}, 1)->range, KeyRange(std::string("f\0", 2), "m"));
  EXPECT_EQ(ranges.find_first_range({"m", "z"}, 1)->range, KeyRange(std::string("m\0", 2), "y"));
  EXPECT_EQ(ranges.find_first_range({"a", "z"}, /*generation=*/2), nullptr);
}

}  // namespace
}  // namespace hivegraph::storage
