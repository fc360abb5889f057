#include "storage/cache.h"

#include <gmock/gmock.h>

#include "simulated_runtime/simulation.h"

namespace hivegraph::storage {
namespace {

using Rows = std::map<std::string, std::string>;

std::string make_key(size_t index) { return fmt::format("key{:06}", index); }

class CacheTest : public testing::Test {
 protected:
  explicit CacheTest(uint64_t seed = 1) : simulation_(seed) {}

  void create_cache(size_t capacity_bytes) {
    cache_.emplace(runtime_, runtime_.get_reactor(0), *engine_,
                   runtime_.create_executor("load", 4, Runtime::JobPriority::Foreground),
                   capacity_bytes, [this] { ++load_batch_count_; });
  }

  void store_rows(size_t row_count, const std::string& value) {
    const auto batch = engine_->create_batch();
    for (size_t index = 0; index < row_count; ++index) {
      ASSERT_TRUE(batch->put(make_key(index), value).ok());
    }
    ASSERT_TRUE(batch->commit().ok());
  }

  Rows scan_engine() {
    Rows rows;
    const auto add_row = [&](auto key, auto value) { return rows.emplace(key, value).second; };
    EXPECT_TRUE(engine_->create_snapshot()->scan({"", "z"}, add_row).ok());
    return rows;
  }

  void wait_for_load_batch() {
    const size_t previous_count = load_batch_count_;
    HIVEGRAPH_CHECK(simulation_.run_until([&] { return load_batch_count_ > previous_count; }),
                    "no load completed");
  }

  std::string load_value(const std::string& key, CacheGeneration min_generation = 0) {
    while (!cache_->find(key, min_generation)) wait_for_load_batch();
    return std::string(*cache_->find(key, min_generation));
  }

  void commit_checkpoint(const DirtySet& dirty_set) {
    const auto batch = engine_->create_batch();
    ASSERT_TRUE(dirty_set.write_to(*batch).ok());
    ASSERT_TRUE(batch->commit().ok());
    cache_->finish_checkpoint();
  }

  // Returns when the load has read the engine, one second before the cache receives the value.
  void start_slow_load(const std::string& key) {
    machine_.disk.set_latency({2s, 2s});
    EXPECT_FALSE(cache_->find(key, 0));
    simulation_.run_for(1001ms);
  }

  void apply_change(std::string_view key, const Splice& splice) {
    ChangeListWriter changes;
    changes.add_change(key, splice);
    cache_->apply_changes(changes.view(), 0);
  }

  const CacheStatistics& get_statistics() { return cache_->get_statistics(); }

