#pragma once

#include <optional>

#include "graph/shard/shard_state.h"

namespace hivegraph::graph {

// Proposes the changes of a serving shard's LossSet.
class LossRecorder {
 public:
  // Proposes the record of a new loss. Create it before anything else that proposes, so that every
  // write of this leader applies after that record.
  explicit LossRecorder(ShardState& state);

  kv::Progress read_losses(const kv::Request& request);
  // Handles WriteStep::EndRepair.
  void end_repair(const kv::Request& request);

 private:
  bool is_record_outstanding();
  void propose_update(const LossUpdate& update, const kv::Responder* responder);

  ShardState& state_;
  std::optional<uint64_t> proposed_id_;  // Until its record has applied.
};

}  // namespace hivegraph::graph
