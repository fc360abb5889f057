#include "graph/shard/loss_recorder.h"

#include "base/codec.h"
#include "base/logging.h"

namespace hivegraph::graph {

LossRecorder::LossRecorder(ShardState& state, ReactorContext& context)
    : state_(state), context_(context), has_pending_loss_(state.shard.has_unrecorded_loss()) {
  record_pending_loss();
}

void LossRecorder::propose_loss() {
  has_pending_loss_ = false;
  const kv::ShardDescriptor& shard = state_.shard.get_descriptor();
  log_warning("shard {} was recovered or restored; run `hivegraph verify --repair`", shard.id);
  propose_update({{shard.range, proposed_id_.emplace(context_.reactor.generate_random())}},
                 nullptr);
}

kv::Progress LossRecorder::read_losses(const kv::Request& request) {
  // The request proves the cluster version, which this node can have yet to learn.
  if (has_pending_loss_) propose_loss();
  const std::vector<Loss>& losses = state_.loss_set.losses;
  if (proposed_id_ && (losses.empty() || losses.front().id != proposed_id_)) {
    return kv::Progress::Blocked;
  }
  state_.shard.send_reply(request.responder,
                          encode(LossPage{losses, state_.shard.get_descriptor().range.end}));
  return kv::Progress::Done;
}

void LossRecorder::end_repair(const kv::Request& request) {
  const uint64_t id = WriteCommand(request.payload).get_header().version;
  for (const Loss& loss : state_.loss_set.losses) {
    if (loss.id != id || loss.phase == LossPhase::Repaired) continue;
    if (loss.phase == LossPhase::Cleaning) return delete_tombstones(loss, request);
    return propose_update({{loss.range, id, LossPhase::Cleaning}}, &request.responder);
  }
  state_.shard.send_reply(request.responder, "");
}

void LossRecorder::delete_tombstones(const Loss& loss, const kv::Request& request) {
  const auto on_scanned = [this, loss,
                           responder = request.responder](const kv::ScanResult& result) {
    LossUpdate update{{{loss.range.start, result.next_key}, loss.id, LossPhase::Repaired}};
    for (const auto& [key, value] : result.rows) update.tombstone_keys.push_back(key);
    propose_update(update, &responder);
  };
  state_.shard.scan_keys({.range = loss.range,
                          .key_filter = is_tombstone_key,
                          .responder = request.responder,
                          .deadline = request.deadline},
                         on_scanned);
}

void LossRecorder::propose_update(const LossUpdate& update, const kv::Responder* responder) {
  const std::string header(view_bytes(WriteHeader{.step = WriteStep::UpdateLoss}));
  state_.shard.propose_command(header + encode(update), responder);
}

}  // namespace hivegraph::graph
