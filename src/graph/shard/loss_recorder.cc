#include "graph/shard/loss_recorder.h"

#include <algorithm>

#include "base/codec.h"
#include "base/logging.h"
#include "graph/read_messages.h"

namespace hivegraph::graph {
namespace {

// Any record or repair is later than a presumed loss, and covers it. If an earlier leader presumed
// none and accepted a removal, a record would make the repair undo that removal.
bool needs_loss_record(const ShardState& state) {
  return state.shard.has_unrecorded_loss() ||
         (state.shard.has_presumed_loss() &&
          std::ranges::all_of(state.loss_set.losses, &Loss::is_remote) &&
          state.loss_set.repair_version == 0 && !state.loss_set.has_removal_without_tombstone);
}

}  // namespace

LossRecorder::LossRecorder(ShardState& state, ReactorContext& context)
    : state_(state), context_(context), has_pending_loss_(needs_loss_record(state)) {
  record_pending_loss();
  if (const Loss* loss = find_local_loss(state.loss_set.losses); loss != nullptr && !notifier_) {
    notifier_ = std::make_shared<LossNotifier>(state_, context_, loss->id);
  }
}

bool LossRecorder::is_record_outstanding() {
  const std::vector<Loss>& losses = state_.loss_set.losses;
  if (!losses.empty() && losses.front().id == proposed_id_) proposed_id_.reset();
  return has_pending_loss_ || proposed_id_.has_value();
}

void LossRecorder::propose_loss() {
  has_pending_loss_ = false;
  const kv::ShardDescriptor& shard = state_.shard.get_descriptor();
  log_warning("shard {} was recovered or restored; run `hivegraph verify --repair`", shard.id);
  propose_update({{.range = shard.range,
                   .id = proposed_id_.emplace(context_.reactor.generate_random()),
                   .is_presumed = !state_.shard.has_unrecorded_loss()}},
                 nullptr);
  notifier_ = std::make_shared<LossNotifier>(state_, context_, *proposed_id_);
}

void LossRecorder::record_remote_loss(const kv::Request& request) {
  if (has_pending_loss_) propose_loss();
  if (is_record_outstanding()) {
    return state_.shard.send_error(request.responder,
                                   absl::UnavailableError("the shard is recording its own loss"));
  }
  const uint64_t id = WriteCommand(request.payload).get_header().sender;
  const KeyRange& range = state_.shard.get_descriptor().range;
  const std::vector<Loss>& losses = state_.loss_set.losses;
  std::string_view covered_end_key = range.start;
  for (const Loss& loss : losses) {
    const bool is_unrepaired = loss.phase == LossPhase::Unrepaired;
    if (loss.range.start == covered_end_key && (is_unrepaired || loss.id == id)) {
      covered_end_key = loss.range.end;
    }
  }
  // The update would replace a local loss.
  if (find_local_loss(losses) != nullptr || covered_end_key == range.end) {
    return state_.shard.send_reply(request.responder, encode(LossPage{losses, range.end}));
  }
  propose_update({{.range = range, .id = id, .is_presumed = true, .is_remote = true}},
                 &request.responder);
}

bool LossRecorder::is_index_intact(const EdgeId& edge) {
  const Loss* loss =
      find_loss(state_.loss_set.losses, get_tombstone_key(edge).view(), LossPhase::Unrepaired);
  return !is_record_outstanding() && (loss == nullptr || loss->is_remote);
}

kv::Progress LossRecorder::read_losses(const kv::Request& request) {
  // The request proves the cluster version, which this node can have yet to learn.
  if (has_pending_loss_) propose_loss();
  if (is_record_outstanding()) return kv::Progress::Blocked;
  LossPage page{state_.loss_set.losses, state_.shard.get_descriptor().range.end};
  if (const std::string_view key = request.payload.substr(sizeof(ReadKind)); !key.empty()) {
    const std::optional<std::string_view> record = state_.shard.get_data().find(key);
    if (!record) return kv::Progress::Blocked;
    page.add_version = std::max(state_.loss_set.get_repair_version(key),
                                record->empty() ? 0 : load_value<uint64_t>(record->data()));
  }
  state_.shard.send_reply(request.responder, encode(page));
  return kv::Progress::Done;
}

void LossRecorder::end_repair(const kv::Request& request) {
  const uint64_t id = WriteCommand(request.payload).get_header().version;
  if (id == 0 && context_.endpoint.get_cluster_version() >= add_record_version) {
    return propose_update({.sets_repair_version = true}, &request.responder);
  }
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
