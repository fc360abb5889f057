#pragma once

#include <list>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "graph/changes/change_service.h"
#include "simulation/checkers/change_history.h"
#include "simulation/workloads/graph_model.h"
#include "simulation/workloads/key_value_workload.h"

namespace hivegraph::simulation {

// Follows the change stream with several consumers, changes its retention, and compares what each
// consumer has read with the histories of the edges and keys. No call has an effect before start().
class ChangeWorkload {
 public:
  ChangeWorkload(SimulatedCluster& cluster, GraphModel& graph, KeyValueWorkload& key_values)
      : cluster_(cluster), graph_(graph), key_values_(key_values) {}

  bool is_started() const { return is_started_; }
  // The cluster must be empty.
  Task<> start();
  Task<> run_operation();
  // Requires a healthy cluster whose writes have returned.
  Task<> check_stream();
  // Adds a cursor for each partition, because only such a narrow one can outlast a recovery.
  Task<> add_partition_consumers();
  // Call it once the histories have been cleared and every tracked edge and key is absent.
  Task<> restart_after_recovery(std::vector<kv::ShardDescriptor> recovered_shards,
                                Duration recovery_time);

 private:
  struct Record {
    graph::ChangeOperation operation{};
    uint64_t version = 0;
    uint64_t time_ms = 0;
    std::string value;

    bool operator==(const Record&) const = default;
  };

  struct Consumer {
    graph::ChangeCursor cursor;
    Duration request_time{};    // Of the request for the cursor.
    Duration start_time{};      // It must return the writes that start from then on.
    bool starts_empty = false;  // Every tracked edge and key was absent at its start.
    bool is_reading = false;
    bool is_expired = false;
    std::map<std::string, std::vector<Record>> records;  // By source key.

    bool covers_key(std::string_view source_key) const;
  };

  Task<> set_retention(uint64_t seconds, uint64_t max_bytes);
  Task<> change_retention();
  // Returns the error of the request, if any.
  Task<absl::Status> add_consumers(graph::CursorRequest request, std::list<Consumer>& consumers);
  Task<> add_initial_consumers();
  // Returns the number of records, or nullopt after an error.
  Task<std::optional<size_t>> read_page(Consumer& consumer, uint64_t limit);
  static void add_record(Consumer& consumer, const graph::ChangeRecord& record);
  Task<> read_to_end(Consumer& consumer);
  // By a stop, a recovery or a restore.
  bool is_interrupted_since(Duration time) const;

  Task<> check_register(std::string source_key, std::string name, const History& history,
                        SimulatedCluster::Request<Record> read_state);
  Task<> check_start_time();

  SimulatedCluster& cluster_;
  GraphModel& graph_;
  KeyValueWorkload& key_values_;
  bool is_started_ = false;
  bool drops_records_ = false;  // The retention is short.
  bool can_stop_ = false;       // A stop ends all cursors, so most seeds have none.
  bool is_changing_retention_ = false;
  uint64_t seconds_ = 0;
  uint64_t max_bytes_ = 0;
  // The end of the last start or recovery, or the maximum during a stop.
  Duration last_interruption_time_{};
  std::list<Consumer> consumers_;
  // The records from before the histories were cleared, with their source keys.
  std::set<std::pair<std::string, uint64_t>> erased_versions_;
};

}  // namespace hivegraph::simulation
