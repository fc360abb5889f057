#include "graph/shard/graph_state_machine.h"

#include "base/codec.h"
#include "graph/layout/boundaries.h"
#include "graph/shard/command_applier.h"
#include "graph/shard/legacy_losses.h"
#include "graph/shard/read_executor.h"

namespace hivegraph::graph {
namespace {

// The saved state is this record followed by the outcome table.
struct SavedState {
  uint64_t last_version = 0;
  IntentTable::Snapshot intents;
  CommandProgress command_progress;
  SealSet seals;
  LossSet loss_set;
  TypeClaims type_claims;
};

// Restricts `intent` to its records in `range`. Returns false if it has none there.
bool restrict_intent(IntentRecord& intent, const KeyRange& range) {
  intent.records.index_entry &= range.contains(intent.get_key(SectionKind::Index).view());
  intent.records.link &= range.contains(intent.get_key(SectionKind::Forward).view());
  intent.has_properties &= intent.records.index_entry;
  return intent.records.index_entry || intent.records.link;
}

}  // namespace

GraphStateMachine::GraphStateMachine(kv::Shard& shard, const GraphOptions& options,
                                     const std::unique_ptr<LeaderContext>& context,
                                     const std::shared_ptr<ReactorMemory>& memory)
    : state_{.shard = shard,
             .options = options,
             .intents = IntentTable({memory, &memory->intents}),
             .outcomes = OutcomeTable({memory, &memory->outcomes})},
      loader_(state_),
      split_policy_(state_),
      context_(context) {}

void GraphStateMachine::prefetch_commands(std::span<const std::string_view> commands) {
  loader_.load_commands(commands);
}

void GraphStateMachine::begin_memory_prefetch(std::span<const std::string_view> commands,
                                              ByteBuffer& keys) {
  if (coordinator_) hivegraph::prefetch_bytes(coordinator_.get(), sizeof(Coordinator));
  loader_.begin_memory_prefetch(commands, keys);
}

void GraphStateMachine::finish_memory_prefetch(std::span<const std::string_view> commands) {
  loader_.finish_memory_prefetch(commands);
}

void GraphStateMachine::begin_commands(std::span<const std::string_view> commands) {
  loader_.begin_commands(commands);
}

kv::Progress GraphStateMachine::apply_command(std::string_view command,
                                              const kv::Responder* responder) {
  return CommandApplier(state_, loader_, split_policy_, coordinator_.get())
      .apply_command(command, responder);
}

absl::Cord GraphStateMachine::save_state() {
  const std::string record = encode(SavedState{state_.last_version, state_.intents.save_snapshot(),
                                               state_.command_progress, state_.seals,
                                               state_.loss_set, state_.type_claims});
  absl::Cord output(record);
  state_.outcomes.save_to(output);
  return output;
}

void GraphStateMachine::load_state(std::string_view state) {
  if (state.empty()) return;
  ByteReader input(state);
  SavedState saved;
  read_encoded(input, saved);
  state_.last_version = saved.last_version;
  state_.command_progress = saved.command_progress;
  state_.seals = std::move(saved.seals);
  state_.loss_set = std::move(saved.loss_set);
  state_.type_claims = std::move(saved.type_claims);
  state_.intents.load_snapshot(saved.intents);
  state_.outcomes.load_from(input);
  HIVEGRAPH_CHECK(input.ok(), "malformed graph state of {} bytes", state.size());
}

kv::Progress GraphStateMachine::split(std::string_view key, kv::StateMachine& right) {
  const ListStorage storage = state_.get_storage();
  if (!add_boundary(storage, key)) return kv::Progress::Blocked;
  auto& other = dynamic_cast<GraphStateMachine&>(right);
  const KeyRange left_range{storage.range.start, std::string(key)};
  const KeyRange right_range{std::string(key), storage.range.end};
  for (Intent* intent : state_.intents.list_intents()) {
    IntentRecord moved = static_cast<const IntentRecord&>(*intent);
    if (restrict_intent(moved, right_range))
      other.state_.intents.add_intent(moved, /*log_index=*/0);
    if (!restrict_intent(*intent, left_range)) state_.intents.erase_intent(*intent);
  }
  // Outcomes are not stored by key, so both halves keep all of them until they expire.
  state_.outcomes.copy_for_split(other.state_.outcomes);
  other.state_.last_version = state_.last_version;
  other.state_.seals = state_.seals.select_seals(right_range);
  state_.seals = state_.seals.select_seals(left_range);
  other.state_.loss_set = state_.loss_set.select_losses(right_range);
  state_.loss_set = state_.loss_set.select_losses(left_range);
  other.state_.type_claims = state_.type_claims;
  other.split_policy_.add_candidates(split_policy_, right_range);
  return kv::Progress::Done;
}

kv::Progress GraphStateMachine::merge(kv::StateMachine& right) {
  auto& other = dynamic_cast<GraphStateMachine&>(right);
  const KeyRange& right_range = other.state_.shard.get_descriptor().range;
  if (!remove_boundary(state_.get_storage(), right_range)) return kv::Progress::Blocked;
  for (const Intent* intent : other.state_.intents.list_intents()) {
    state_.intents.add_intent(*intent, /*log_index=*/0);
  }
  state_.outcomes.add_outcomes(other.state_.outcomes);
  state_.last_version = std::max(state_.last_version, other.state_.last_version);
  const auto& holder_keys = other.state_.seals.holder_keys;
  state_.seals.holder_keys.insert(holder_keys.begin(), holder_keys.end());
  for (const Loss& loss : other.state_.loss_set.losses) state_.loss_set.append_loss(loss);
  state_.type_claims.insert(other.state_.type_claims.begin(), other.state_.type_claims.end());
  // One half can still hold a provisional outcome whose abort has expired in the other.
  state_.outcomes.remove_expired(state_.get_expiry_watermark());
  split_policy_.add_candidates(other.split_policy_, right_range);
  return kv::Progress::Done;
}

void GraphStateMachine::start_serving() {
  HIVEGRAPH_CHECK(context_ != nullptr, "a graph shard serves before GraphNode::create_service()");
  local_node_ = context_->common.endpoint.get_local_address().node;
  loss_recorder_ = std::make_unique<LossRecorder>(state_);
  coordinator_ = std::make_shared<Coordinator>(state_, *context_);
  coordinator_->resume_intents();
  sealer_ = std::make_unique<Sealer>(state_, context_->common, *coordinator_);
  gap_tracker_ = std::make_unique<GapTracker>(context_->common);
  vertex_scanner_ = std::make_unique<VertexScanner>(state_);
  split_policy_.start_serving(context_->common.router);
}

void GraphStateMachine::stop_serving() {
  gap_tracker_.reset();
  sealer_.reset();
  coordinator_->discard_replies();
  coordinator_.reset();
  vertex_scanner_.reset();
  loss_recorder_.reset();
  split_policy_.stop_serving();
}

kv::Progress GraphStateMachine::execute_read(const kv::Request& request) {
  const auto kind = load_value<ReadKind>(request.payload.data());
  if (kind == ReadKind::Losses) return loss_recorder_->read_losses(request);
  if (kind == ReadKind::Vertices) {
    vertex_scanner_->start_scan(request);
    return kv::Progress::Done;
  }
  const uint8_t relay_count = update_relay_count(load_value<ReadRequest>(request.payload.data()));
  const ReadResult result =
      ReadExecutor(state_, *sealer_, *gap_tracker_, request, relay_count, local_node_)
          .execute_read();
  if (result == ReadResult::NeedsOutcome) ++context_->common.statistics.intent_wait_count;
  return result == ReadResult::Replied ? kv::Progress::Done : kv::Progress::Blocked;
}

uint8_t GraphStateMachine::update_relay_count(const ReadRequest& request) {
  if (request.fetch_count == 0) return 0;
  RateMeter& rates = context_->fetch_rates;
  rates.add_events(request.get_list(), request.fetch_count, context_->common.reactor.get_time());
  const double load =
      rates.get_rate(request.get_list()) / state_.options.fetches_per_second_per_relay;
  return load >= 1 ? static_cast<uint8_t>(std::min(load + 1, double{UINT8_MAX})) : 0;
}

void GraphStateMachine::receive_write(const kv::Request& request) {
  if (load_value<WriteStep>(request.payload.data()) == WriteStep::EndRepair) {
    return loss_recorder_->end_repair(request);
  }
  if (!state_.seals.holder_keys.empty() && sealer_->hold_write(request)) return;
  coordinator_->receive_write(request);
}

ClusterTime GraphStateMachine::get_expiry(std::string_view command) const {
  // The later steps only report or finalize an outcome.
  if (load_value<WriteStep>(command.data()) > WriteStep::Commit) return ClusterTime::max();
  return load_value<WriteHeader>(command.data()).expiry;
}

bool GraphStateMachine::needs_repair() const {
  LossSet loss_set = state_.loss_set;
  legacy::convert_losses(loss_set);
  return loss_set.needs_repair() || state_.shard.has_unrecorded_loss();
}

KeyRange GraphStateMachine::get_dependent_range(const KeyRange& range) const {
  return extend_to_whole_lists(range);
}

std::string GraphStateMachine::choose_split_key(std::string_view key) {
  return split_policy_.choose_split_key(key);
}

size_t GraphStateMachine::get_merge_limit_bytes(size_t default_limit_bytes) {
  return split_policy_.can_merge() ? default_limit_bytes : 0;
}

}  // namespace hivegraph::graph
