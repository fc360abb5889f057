#pragma once

#include <map>
#include <ostream>
#include <string>

#include "graph/types.h"
#include "kv/state_machine.h"
#include "simulated_runtime/simulation.h"

namespace hivegraph::graph {

inline std::ostream& operator<<(std::ostream& output, Link link) {
  return output << fmt::format("{}@{}", link.neighbor, link.time_ms);
}

// A cache over a simulated engine.
class TestStorage {
 public:
  explicit TestStorage(uint64_t seed = 1, size_t reactor_count = 1)
      : simulation(seed), runtime(simulation.add_machine("node"), reactor_count) {}
  ~TestStorage() { runtime.crash(); }

  // Makes the next access of every key a cache miss.
  void evict_keys() {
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

  std::map<std::string, std::string> read_rows(const KeyRange& range) {
    evict_keys();
    std::map<std::string, std::string> rows;
    const auto add_row = [&](auto key, auto value) { return rows.emplace(key, value).second; };
    HIVEGRAPH_CHECK(engine->create_snapshot()->scan(range, add_row).ok(), "scan failed");
    return rows;
  }

  size_t count_rows() { return read_rows(kv::get_key_space_range(key_space_prefix)).size(); }

  simulation::Simulation simulation;
  simulation::SimulatedRuntime runtime;
  std::unique_ptr<storage::Engine> engine =
      simulation::open_memory_engine(runtime.get_file_system(), "/engine").value();
  storage::Cache cache{
      runtime,       runtime.get_reactor(0),
      *engine,       runtime.create_executor("load", 1, Runtime::JobPriority::Foreground),
      64 * mebibyte, [] {}};
  kv::ShardData data{cache};
};

}  // namespace hivegraph::graph
