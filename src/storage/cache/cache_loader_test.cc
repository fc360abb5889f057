#include "storage/cache/cache_loader.h"

#include <gmock/gmock.h>

#include "simulated_runtime/simulation.h"

namespace hivegraph::storage {
namespace {

// Each value equals its key. The test finishes the lookups.
class ManualEngine final : public Engine {
 public:
  absl::Status get_values(std::span<const std::string_view> keys, ScanVisitor visit) override {
    for (const std::string_view key : keys) {
      ++blocking_read_count;
      if (!visit(key, key)) break;
    }
    return absl::OkStatus();
  }
  void start_lookup(std::string_view key, Reactor& /*reactor*/,
                    Callback<std::optional<std::string_view>> on_done) override {
    lookups.emplace_back(key, std::move(on_done));
  }
  bool may_contain(std::string_view /*key*/) const override { return true; }
  std::shared_ptr<const EngineSnapshot> create_snapshot() override { return nullptr; }
  std::unique_ptr<BatchWriter> create_batch() override { return nullptr; }

  std::vector<std::pair<std::string_view, Callback<std::optional<std::string_view>>>> lookups;
  size_t blocking_read_count = 0;
};

TEST(CacheLoaderTest, BoundsLookupsAndGivesExecutorOnlyTheRefusedKeys) {
  simulation::Simulation simulation(1);
  simulation::SimulatedRuntime runtime(simulation.add_machine("node"));
  ManualEngine engine;
  std::map<std::string, uint64_t> pending_batch_ids;
  const auto check_rows = [&](const LoadBatch& batch) {
    for (ByteReader rows(batch.rows.view()); !rows.empty();) {
      const std::string key(rows.read_string());
      EXPECT_EQ(rows.read_string(), key);
      EXPECT_EQ(pending_batch_ids.at(key), batch.id);
      pending_batch_ids.erase(key);
    }
  };
  CacheLoader loader(runtime, runtime.get_reactor(0), engine,
                     runtime.create_executor("load", 2, Runtime::JobPriority::Foreground), mebibyte,
                     check_rows);
  for (int index = 0; index < 1000; ++index) {
    pending_batch_ids[std::to_string(index)] = loader.add_key(std::to_string(index));
  }
  loader.submit_open_batch();
  while (!engine.lookups.empty()) {
    ASSERT_LT(engine.lookups.size(), 100);
    auto [key, on_done] = std::move(engine.lookups.back());
    engine.lookups.pop_back();
    on_done(key.ends_with('0') ? std::nullopt : std::optional(key));
    simulation.run_for(1ms);
  }
  EXPECT_TRUE(simulation.run_until([&] { return pending_batch_ids.empty(); }));
  EXPECT_EQ(engine.blocking_read_count, 100);
}

}  // namespace
}  // namespace hivegraph::storage
