#pragma once

#include <absl/container/btree_map.h>

#include <memory>
#include <optional>

#include "base/lifetime.h"
#include "graph/bulk/bulk_messages.h"
#include "graph/bulk/row_pacer.h"
#include "graph/reactor_context.h"
#include "graph/shard/shard_state.h"
#include "graph/shard/split_policy.h"
#include "runtime/task.h"

namespace hivegraph::graph {

// Serves the requests of bulk loads while its replica serves, and drives the runs that it records.
class BulkLeader {
 public:
  BulkLeader(ShardState& state, ReactorContext& context, SplitPolicy& split_policy,
             RowPacer& row_pacer);

  void receive_write(const kv::Request& request);
  void execute_read(const kv::Request& request);
  // Call it during the apply of each update of the run of `type`.
  void update_driver(EdgeType type);
  // Call it during the apply of each fence. While a type is closed, it compares the fence with the
  // record from time to time.
  void watch_fences();
  bool may_split_list(EdgeType type) const { return split_policy_.has_candidates(type); }

 private:
  struct Driver {
    uint64_t step = 0;
    std::shared_ptr<void> is_current;
  };

  void check_fences();
  void receive_rows(const kv::Request& request);
  Task<> propose_paced_rows(std::string bytes, kv::Responder responder,
                            RowPacer::Interval interval);
  void propose_update(const RunUpdate& update);
  bool is_unsettled();
  BulkRun find_run(std::optional<EdgeType> type) const;

  ShardState& state_;
  ReactorContext& context_;
  SplitPolicy& split_policy_;
  RowPacer& row_pacer_;
  absl::btree_map<EdgeType, Driver> drivers_;
  std::unique_ptr<Timer> watch_timer_;
  // The members that is_unsettled() has seen last, and since when.
  raft::Configuration configuration_ = state_.shard.get_descriptor().configuration;
  MonotonicTime change_time_ = context_.reactor.get_time();
  Lifetime lifetime_;
};

// Applies a command with the marker, in the same way on every replica. `leader` is null unless the
// replica serves.
void apply_bulk_command(ShardState& state, std::string_view command, const kv::Responder* responder,
                        storage::MutationBatch& batch, BulkLeader* leader);

// Whether `command`, which has the marker, holds a client's rows. Checking the sizes of their lists
// would keep their slices open, so the pass does that.
bool has_loaded_rows(std::string_view command);

// Returns Unavailable if a bulk load has closed the type of `request`, an ordinary one.
absl::Status admit_read(const BulkState& state, const kv::Request& request);
absl::Status admit_write(const BulkState& state, const kv::Request& request);

// Like kv::StateMachine::prepare_split(), for a list of a type whose fence has `phase` and whose
// rows belong to a run.
std::optional<std::string> prepare_loaded_list_split(const ShardState& state,
                                                     storage::RowReader& rows, const ListId& list,
                                                     FencePhase phase);

}  // namespace hivegraph::graph
