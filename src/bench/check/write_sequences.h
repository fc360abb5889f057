// The counters from which writes are computed, which persist in the store between runs.
#pragma once

#include <atomic>
#include <optional>
#include <string>
#include <vector>

#include "bench/driver/store.h"
#include "bench/model/graph_model.h"

namespace hivegraph::bench {

// One of several processes that drive a store together.
struct ClientIdentity {
  uint64_t index = 0;
  uint64_t count = 1;
  uint64_t run_id = 0;  // The same in all of them, and different in every other invocation.
  WallTime start_time;  // The others wait until then for the first record of client 0.
  // Processes with different workloads can run at the same time, so each has its own record.
  size_t workload_index = 0;
  size_t workload_count = 1;
};

// No sequence yields a value twice, in any client or run against the same store, even after a
// driver was killed. Client i takes the values that equal i modulo the client count.
class WriteSequences {
 public:
  static constexpr size_t removal_sequence = 0;
  static constexpr size_t new_account_sequence = 1;
  static constexpr size_t first_add_sequence = 2;
  static constexpr size_t add_sequence_count = 2048;

  // Continues after every value that an earlier run used or reserved. Client 0 selects the initial
  // values, and the others wait for its first reserve_values().
  WriteSequences(Store& store, const GraphOptions& graph, ClientIdentity client);

  const ClientIdentity& get_client() const { return client_; }

  // Stores the counters with room for a run of `operation_count` operations by all clients
  // together. Call it before a run, and with zero after it to return the unused values.
  void reserve_values(double operation_count);

  // Thread-safe.
  uint64_t take_value(size_t sequence) { return next_[sequence].fetch_add(client_.count); }
  // This process's first value.
  uint64_t get_first_value(size_t sequence) const { return initial_[sequence] + client_.index; }
  uint64_t get_reserved_end(size_t sequence) const { return reserved_[sequence]; }
  // No client has taken this value or a greater one.
  uint64_t get_used_end(size_t sequence) const {
    return client_.count == 1 ? next_[sequence].load() : reserved_[sequence];
  }

 private:
  struct Record {
    uint64_t run_id = 0;
    std::vector<uint64_t> initial_values;
    std::vector<uint64_t> reserved_ends;
  };

  std::optional<Record> read_record(size_t workload_index, uint64_t client_index) const;
  void read_records(size_t workload_index);
  void wait_for_first_client();
  std::string get_key(size_t workload_index, uint64_t client_index) const;

  Store& store_;
  GraphOptions graph_;
  ClientIdentity client_;
  std::vector<uint64_t> initial_;
  std::vector<uint64_t> reserved_;
  std::vector<std::atomic<uint64_t>> next_;
};

}  // namespace hivegraph::bench
