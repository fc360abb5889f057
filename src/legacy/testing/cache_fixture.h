#pragma once

#include "graph/testing/test_storage.h"
#include "kv/shard_data.h"

namespace hivegraph::graph::legacy {

// A cache over a simulated engine.
class CacheFixture {
 public:
  CacheFixture() : runtime(simulation.add_machine("node"), /*reactor_count=*/1) {}
  ~CacheFixture() { runtime.crash(); }

  // Makes the next access of every key a cache miss.
  void evict_keys() {
    wait_until([&] { return cache.get_statistics().pending_load_count == 0; });
    const auto batch = engine->create_batch();
    HIVEGRAPH_CHECK(cache.begin_checkpoint().write_to(*batch).ok() && batch->commit().ok(),
                    "checkpoint failed");
    cache.finish_checkpoint();
    data.set_generation(cache.advance_generation());
  }

  void wait_until(absl::FunctionRef<bool()> is_done) {
    bool has_succeeded = false;
    const auto check_once = [&] { return has_succeeded = has_succeeded || is_done(); };
    HIVEGRAPH_CHECK(check_once() || simulation.run_until(check_once), "wait_until() timed out");
  }

  std::map<std::string, std::string> read_values() {
    evict_keys();
    std::map<std::string, std::string> values;
    const auto add_value = [&](auto key, auto value) { return values.emplace(key, value).second; };
    HIVEGRAPH_CHECK(
        engine->create_snapshot()->scan(kv::get_key_space_range(key_space_prefix), add_value).ok(),
        "scan failed");
    return values;
  }

  simulation::Simulation simulation{1};
  simulation::SimulatedRuntime runtime;
  std::unique_ptr<storage::Engine> engine =
      simulation::open_memory_engine(runtime.get_file_system(), "/engine").value();
  storage::Cache cache{
      runtime,       runtime.get_reactor(0),
      *engine,       runtime.create_executor("load", 1, Runtime::JobPriority::Foreground),
      64 * mebibyte, [] {}};
  kv::ShardData data{cache};
};

}  // namespace hivegraph::graph::legacy