  simulation::Simulation simulation_;
  simulation::Machine& machine_ = simulation_.add_machine("node");
  simulation::SimulatedRuntime runtime_{machine_};
  std::unique_ptr<Engine> engine_ = *open_memory_engine(machine_.disk, "engine");
  std::optional<Cache> cache_;
  size_t load_batch_count_ = 0;
};

TEST_F(CacheTest, LoadsValuesAndAbsencesOnce) {
  store_rows(1, "value");
  create_cache(mebibyte);
  EXPECT_FALSE(cache_->find(make_key(0), 0));
  for (int round = 0; round < 2; ++round) {
    EXPECT_EQ(load_value(make_key(0)), "value");
    EXPECT_EQ(load_value("absent"), "");
  }
  EXPECT_EQ(get_statistics().load_count, 2);
  EXPECT_EQ(get_statistics().pending_load_count, 0);
}

TEST_F(CacheTest, PreloadsOnlyValuesThatCannotBeOutdated) {
  create_cache(mebibyte);
  const CacheVersion version = cache_->get_version();
  cache_->put("written", "new");
  EXPECT_TRUE(cache_->preload("written", "old", version));
  EXPECT_EQ(cache_->find("written", 0), "new");
  EXPECT_TRUE(cache_->preload("replaced", "old", version));
  EXPECT_EQ(cache_->find("replaced", 0), "old");

  const CacheGeneration generation = cache_->advance_generation();
  EXPECT_TRUE(cache_->preload("replaced", "new", cache_->get_version()));
  EXPECT_TRUE(cache_->preload("deleted", "old", version));
  EXPECT_EQ(cache_->find("replaced", generation), "new");
  EXPECT_EQ(load_value("deleted", generation), "");

  commit_checkpoint(cache_->begin_checkpoint());
  EXPECT_FALSE(cache_->preload("late", "old", version));
}

TEST_F(CacheTest, NeedsNoLoadForKeyThatEngineExcludes) {
  create_cache(mebibyte);
  const std::string key = make_key(1);
  ASSERT_FALSE(engine_->may_contain(key));
  EXPECT_EQ(cache_->find(key, 0), "");
  EXPECT_EQ(get_statistics().load_count, 0);
  store_rows(2, "value");
  EXPECT_EQ(load_value(key, cache_->advance_generation()), "value");
}

TEST_F(CacheTest, KeepsDirtyValuesWhileTableGrowsAndShrinks) {
  constexpr size_t key_count = 100'000;
  constexpr size_t dirty_key_interval = 20;
  create_cache(mebibyte);
  for (size_t index = 0; index < key_count; ++index) cache_->put(make_key(index), "old");
  for (size_t index = 0; index < key_count; ++index) {
    ASSERT_EQ(cache_->find(make_key(index), 0), "old");
  }
  commit_checkpoint(cache_->begin_checkpoint());
  for (size_t index = 0; index < key_count; index += dirty_key_interval) {
    cache_->put(make_key(index), "new");
  }
  simulation_.run_for(1s);
  EXPECT_LE(get_statistics().used_bytes, mebibyte);
  for (size_t index = 0; index < key_count; index += dirty_key_interval) {
    ASSERT_EQ(cache_->find(make_key(index), 0), "new");
  }
}

TEST_F(CacheTest, ReloadsValueWhoseLoadBeganInOlderGeneration) {
  store_rows(1, "old");
  create_cache(mebibyte);
  start_slow_load(make_key(0));
  store_rows(1, "new");
  EXPECT_EQ(load_value(make_key(0), cache_->advance_generation()), "new");
}

TEST_F(CacheTest, IgnoresSupersededLoadAfterEviction) {
  store_rows(1, "old");
  create_cache(0);
  start_slow_load(make_key(0));
  cache_->put(make_key(0), "new");
  commit_checkpoint(cache_->begin_checkpoint());
  machine_.disk.set_latency({1ms, 1ms});
  for (size_t index = 1; index < 20; ++index) load_value(make_key(index));
  machine_.disk.set_latency({5s, 5s});
  ASSERT_FALSE(cache_->find(make_key(0), 0));
  EXPECT_EQ(load_value(make_key(0)), "new");
}

TEST_F(CacheTest, CompletesDependentLoadsWithZeroCapacity) {
  constexpr size_t key_count = 50;
  store_rows(key_count, "value");
  create_cache(0);
  machine_.disk.set_latency({1ms, 500ms});
  for (size_t index = 0; index < key_count && get_statistics().load_count <= key_count;) {
    if (cache_->find(make_key(index++), 0)) continue;
    wait_for_load_batch();
    index = 0;
  }
  EXPECT_EQ(get_statistics().load_count, key_count);
  simulation_.run_for(100ms);
  EXPECT_LT(get_statistics().used_bytes, kibibyte);
}

TEST_F(CacheTest, KeepsReusedValuesDuringScan) {
  constexpr size_t hot_key_count = 1000;
  constexpr size_t key_count = 30'000;
  store_rows(key_count, std::string(400, 'v'));
  create_cache(mebibyte);
  const auto read_keys = [&](size_t start, size_t end) {
    for (size_t index = start; index < end; ++index) load_value(make_key(index));
  };
  // An access soon after a load is no reuse, so other loads separate the two.
  read_keys(0, 2 * hot_key_count);
  read_keys(0, hot_key_count);
  read_keys(2 * hot_key_count, key_count);
  simulation_.run_for(1ms);
  EXPECT_LE(get_statistics().used_bytes, mebibyte);
  read_keys(0, hot_key_count);
  EXPECT_EQ(get_statistics().load_count, key_count);
}

TEST_F(CacheTest, BoundsPendingLoadsAndCompletesLargeOnes) {
  store_rows(300, std::string(100 * kibibyte, 'v'));
  create_cache(mebibyte);
  for (size_t index = 0; index < 300; ++index) cache_->find(make_key(index), 0);
  EXPECT_EQ(get_statistics().pending_load_count, 256);
  size_t max_used_bytes = 0;
  EXPECT_TRUE(simulation_.run_until([&] {
    max_used_bytes = std::max(max_used_bytes, get_statistics().used_bytes);
    return get_statistics().pending_load_count == 0;
  }));
  EXPECT_LT(max_used_bytes, 6 * mebibyte);
}

TEST_F(CacheTest, CountsNetGrowthOfKeysAndValues) {
  create_cache(mebibyte);
  cache_->put("key", "value");
  EXPECT_EQ(get_statistics().net_written_bytes, 8);
  cache_->put("key", cache_->find("key", 0)->substr(1));
  EXPECT_EQ(cache_->find("key", 0), "alue");
  EXPECT_EQ(get_statistics().net_written_bytes, 7);
  cache_->splice("key", {0, 4, ""});
  EXPECT_EQ(get_statistics().net_written_bytes, 0);
}

TEST_F(CacheTest, CompactsMemoryWhileValuesGrowDuringCheckpoints) {
  constexpr size_t key_count = 3000;
  constexpr size_t capacity_bytes = 2 * EntryHeap::min_slab_capacity_bytes;
  create_cache(capacity_bytes);
  Rows model;
  for (size_t value_size = 400; value_size < 8000; value_size += value_size / 8) {
    const DirtySet& dirty_set = cache_->begin_checkpoint();
    const Rows checkpoint_model = model;
    while (get_statistics().dirty_bytes < mebibyte) {
      const std::string key = make_key(simulation_.draw_below(key_count));
      ASSERT_EQ(load_value(key), model[key]);
      cache_->put(key, model[key] = key + std::string(value_size, 'v'));
      simulation_.run_for(100us);
      ASSERT_LT(get_statistics().used_bytes, capacity_bytes * 5 / 4) << "value_size " << value_size;
    }
    commit_checkpoint(dirty_set);
    ASSERT_TRUE(scan_engine() == checkpoint_model) << "value_size " << value_size;
  }
  for (const auto& [key, value] : model) cache_->put(key, "small");
  commit_checkpoint(cache_->begin_checkpoint());
  simulation_.run_for(1s);
  EXPECT_LT(get_statistics().used_bytes, mebibyte);
}

TEST_F(CacheTest, RecoversFromPartialCheckpoints) {
  constexpr size_t key_count = 500;
  store_rows(key_count, std::string(300, 'v'));
  create_cache(mebibyte);
  ChangeFile file(machine_.disk, "changes");
  Rows model = scan_engine();
  for (size_t round = 0; round < 2 * dirty_partition_count + 5; ++round) {
    for (int count = 0; count < 200; ++count) {
      const std::string key = make_key(simulation_.draw_below(key_count));
      const size_t offset = simulation_.draw_below(load_value(key).size() + 1);
      const size_t erased_size_bytes = simulation_.draw_below(model[key].size() - offset + 1) / 8;
      model[key] = cache_->splice(key, count % 50 == 0 ? Splice(0, model[key].size(), "")
                                                       : Splice(offset, erased_size_bytes, key));
    }
    const DirtySet& dirty_set = cache_->begin_checkpoint({mebibyte, mebibyte});
    ASSERT_TRUE(dirty_set.is_partial());
    ASSERT_TRUE(dirty_set.append_changes(file).ok());
    commit_checkpoint(dirty_set);
    file.release_space();
  }
  std::erase_if(model, [](const auto& row) { return row.second.empty(); });
  EXPECT_NE(scan_engine(), model);

  const auto batch = engine_->create_batch();
  ASSERT_TRUE(file.write_to(*batch).ok() && batch->commit().ok());
  EXPECT_EQ(scan_engine(), model);
  ASSERT_TRUE(machine_.disk.remove_path("changes").ok());
  EXPECT_EQ(file.write_to(*engine_->create_batch()), absl::OkStatus());
  ASSERT_TRUE(machine_.disk.remove_path("changes" + std::string(change_file_copy_suffix)).ok());
  EXPECT_TRUE(absl::IsDataLoss(file.write_to(*engine_->create_batch())));
}

TEST_F(CacheTest, PostponesWriteBackOnlyWhileChangesRepeatInLargeValues) {
  constexpr size_t round_count = 6 * dirty_partition_count;
  constexpr size_t key_count = 400;
  store_rows(key_count * round_count, std::string(2000, 'v'));
  create_cache(256 * mebibyte);
  ChangeFile file(machine_.disk, "changes");
  Rows model = scan_engine();
  const auto count_write_backs = [&](size_t key_step) {
    size_t write_back_count = 0;
    for (size_t round = 0; round < round_count; ++round) {
      for (size_t index = 0; index < key_count; ++index) {
        const std::string key = make_key((round * key_step) + index);
        load_value(key);
        model[key] = cache_->splice(key, Splice(round, 0, "w"));
      }
      const DirtySet& dirty_set = cache_->begin_checkpoint({64 * mebibyte, 64 * mebibyte});
      write_back_count += dirty_set.count_written_partitions();
      EXPECT_TRUE(dirty_set.append_changes(file).ok());
      commit_checkpoint(dirty_set);
      file.release_space();
    }
    return write_back_count;
  };
  EXPECT_GE(count_write_backs(/*key_step=*/key_count), round_count - 2);
  EXPECT_LT(count_write_backs(/*key_step=*/0), round_count * 2 / 3);

  const auto batch = engine_->create_batch();
  ASSERT_TRUE(file.write_to(*batch).ok() && batch->commit().ok());
  EXPECT_TRUE(scan_engine() == model);
}

TEST_F(CacheTest, WritesBackPartitionsUntilLimitsHold) {
  create_cache(4 * mebibyte);
  for (size_t index = 0; index < 2000; ++index) cache_->put(make_key(index), std::string(100, 'v'));
  constexpr size_t limit_bytes = 100 * kibibyte;
  ChangeFile file(machine_.disk, "changes");
  const DirtySet& dirty_set = cache_->begin_checkpoint({limit_bytes, 4 * mebibyte});
  ASSERT_TRUE(dirty_set.append_changes(file).ok());
  commit_checkpoint(dirty_set);
  size_t size_bytes = 0;
  for (const ChangeExtent& extent : file.get_extents()) size_bytes += extent.size_bytes;
  EXPECT_LE(size_bytes, limit_bytes);
  EXPECT_GT(size_bytes, limit_bytes / 2);

  EXPECT_GT(get_statistics().dirty_bytes, limit_bytes);
  commit_checkpoint(cache_->begin_checkpoint({mebibyte, limit_bytes}));
  EXPECT_LE(get_statistics().dirty_bytes, limit_bytes);
}

TEST_F(CacheTest, PatchesUncachedValueWithoutLoad) {
  store_rows(1, "value");
  create_cache(mebibyte);
  apply_change(make_key(0), {0, 1, "V"});
  EXPECT_TRUE(cache_->preload(make_key(0), "value", cache_->get_version()));
  apply_change(make_key(0), {5, 0, "s"});
  commit_checkpoint(cache_->begin_checkpoint());
  EXPECT_EQ(scan_engine(), (Rows{{make_key(0), "Values"}}));
  EXPECT_EQ(get_statistics().load_count, 0);
}

TEST_F(CacheTest, PatchesLargeValuesUnlessTheyChangeOften) {
  constexpr size_t row_count = 1000;
  const std::string value(3000, 'v');
  store_rows(row_count, value);
  create_cache(16 * mebibyte);
  cache_->set_stored_size(1024 * mebibyte);
  for (size_t index = 0; index < row_count; ++index) {
    load_value(make_key(index));
    ASSERT_EQ(cache_->splice(make_key(index), Splice(0, 0, "p")), 'p' + value);
  }
  EXPECT_LT(get_statistics().dirty_bytes, row_count * value.size() / 6);
  const CacheGeneration generation = cache_->advance_generation();
  for (size_t index = 0; index < row_count; ++index) {
    ASSERT_EQ(load_value(make_key(index), generation), 'p' + value);
  }
  for (int count = 0; count < 2000; ++count) cache_->splice(make_key(0), Splice(0, 1, "p"));
  EXPECT_TRUE(cache_->read_unsaved_change(make_key(0)).value);
  commit_checkpoint(cache_->begin_checkpoint());
  EXPECT_THAT(scan_engine(), testing::Each(testing::Pair(testing::_, 'p' + value)));
}

TEST_F(CacheTest, AppliesPatchOnceWhenLoadOverlapsItsCommit) {
  // A load reads the engine after 1 s and completes after 2 s.
  const std::vector<std::pair<Duration, Duration>> commit_and_finish_times = {
      {100ms, 200ms},   {100ms, 1500ms},  {100ms, 2500ms},
      {1500ms, 1600ms}, {1500ms, 2500ms}, {2500ms, 2600ms}};
  store_rows(commit_and_finish_times.size(), "a");
  create_cache(mebibyte);
  machine_.disk.set_latency({2s, 2s});
  for (size_t index = 0; const auto& [commit_time, finish_time] : commit_and_finish_times) {
    const std::string key = make_key(index++);
    apply_change(key, {0, 0, "b"});
    const DirtySet& dirty_set = cache_->begin_checkpoint();
    apply_change(key, {0, 0, "c"});
    EXPECT_FALSE(cache_->find(key, 0));
    simulation_.run_for(commit_time);
    const auto batch = engine_->create_batch();
    ASSERT_TRUE(dirty_set.write_to(*batch).ok() && batch->commit().ok());
    simulation_.run_for(finish_time - commit_time);
    EXPECT_EQ(cache_->find(key, 0).value_or("cba"), "cba");
    cache_->finish_checkpoint();
    EXPECT_EQ(load_value(key), "cba") << key;
  }
}

class UnreadableEngine final : public Engine {
 public:
  absl::Status get_values(std::span<const std::string_view> /*keys*/,
                          ScanVisitor /*visit*/) override {
    return absl::UnavailableError("input/output error");
  }
  bool may_contain(std::string_view /*key*/) const override { return true; }
  std::shared_ptr<const EngineSnapshot> create_snapshot() override { return nullptr; }
  std::unique_ptr<BatchWriter> create_batch() override { return nullptr; }
};

TEST_F(CacheTest, StopsNodeWhenLoadFails) {
  engine_ = std::make_unique<UnreadableEngine>();
  create_cache(mebibyte);
  EXPECT_FALSE(cache_->find("key", 0));
  simulation_.run_for(1s);
  EXPECT_TRUE(absl::IsUnavailable(runtime_.get_stop_reason().value()));
}

TEST_F(CacheTest, ReportsDamagedKeyAndLoadsTheRestOfItsBatch) {
  store_rows(3, "value");
  create_cache(mebibyte);
  int damage_count = 0;
  cache_->set_damage_listener([&] { ++damage_count; });
  machine_.disk.corrupt_rows("engine", {make_key(1), make_key(2)});
  for (size_t index = 0; index < 3; ++index) EXPECT_FALSE(cache_->find(make_key(index), 0));
  simulation_.run_for(1s);
  EXPECT_EQ(damage_count, 1);
  EXPECT_FALSE(runtime_.get_stop_reason());
  EXPECT_EQ(get_statistics().pending_load_count, 0);
  EXPECT_EQ(cache_->find(make_key(0), 0), "value");
  EXPECT_FALSE(cache_->find(make_key(1), 0));
  EXPECT_EQ(cache_->find(make_key(2), 0), "value");
}

class CacheModelTest : public testing::WithParamInterface<int>, public CacheTest {
 protected:
  CacheModelTest() : CacheTest(GetParam()) {}

