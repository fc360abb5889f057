#include "graph/shard/graph_state_machine.h"

#include "base/codec.h"
#include "graph/shard/command_applier.h"
#include "graph/shard/digest_scanner.h"
#include "graph/shard/legacy_losses.h"
#include "graph/shard/read_executor.h"

namespace hivegraph::graph {
namespace {

// The saved state is this record followed by the outcome table.
struct SavedState {
  uint64_t last_version = 0;
  IntentTable::Snapshot intents;
  LegacyCommandProgress legacy_progress;
  SealSet seals;
  LossSet loss_set;
  TypeClaims type_claims;
  PropertyTypes property_types;
  std::string changes;
  BulkState::Saved bulk;
};

// Restricts `intent` to its records in `range`. Returns false if it has none there.
bool restrict_intent(IntentRecord& intent, const KeyRange& range) {
  intent.records.index_entry &= range.contains(intent.get_key(SectionKind::Index).view());
  intent.records.link &= range.contains(intent.get_key(SectionKind::Forward).view());
  if (!intent.records.index_entry) {
    intent.has_properties = false;
    intent.change_version = 0;
    intent.change_details.reset();
  }
  return intent.records.index_entry || intent.records.link;
}

}  // namespace

GraphStateMachine::GraphStateMachine(kv::Shard& shard, const GraphOptions& options,
                                     const std::unique_ptr<LeaderContext>& context,
                                     const std::shared_ptr<ReactorMemory>& memory)
    : state_{.shard = shard,
             .options = options,
             .intents = IntentTable({memory, &memory->intents}),
             .outcomes = OutcomeTable({memory, &memory->outcomes}),
             .changes = ShardChanges(shard, context, {memory, &memory->changes})},
      split_policy_(state_),
      context_(context) {
  state_.changes.set_intents(state_.intents);
}

void GraphStateMachine::prefetch_commands(std::span<const std::string_view> commands,
                                          ByteBuffer* row_keys) {
  if (coordinator_) prefetch_bytes(coordinator_.get(), sizeof(Coordinator));
  prefetch_command_state(state_, commands, row_keys);
}

void GraphStateMachine::apply_command(std::string_view command, const kv::Responder* responder,
                                      storage::MutationBatch& batch) {
  if (kv::is_change_message(command))
    return state_.changes.apply_command(command, responder, batch);
  const size_t old_size_bytes = batch.get_bytes().size();
  if (is_bulk_message(command)) [[unlikely]] {
    apply_bulk_command(state_, command, responder, batch, bulk_leader_.get());
    if (has_loaded_rows(command)) return;
    // A bulk load fills sealed sub-partitions without revoking their seals.
    if (gap_tracker_ && get_bulk_message_kind(command) == BulkMessageKind::SetFence) {
      gap_tracker_ = std::make_unique<GapTracker>(context_->common);
    }
  } else {
    CommandApplier(state_, state_.get_expiry_watermark(), batch, coordinator_.get())
        .apply_command(command, responder);
  }
  if (!coordinator_) return;
  coordinator_->get_observer().release_memory();
  split_policy_.sample_insertions(batch.get_bytes().substr(old_size_bytes));
}

absl::Cord GraphStateMachine::save_state() {
  const std::string record =
      encode(SavedState{state_.last_version, state_.intents.save_snapshot(), state_.legacy_progress,
                        state_.seals, state_.loss_set, state_.type_claims, state_.property_types,
                        state_.changes.save_state(), state_.bulk.get_saved()});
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
  state_.legacy_progress = saved.legacy_progress;
  state_.seals = std::move(saved.seals);
  state_.loss_set = std::move(saved.loss_set);
  state_.type_claims = std::move(saved.type_claims);
  state_.property_types = std::move(saved.property_types);
  state_.changes.load_state(saved.changes);
  state_.bulk.load_saved(saved.bulk);
  state_.intents.load_snapshot(saved.intents);
  state_.outcomes.load_from(input);
  HIVEGRAPH_CHECK(input.ok(), "malformed graph state of {} bytes", state.size());
}

// The halves of a divided list cannot search each other's links, so it needs an index.
std::optional<std::string> GraphStateMachine::prepare_split(std::string_view key,
                                                            storage::RowReader& rows) {
  const Section section = Section::from_key(key);
  HIVEGRAPH_CHECK(section.parse_position_key(key) || key.size() <= section_key_size_bytes,
                  "a split key of {} bytes is not a permitted boundary", key.size());
  if (!divides_forward_list(key)) return "";
  const ListId id{section.get_type(), Direction::Out,
                  invert_vertex_hash(section.get_vertex_hash())};
  if (const BulkFence fence = state_.bulk.get_fence(id.type);
      fence.phase != FencePhase::Open && state_.bulk.has_passed_check(id.type, fence.token)) {
    return prepare_loaded_list_split(state_, rows, id, fence.phase);
  }
  ForwardList list(rows, state_.shard.get_descriptor().range, state_.intents, id);
  if (!list.load_list()) return std::nullopt;
  if (list.is_indexed()) return "";
  return list.build_index_command();
}

void GraphStateMachine::split(std::string_view key, kv::StateMachine& right) {
  auto& other = dynamic_cast<GraphStateMachine&>(right);
  const KeyRange& range = state_.shard.get_descriptor().range;
  const KeyRange left_range{range.start, std::string(key)};
  const KeyRange right_range{std::string(key), range.end};
  state_.changes.split(key, other.state_.changes);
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
  other.state_.bulk.raise_fences(state_.bulk.get_saved());
  other.state_.property_types = state_.property_types;
  other.split_policy_.add_candidates(split_policy_, right_range);
}

void GraphStateMachine::merge(kv::StateMachine& right) {
  auto& other = dynamic_cast<GraphStateMachine&>(right);
  const KeyRange& right_range = other.state_.shard.get_descriptor().range;
  state_.changes.merge(other.state_.changes);
  for (const Intent* intent : other.state_.intents.list_intents()) {
    state_.intents.add_intent(*intent, /*log_index=*/0);
  }
  state_.outcomes.add_outcomes(other.state_.outcomes);
  state_.last_version = std::max(state_.last_version, other.state_.last_version);
  const auto& holder_keys = other.state_.seals.holder_keys;
  state_.seals.holder_keys.insert(holder_keys.begin(), holder_keys.end());
  for (const Loss& loss : other.state_.loss_set.losses) state_.loss_set.append_loss(loss);
  state_.type_claims.insert(other.state_.type_claims.begin(), other.state_.type_claims.end());
  state_.bulk.raise_fences(other.state_.bulk.get_saved());
  state_.property_types.add_types(other.state_.property_types);
  // One half can still hold a provisional outcome whose abort has expired in the other.
  state_.outcomes.remove_expired(state_.get_expiry_watermark());
  split_policy_.add_candidates(other.split_policy_, right_range);
}

void GraphStateMachine::start_serving() {
  HIVEGRAPH_CHECK(context_ != nullptr, "a graph shard serves before GraphNode::create_service()");
  local_node_ = context_->common.endpoint.get_local_address().node;
  loss_recorder_ = std::make_unique<LossRecorder>(state_);
  state_.changes.start_serving();
  coordinator_ = std::make_shared<Coordinator>(state_, *context_);
  coordinator_->resume_intents();
  sealer_ = std::make_unique<Sealer>(state_, context_->common, *coordinator_);
  gap_tracker_ = std::make_unique<GapTracker>(context_->common);
  vertex_scanner_ = std::make_unique<VertexScanner>(state_);
  condition_reader_ = std::make_unique<ConditionReader>(state_);
  bulk_leader_ =
      std::make_unique<BulkLeader>(state_, context_->common, split_policy_, context_->row_pacer);
  split_policy_.start_serving(context_->common.router);
}

void GraphStateMachine::stop_serving() {
  state_.changes.stop_serving();
  gap_tracker_.reset();
  sealer_.reset();
  coordinator_->discard_replies();
  coordinator_.reset();
  vertex_scanner_.reset();
  condition_reader_.reset();
  loss_recorder_.reset();
  bulk_leader_.reset();
  split_policy_.stop_serving();
}

kv::Progress GraphStateMachine::execute_read(const kv::Request& request) {
  if (kv::is_change_message(request.payload)) return state_.changes.execute_read(request);
  if (is_bulk_message(request.payload)) [[unlikely]] {
    bulk_leader_->execute_read(request);
    return kv::Progress::Done;
  }
  if (state_.bulk.has_closed_types() && refuse_request(request, admit_read(state_.bulk, request))) {
    return kv::Progress::Done;
  }
  const auto kind = load_value<ReadKind>(request.payload.data());
  if (kind == ReadKind::Losses) {
    // A shard of a gap can have lost its seals, and could then not revoke them. It accepts no write
    // before a repair, which first reads the losses of every shard.
    gap_tracker_ = std::make_unique<GapTracker>(context_->common);
    return loss_recorder_->read_losses(request);
  }
  if (kind == ReadKind::CheckGuard) return condition_reader_->check_guard(request);
  if (kind == ReadKind::CountIndex) return condition_reader_->count_index(request);
  if (kind == ReadKind::Digest) {
    start_digest_scan(state_, request);
    return kv::Progress::Done;
  }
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

bool GraphStateMachine::refuse_request(const kv::Request& request, const absl::Status& status) {
  if (!status.ok()) state_.shard.send_error(request.responder, status);
  return !status.ok();
}

uint8_t GraphStateMachine::update_relay_count(const ReadRequest& request) {
  if (request.fetch_count == 0) return 0;
  RateMeter& rates = context_->fetch_rates;
  rates.add_events(request.get_list(), request.fetch_count, context_->common.reactor.get_time());
  const double load =
      rates.get_rate(request.get_list()) / state_.options.fetches_per_second_per_relay;
  return load >= 1 ? static_cast<uint8_t>(std::min(load + 1, double{UINT8_MAX})) : 0;
}

void GraphStateMachine::prefetch_read(const kv::Request& request) const {
  if (request.key.size() < section_key_size_bytes) return;
  const Section section = Section::from_key(request.key);
  if (section.get_kind() == SectionKind::Forward) {
    state_.intents.prefetch_source_bucket(section.get_vertex_hash());
  }
}

void GraphStateMachine::prefetch_write(const kv::Request& request, ByteBuffer& prefixes) {
  prefetch_bytes(coordinator_.get(), sizeof(Coordinator));
  if (load_value<WriteStep>(request.payload.data()) != WriteStep::Begin) return;
  const WriteCommand write(request.payload);
  const EdgeId edge = write.get_record(0).get_edge(write.get_header().type);
  state_.intents.prefetch_buckets(edge);
  prefixes.append_string(Section(edge.get_forward_list()).get_start_key());
}

void GraphStateMachine::receive_write(const kv::Request& request) {
  if (kv::is_change_message(request.payload)) return state_.changes.receive_write(request);
  if (is_bulk_message(request.payload)) return bulk_leader_->receive_write(request);
  if (state_.bulk.has_closed_types() &&
      refuse_request(request, admit_write(state_.bulk, request))) {
    return;
  }
  if (load_value<WriteStep>(request.payload.data()) == WriteStep::EndRepair) {
    return loss_recorder_->end_repair(request);
  }
  if (!state_.seals.holder_keys.empty() && sealer_->hold_write(request)) return;
  coordinator_->receive_write(request);
}

ClusterTime GraphStateMachine::get_expiry(std::string_view command) const {
  if (kv::is_change_message(command) || is_bulk_message(command)) return ClusterTime::max();
  const CommandKind kind = get_command_kind(command);
  if (kind == CommandKind::Begin) return BeginCommand(command).get_header().expiry;
  if (kind == CommandKind::Prepare) return PrepareCommand(command).get_header().expiry;
  // The other commands only report or finalize an outcome.
  if (kind != CommandKind::Commit) return ClusterTime::max();
  const CommitHeader header = CommitCommand(command).get_header();
  return header.mode == CommitMode::Commit ? header.expiry : ClusterTime::max();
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
  // A partition of the change stream is never divided. It is cut from its neighbors instead.
  if (const std::optional<PartitionIndex> partition = find_stored_partition(key)) {
    KeyRange rows = get_storage_range(*partition);
    return std::move(rows.start > state_.shard.get_descriptor().range.start ? rows.start
                                                                            : rows.end);
  }
  return split_policy_.choose_split_key(key);
}

size_t GraphStateMachine::get_merge_limit_bytes(size_t default_limit_bytes) {
  // The shards that were split for a bulk load are empty until their rows arrive.
  return !state_.bulk.has_closed_types() && split_policy_.can_merge() ? default_limit_bytes : 0;
}

}  // namespace hivegraph::graph
