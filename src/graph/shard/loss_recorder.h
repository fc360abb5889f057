#pragma once

#include <memory>
#include <optional>

#include "graph/reactor_context.h"
#include "graph/shard/loss_notifier.h"
#include "graph/shard/shard_state.h"

namespace hivegraph::graph {

// Proposes the changes of a serving shard's LossSet.
class LossRecorder {
 public:
  LossRecorder(ShardState& state, ReactorContext& context);

  // Must precede each write, so that no removal applies before the record of an earlier loss.
  void record_pending_loss() {
    if (has_pending_loss_ && context_.endpoint.get_cluster_version() >= loss_record_version) {
      propose_loss();
    }
  }

  kv::Progress read_losses(const kv::Request& request);
  // Takes one step of WriteStep::EndRepair.
  void end_repair(const kv::Request& request);
  // Replies with an empty payload if it has logged a remote loss, and otherwise with a LossPage.
  void record_remote_loss(const kv::Request& request);
  // Whether the index entry of `edge` has no unrepaired loss of its own, recorded or not.
  bool is_index_intact(const EdgeId& edge);

 private:
  bool is_record_outstanding();
  void propose_loss();
  void delete_tombstones(const Loss& loss, const kv::Request& request);
  void propose_update(const LossUpdate& update, const kv::Responder* responder);

  ShardState& state_;
  ReactorContext& context_;
  bool has_pending_loss_;  // The shard has an unrecorded loss, which this object has not proposed.
  std::optional<uint64_t> proposed_id_;
  std::shared_ptr<LossNotifier> notifier_;
};

}  // namespace hivegraph::graph