  // Keys share long prefixes and differ in trailing zero bytes, which exercises the sort.
  std::string draw_key() {
    return std::string(simulation_.draw_below(3) * 7, 'p') + make_key(simulation_.draw_below(60)) +
           std::string(simulation_.draw_below(3), '\0');
  }

  void write_random_value(const std::string& key) {
    const size_t size_bytes = simulation_.draw_boolean(0.2) ? 0 : simulation_.draw_below(200);
    const auto byte = static_cast<char>(simulation_.generate_random());
    std::string& expected = model_[key];
    if (simulation_.draw_boolean(0.6)) {
      ASSERT_EQ(load_value(key), expected);
      const size_t offset = simulation_.draw_below(expected.size() + 1);
      const size_t erased_size_bytes = simulation_.draw_below(expected.size() - offset + 1);
      const std::string inserted(size_bytes / 2, byte);
      expected.replace(offset, erased_size_bytes, inserted);
      ASSERT_EQ(cache_->splice(key, Splice(offset, erased_size_bytes, inserted)), expected);
    } else if (!expected.empty() && simulation_.draw_boolean(0.7)) {
      const size_t offset = simulation_.draw_below(expected.size());
      apply_change(key, Splice(offset, 1, std::string(2, byte)));
      expected.replace(offset, 1, 2, byte);
    } else {
      cache_->put(key, expected.assign(size_bytes, byte));
    }
  }

