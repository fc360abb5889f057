// The replicated record of one bulk load. docs/bulk-loading.md explains the protocol.
#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <string>
#include <tuple>

#include "base/status.h"
#include "graph/types.h"

namespace hivegraph::graph {

inline constexpr uint32_t max_bulk_partition_count = 4096;

// These are stored.
enum class RunState : uint8_t {
  None,
  Checking,   // Closes the type in every shard, and verifies that it is empty.
  Preparing,  // Makes every shard accept rows.
  Loading,    // Awaits the clients' partitions.
  Deduplicating,
  MovingProperties,
  Sealing,  // Fences the writes of those passes. The last state from which the run can abort.
  Opening,
  Complete,
  Purging,
  Releasing,  // Opens the type again after an abort.
  Aborted,
};

// What a shard accepts for a type. These are stored.
enum class FencePhase : uint8_t {
  Closed,     // Nothing. The type can have edges from before the run.
  Loading,    // The clients' rows.
  Finishing,  // The rows of a pass.
  Purging,    // Likewise.
  Open,       // The ordinary commands, and nothing of the run.
};

// A shard keeps the greatest fence of each type that it has received. So a delayed request of an
// earlier step or run is refused, and fences commute with each other, with splits and with merges.
struct BulkFence {
  uint64_t token = 0;
  uint64_t step = 0;
  FencePhase phase = FencePhase::Open;

  // Open ends a token even for a later step, which a record that has lost its end could send.
  auto operator<=>(const BulkFence& other) const {
    return std::tuple(token, phase == FencePhase::Open, step, phase) <=>
           std::tuple(other.token, other.phase == FencePhase::Open, other.step, other.phase);
  }
  bool operator==(const BulkFence&) const = default;
};

struct BulkPartition {
  uint64_t input_fingerprint = 0;  // Zero until its process has sent one.
  bool is_finished = false;
};

struct BulkRun {
  RunState state = RunState::None;
  std::string name;
  // Exceeds that of every earlier run of the type. See has_staged_properties().
  uint64_t token = 0;
  // Rises with each change of `state`, and whenever its work starts again.
  uint64_t step = 0;
  uint64_t start_time_ms = 0;
  uint32_t partition_count = 0;
  absl::btree_map<uint32_t, BulkPartition> partitions;
  bool is_planned = false;
  uint64_t edge_count = 0;
  uint64_t duplicate_count = 0;  // Lacks those of the steps that a fault interrupted.
  std::string abort_reason;

  bool is_active() const {
    return state != RunState::None && state != RunState::Complete && state != RunState::Aborted;
  }
  size_t count_finished_partitions() const;
  bool is_partition_finished(uint32_t index) const;
};

// Whether several processes of the run can send the same edge, so that its properties must await
// the choice of the oldest. The token says so, because the node that receives rows has nothing
// else.
inline bool has_staged_properties(uint64_t token) { return token % 2 == 1; }

enum class RunAction : uint8_t {
  Begin,
  MarkPlanned,
  FinishPartition,
  Abort,
  Advance,
  // Records a run that a recovery has removed from the record, and aborts it.
  Adopt,
};

// Applying one twice has the effect of applying it once, unless the run has ended in between.
struct RunUpdate {
  RunAction action{};
  EdgeType type{};
  uint64_t token = 0;  // For FinishPartition and the later actions.
  uint32_t partition_index = 0;

  // For Begin.
  std::string name;
  uint32_t partition_count = 0;
  bool stages_properties = false;
  uint64_t input_fingerprint = 0;
  uint64_t wall_time_ms = 0;
  // The token that the sender saw last. A Begin that an earlier run has outlived starts none.
  uint64_t previous_token = 0;

  // For Advance, which applies only to the run's current step.
  uint64_t step = 0;
  RunState next_state = RunState::None;
  uint64_t edge_count = 0;
  uint64_t duplicate_count = 0;
  std::string abort_reason;
};

// Returns FailedPrecondition unless the Begin `update` names `run` with the same parameters.
absl::Status check_same_run(const BulkRun& run, const RunUpdate& update);

// An error changes nothing. Tokens and steps follow `now`, so that none is reused after a recovery
// has lost the record.
absl::Status apply_run_update(BulkRun& run, const RunUpdate& update, uint64_t now);

}  // namespace hivegraph::graph
