#pragma once

#include <map>
#include <ostream>
#include <set>
#include <string>

#include "graph/types.h"
#include "kv/state_machine.h"
#include "simulated_runtime/simulation.h"

namespace hivegraph::graph {

inline std::ostream& operator<<(std::ostream& output, Link link) {
  return output << fmt::format("{}@{}", link.neighbor, link.time_ms);
}

// The rows of all shards, in memory. After evict_keys(), the first read of each row and of each
// prefix misses, and loads it a little later.
class TestStorage {
 public:
  using Rows = std::map<std::string, std::string, std::less<>>;

  explicit TestStorage(uint64_t seed = 1, size_t reactor_count = 1)
      : simulation(seed), runtime(simulation.add_machine("node"), reactor_count) {}
  ~TestStorage() { runtime.crash(); }

  void apply_batch(const storage::MutationBatch& batch) {
    batch.visit_mutations([this](const storage::Mutation& mutation) {
      Rows& rows = mutation.family == storage::RowFamily::Packed ? packed_rows : general_rows;
      cached_keys_.emplace(mutation.key);
      if (mutation.is_deletion) {
        rows.erase(std::string(mutation.key));
      } else {
        rows[std::string(mutation.key)] = mutation.value;
      }
    });
  }

  void evict_keys() {
    has_evicted_ = true;
    cached_keys_.clear();
  }

  // Returns whether `key` is cached, and otherwise starts its load.
  bool load_key(std::string_view key) {
    if (!has_evicted_ || cached_keys_.contains(key)) return true;
    if (!loading_keys_.emplace(key).second) return false;
    ++load_count;
    simulation.schedule_after(simulation.draw_delay({100us, 2ms}), [this, key = std::string(key)] {
      cached_keys_.insert(loading_keys_.extract(key));
    });
    return false;
  }

  void wait_until(absl::FunctionRef<bool()> is_done) {
    bool has_succeeded = false;
    const auto check_once = [&] { return has_succeeded = has_succeeded || is_done(); };
    HIVEGRAPH_CHECK(check_once() || simulation.run_until(check_once), "wait_until() timed out");
  }

  size_t count_rows() const { return packed_rows.size() + general_rows.size(); }

  simulation::Simulation simulation;
  simulation::SimulatedRuntime runtime;
  Rows packed_rows;
  Rows general_rows;
  uint64_t load_count = 0;

 private:
  bool has_evicted_ = false;
  std::set<std::string, std::less<>> cached_keys_;
  std::set<std::string, std::less<>> loading_keys_;
};

// Reads the rows of `range`. The references must outlive it.
class TestRowReader final : public storage::RowReader {
 public:
  TestRowReader(TestStorage& storage, const KeyRange& range) : storage_(storage), range_(range) {}

  std::optional<std::string_view> find_row(std::string_view key) override {
    if (!storage_.load_key(key)) return std::nullopt;
    const auto row = storage_.general_rows.find(key);
    return row == storage_.general_rows.end() ? std::string_view() : row->second;
  }

  std::optional<size_t> read_rows(const storage::PackedRange& range, storage::KeyOrder order,
                                  size_t limit, ByteBuffer& output) override {
    const auto rows = select_rows(range, order, limit);
    bool is_cached = storage_.load_key(range.prefix);
    for (const Row* row : rows) is_cached &= storage_.load_key(row->first);
    if (!is_cached) return std::nullopt;
    for (const Row* row : rows) {
      output.append(std::string_view(row->first).substr(range.prefix.size()));
      output.append(row->second);
    }
    return rows.size();
  }

  std::optional<uint64_t> count_rows(const storage::PackedRange& range) override {
    return storage_.load_key(range.prefix) ? estimate_row_count(range) : std::nullopt;
  }

  std::optional<uint64_t> estimate_row_count(const storage::PackedRange& range) override {
    return select_rows(range).size();
  }

  std::optional<std::vector<storage::RowSample>> sample_rows(const storage::PackedRange& range,
                                                             size_t max_count) override {
    const auto rows = select_rows(range);
    const size_t distance = (rows.size() / (max_count + 1)) + 1;
    std::vector<storage::RowSample> samples;
    for (size_t index = distance; index < rows.size(); index += distance) {
      samples.push_back({rows[index]->first.substr(range.prefix.size()), index});
    }
    return samples;
  }

 private:
  using Row = TestStorage::Rows::value_type;

  std::vector<const Row*> select_rows(const storage::PackedRange& range,
                                      storage::KeyOrder order = storage::KeyOrder::Ascending,
                                      size_t limit = SIZE_MAX) const {
    const std::string prefix(range.prefix);
    const std::string start = std::max(range_.start, prefix + std::string(range.first_suffix));
    const std::string end = std::min(range_.end, prefix + std::string(range.last_suffix) + '\0');
    auto first = storage_.packed_rows.lower_bound(start);
    auto last = storage_.packed_rows.lower_bound(std::max(start, end));
    std::vector<const Row*> rows;
    while (first != last && rows.size() < limit) {
      rows.push_back(order == storage::KeyOrder::Ascending ? &*first++ : &*--last);
    }
    return rows;
  }

  TestStorage& storage_;
  const KeyRange& range_;
};

}  // namespace hivegraph::graph