  void advance_checkpoint() {
    if (dirty_set_ == nullptr) {
      dirty_set_ = &cache_->begin_checkpoint();
      std::erase_if(model_, [](const auto& row) { return row.second.empty(); });
      checkpoint_model_ = model_;
      return;
    }
    commit_checkpoint(*std::exchange(dirty_set_, nullptr));
    ASSERT_EQ(scan_engine(), checkpoint_model_);
  }

  Rows model_;
  Rows checkpoint_model_;
  DirtySet* dirty_set_ = nullptr;
};

TEST_P(CacheModelTest, MatchesMap) {
  const size_t capacity_bytes = size_t{256} << simulation_.draw_below(10);
  create_cache(capacity_bytes);
  machine_.disk.set_latency({10us, 1ms * (1 << simulation_.draw_below(8))});
  for (int step = 0; step < 5000 && !HasFailure(); ++step) {
    const std::string key = draw_key();
    cache_->prefetch(std::vector<std::string_view>(simulation_.draw_below(40), key));
    if (const auto value = cache_->find(key, 0)) ASSERT_EQ(*value, model_[key]);
    write_random_value(simulation_.draw_boolean(0.3) ? key : draw_key());
    if (simulation_.draw_boolean(0.03)) advance_checkpoint();
    simulation_.run_for(simulation_.draw_delay({0us, 100us}));
  }
  for (int step = 0; step < 2 || dirty_set_ != nullptr; ++step) advance_checkpoint();
  simulation_.run_for(10s);

  EXPECT_EQ(get_statistics().dirty_bytes + get_statistics().checkpoint_bytes, 0);
  EXPECT_LE(get_statistics().used_bytes, capacity_bytes + (2 * kibibyte));
}

INSTANTIATE_TEST_SUITE_P(Seeds, CacheModelTest, testing::Range(0, 12));

}  // namespace
}  // namespace hivegraph::storage
