#pragma once

#include <string_view>

#include "graph/shard/commands.h"
#include "graph/shard/shard_state.h"

namespace hivegraph::graph {

class Coordinator;

// The replicated side of the edge protocol: applies one command, in the same way on every replica.
// It decides from the command's observations and the state in memory, and reads no row.
//
// A write changes the index entry and the forward link when it logs its intent, and undoes that if
// it aborts. Finalizing a committed write therefore touches no list.
class CommandApplier {
 public:
  // `expiry_watermark` is that of `state` before the command. `coordinator` is null unless the
  // replica serves.
  CommandApplier(ShardState& state, ClusterTime expiry_watermark, storage::MutationBatch& batch,
                 Coordinator* coordinator);

  void apply_command(std::string_view bytes, const kv::Responder* responder);

  // One for each edge of the command.
  const Outcomes& get_outcomes() const { return outcomes_; }

 private:
  void apply_begin(const BeginCommand& command);
  Outcome begin_write(const BeginHeader& header, const BeginEdge& edge,
                      const kv::CommandFields& fields);
  Outcome decide_write(const BeginHeader& header, const EdgeObservation& observation,
                       const kv::CommandFields& fields, IntentRecord intent);
  Outcome prepare_link(const PrepareHeader& header, const StepEdge& edge);
  Outcome commit_link(const CommitHeader& header, const StepEdge& edge);
  Outcome finalize_version(const FinalizeHeader& header, const StepEdge& edge);
  void confirm_intents(std::string_view id_bytes);
  void pass_check(IntentId id);
  void build_index(std::string_view bytes);
  void claim_type(const ClaimTypeHeader& header, const kv::Responder* responder);
  void update_loss(const LossUpdate& update);

  // Makes the change of `record` and stores it.
  Intent& log_intent(const IntentRecord& record, bool is_indexed);
  void write_records(const IntentRecord& intent, ForwardRecords records, bool is_indexed,
                     bool is_present);
  void store_properties(const EdgeId& edge, std::string_view properties);
  Outcome refuse_step(const OutcomeKey& fence);
  void finalize_intent(Intent& intent, Outcome outcome, bool is_undone);

  ShardState& state_;
  const KeyRange& range_;
  const ClusterTime expiry_watermark_;
  storage::MutationBatch& batch_;
  Coordinator* coordinator_;
  Outcomes outcomes_;
  IntentList new_intents_;  // One for each Pending outcome of a Begin.
};

// Returns the version of the writes that begin at `expiry_watermark`.
inline uint64_t get_version_after(ClusterTime expiry_watermark) {
  return static_cast<uint64_t>(expiry_watermark.time_since_epoch().count()) + 1;
}

// See kv::StateMachine::prefetch_commands().
void prefetch_command_state(const ShardState& state, std::span<const std::string_view> commands,
                            ByteBuffer* row_keys);

}  // namespace hivegraph::graph
