#pragma once

#include <optional>
#include <string_view>

#include "graph/shard/command_loader.h"
#include "graph/shard/coordinator.h"
#include "graph/shard/shard_state.h"
#include "graph/shard/split_policy.h"

namespace hivegraph::graph {

// The replicated side of the edge protocol: applies one command, in the same way on every replica.
//
// A write changes the index entry and the forward link when it logs its intent, and undoes that if
// it aborts. Finalizing a committed write therefore touches no list.
class CommandApplier {
 public:
  // `coordinator` is null unless the replica serves.
  CommandApplier(ShardState& state, CommandLoader& loader, SplitPolicy& split_policy,
                 Coordinator* coordinator);

  kv::Progress apply_command(std::string_view bytes, const kv::Responder* responder);

 private:
  void confirm_intents(std::string_view id_bytes);
  void claim_type(const WriteHeader& header, const kv::Responder* responder);
  void update_loss(const LossUpdate& update);
  // Whether a loss refuses the change of the copy of `record` in the section of `kind`.
  bool is_refused(const WriteHeader& header, const EdgeRecord& record, SectionKind kind) const;
  // Returns false if an edge must wait for a load. The next call resumes at that edge.
  [[nodiscard]] bool apply_records(const WriteCommand& command);

  // These return nullopt, having changed nothing, if a key is not cached.
  std::optional<Outcome> apply_record(const WriteCommand& command, const EdgeRecord& record);
  std::optional<Outcome> begin_write(const WriteCommand& command, const EdgeRecord& record);
  std::optional<Outcome> decide_write(const WriteCommand& command, IntentRecord intent,
                                      ForwardList& list);
  std::optional<Outcome> prepare_link(const WriteHeader& header, const EdgeRecord& record);
  std::optional<Outcome> commit_link(const WriteHeader& header, const EdgeRecord& record);
  std::optional<Outcome> finalize_version(const WriteHeader& header, const EdgeRecord& record);

  Outcome refuse_step(const WriteHeader& header, const OutcomeKey& fence);

  // Makes the change of `record` and stores it. Returns null if a key is not cached.
  Intent* log_intent(const IntentRecord& record, ForwardList& list);
  void store_properties(const EdgeId& edge, std::string_view properties, ForwardList& list) const;
  void put_value(std::string_view key, std::string_view value) const;
  [[nodiscard]] bool undo_change(const Intent& intent);
  void finalize_intent(Intent& intent, Outcome outcome);

  ShardState& state_;
  CommandProgress& progress_;
  CommandLoader& loader_;
  SplitPolicy& split_policy_;
  Coordinator* coordinator_;
  ListStorage storage_;
};

}  // namespace hivegraph::graph
