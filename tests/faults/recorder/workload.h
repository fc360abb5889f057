// Draws the requests of all connections.
#pragma once

#include <map>
#include <mutex>
#include <random>

#include "faults/data_set.h"
#include "faults/recorder/recording_client.h"

namespace hivegraph::faults {

enum class Role : uint8_t {
  Mixed,    // Skewed reads and writes of shared registers, bulk writes, and pages of shared scans.
  Reader,   // Reads with a short timeout, so that a paused or isolated node keeps getting new ones.
  Ordered,  // Pipelines on private registers, which must take effect in request order.
};

// The hubs alternately grow and shrink, so that they split and merge. Thread-safe.
class Workload {
 public:
  explicit Workload(uint64_t seed);

  Batch create_batch(Role role, uint8_t node_index);
  // Must be called with the outcomes of each created batch.
  void finish_batch(const Batch& batch);

  uint32_t allocate_scan_id();

 private:
  // Any connection may read a scan's next page, so that cursors move between nodes.
  struct Scan {
    uint32_t list_index = 0;
    Duration page_interval{};
    uint32_t id = 0;
    ScanPosition position;
    Duration next_page_time{};  // The maximum while a page is in progress.
  };

  uint64_t draw_below(uint64_t bound) { return random_() % bound; }
  uint32_t draw_uniform(std::span<const uint32_t> values);
  uint32_t draw_skewed(std::span<const uint32_t> values);

  Batch create_bulk_batch();
  Record create_request(Role role, uint8_t node_index);
  Record create_read(uint32_t register_index);
  Record create_write(uint32_t register_index);
  // `guards` are the registers that a guard can name.
  void add_condition(Record& record, std::span<const uint32_t> guards);
  Record create_hub_tail_write(const List& hub);
  void add_scan_page(Batch& batch);

  const DataSet& data_ = get_data_set();
  std::mutex mutex_;
  std::mt19937_64 random_;
  Duration start_time_ = get_monotonic_time();
  Duration now_{};
  uint32_t last_scan_id_ = 0;
  std::vector<Scan> scans_;
  // By register index.
  std::vector<uint8_t> unsettled_write_counts_;
  std::vector<uint64_t> last_values_;
  // The registers of writes with an unknown outcome.
  std::multimap<Duration, uint32_t> registers_by_settlement_time_;
};

}  // namespace hivegraph::faults
