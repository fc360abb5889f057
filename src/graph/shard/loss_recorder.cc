#include "graph/shard/loss_recorder.h"

#include <algorithm>

#include "base/codec.h"
#include "base/logging.h"
#include "graph/shard/legacy_losses.h"

namespace hivegraph::graph {
namespace {

// Any record of the shard's own is later than a presumed loss, and covers it.
bool has_uncovered_presumed_loss(const ShardState& state) {
  return state.shard.has_presumed_loss() &&
         std::ranges::all_of(state.loss_set.losses, &Loss::is_legacy_remote);
}

bool has_accepted_writes_since_loss(LossSet loss_set) {
  legacy::convert_losses(loss_set);
  return std::ranges::any_of(loss_set.losses, [](const Loss& loss) {
    return loss.needs_repair() && loss.has_accepted_writes;
  });
}

}  // namespace

LossRecorder::LossRecorder(ShardState& state) : state_(state) {
  const bool is_presumed = has_uncovered_presumed_loss(state);
  const bool is_new = state.shard.has_unrecorded_loss();
  if (!is_new && !is_presumed) {
    if (legacy::has_losses(state.loss_set))
      propose_update({.converts_legacy_losses = true}, nullptr);
    return;
  }
  const kv::ShardDescriptor& shard = state.shard.get_descriptor();
  log_warning("shard {} was recovered or restored{}; run `hivegraph verify --repair`", shard.id,
              is_new ? ", and refuses edge writes" : " before an upgrade");
  propose_update(
      {{.range = shard.range,
        .id = proposed_id_.emplace(state.shard.get_reactor().generate_random()),
        .phase = is_new ? LossPhase::Unrepaired : LossPhase::Inherited,
        .has_accepted_writes = is_presumed || has_accepted_writes_since_loss(state.loss_set)}},
      nullptr);
}

bool LossRecorder::is_record_outstanding() {
  const std::vector<Loss>& losses = state_.loss_set.losses;
  if (!losses.empty() && losses.front().id == proposed_id_) proposed_id_.reset();
  return proposed_id_.has_value() || legacy::has_losses(state_.loss_set);
}

kv::Progress LossRecorder::read_losses(const kv::Request& request) {
  if (is_record_outstanding()) return kv::Progress::Blocked;
  state_.shard.send_reply(
      request.responder,
      encode(LossPage{state_.loss_set.losses, state_.shard.get_descriptor().range.end}));
  return kv::Progress::Done;
}

void LossRecorder::end_repair(const kv::Request& request) {
  const uint64_t id = WriteCommand(request.payload).get_header().version;
  propose_update({{state_.shard.get_descriptor().range, id, LossPhase::Repaired}},
                 &request.responder);
}

void LossRecorder::propose_update(const LossUpdate& update, const kv::Responder* responder) {
  const std::string header(view_bytes(CommandKind::UpdateLoss));
  state_.shard.propose_command(header + encode(update), responder);
}

}  // namespace hivegraph::graph
