// The BULK commands, by which processes take part in the load of one edge type.
#pragma once

#include <chrono>
#include <functional>
#include <string>

#include "base/status.h"
#include "bulk/partition.h"
#include "hivegraph/client.h"

namespace hivegraph::bulk {

enum class RunState : uint8_t {
  None,
  Checking,  // That the type is empty.
  Loading,
  Finishing,
  Opening,
  Complete,
  Aborting,
  Aborted,
};

struct RunStatus {
  RunState state = RunState::None;
  std::string run_name;
  uint64_t token = 0;  // Tells a run from an earlier one of the same name.
  bool is_planned = false;
  uint64_t edge_count = 0;  // Once it is complete.
  std::string message;      // Why it was aborted.

  // Whether the type's commands are refused.
  bool is_active() const {
    return state != RunState::None && state != RunState::Complete && state != RunState::Aborted;
  }
};

// Executes BULK.`verb` with `arguments`, and decodes the status in its reply.
RunStatus execute_run_command(client::Client& client, std::string_view verb,
                              client::Command arguments);

// Polls the status of `edge_type` until `is_done` accepts it. `status` is the first one.
RunStatus wait_for_status(client::Client& client, const std::string& edge_type, RunStatus status,
                          const std::function<bool(const RunStatus&)>& is_done);

// One process's view of a run. Every command is idempotent, and is retried. Not thread-safe.
class BulkRun {
 public:
  // Starts the run or joins it. `is_unique` promises that no edge occurs in two partitions.
  BulkRun(client::Client& client, std::string edge_type, std::string run_name, Partition partition,
          bool is_unique);

  const std::string& get_edge_type() const { return edge_type_; }
  const RunStatus& get_status() const { return status_; }
  // Whether no other process, not even an interrupted one, takes part in the run.
  bool is_exclusive() const { return is_exclusive_; }
  // False if an earlier process has finished this partition.
  bool needs_rows() const { return needs_rows_; }
  // The time of the rows that have none, so that a repeated command sends the same rows.
  uint64_t get_start_time_ms() const { return start_time_ms_; }

  absl::Status wait_until_checked();

  // Both directions of every edge must arrive, so an interrupted input may only be followed by the
  // same rows. This records `fingerprint` for the input `input_index`, or compares it with the
  // recorded one.
  absl::Status register_input(size_t input_index, uint64_t fingerprint);

  // Waits until partition 0 has split the shards, or until `deadline`.
  absl::Status wait_until_planned(std::chrono::steady_clock::time_point deadline);

  client::Command build_rows_command(std::string rows) const;

  // Reports that all rows of this partition are stored.
  void finish_partition();
  // Returns at once if other partitions are unfinished.
  absl::Status wait_until_complete();

 private:
  client::Command build_begin_command(size_t partition_index) const;
  // Fails if the run has been aborted.
  absl::Status wait_until(const std::function<bool(const RunStatus&)>& is_done);

  client::Client& client_;
  std::string edge_type_;
  std::string run_name_;
  Partition partition_;
  bool is_unique_;
  RunStatus status_;
  uint64_t token_ = 0;
  uint64_t start_time_ms_ = 0;
  bool is_exclusive_ = false;
  bool needs_rows_ = false;
};

}  // namespace hivegraph::bulk
