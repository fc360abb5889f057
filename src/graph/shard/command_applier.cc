#include "graph/shard/command_applier.h"

#include "base/codec.h"
#include "graph/shard/coordinator.h"
#include "graph/shard/forward_list.h"
#include "graph/shard/legacy_losses.h"

namespace hivegraph::graph {
namespace {

// The number of edges or intents whose memory accesses overlap.
constexpr size_t prefetch_distance = 16;
constexpr size_t max_prefetched_row_count = 256;

Outcome get_fence_reply(Outcome recorded) {
  return recorded == Outcome::Aborted ? Outcome::Refused : Outcome::Applied;
}

EdgeCondition get_edge_condition(const kv::CommandFields& fields) {
  return fields.conditions.empty() ? EdgeCondition::None : parse_conditions(fields.conditions).edge;
}

bool satisfies_condition(const BeginEdge& edge, EdgeCondition condition) {
  if (condition == EdgeCondition::None || condition == EdgeCondition::Absent) return true;
  return edge.observation.is_present != 0 &&
         (condition == EdgeCondition::Present ||
          edge.observation.stored_time_ms == edge.record.time_ms);
}

}  // namespace

CommandApplier::CommandApplier(ShardState& state, ClusterTime expiry_watermark,
                               storage::MutationBatch& batch, Coordinator* coordinator)
    : state_(state),
      range_(state.shard.get_descriptor().range),
      expiry_watermark_(expiry_watermark),
      batch_(batch),
      coordinator_(coordinator) {}

void CommandApplier::apply_command(std::string_view bytes, const kv::Responder* responder) {
  const auto apply_edges = [this](const auto& command, auto apply_edge) {
    for (size_t index = 0; index < command.get_edge_count(); ++index) {
      outcomes_.push_back((this->*apply_edge)(command.get_header(), command.get_edge(index)));
    }
  };
  const auto apply_fenced_edges = [&](const auto& command, auto apply_edge) {
    const auto& header = command.get_header();
    state_.outcomes.begin_command(OutcomeBatch::Id::for_fences(header.expiry, header.version),
                                  header.edge_count);
    apply_edges(command, apply_edge);
  };
  if (coordinator_ != nullptr) state_.undecided_links.clear();
  const CommandKind kind = get_command_kind(bytes);
  switch (kind) {
    case CommandKind::Begin:
      apply_begin(BeginCommand(bytes));
      break;
    case CommandKind::Prepare:
      apply_fenced_edges(PrepareCommand(bytes), &CommandApplier::prepare_link);
      break;
    case CommandKind::Commit:
      apply_fenced_edges(CommitCommand(bytes), &CommandApplier::commit_link);
      break;
    case CommandKind::Finalize:
      apply_edges(FinalizeCommand(bytes), &CommandApplier::finalize_version);
      break;
    case CommandKind::ConfirmIntents:
      confirm_intents(bytes.substr(sizeof(kind)));
      break;
    case CommandKind::PassCheck:
      pass_check(load_value<IntentId>(&bytes[sizeof(kind)]));
      break;
    case CommandKind::BuildIndex:
      build_index(bytes);
      break;
    case CommandKind::Seal:
      state_.seals.holder_keys.emplace(bytes.substr(sizeof(kind)));
      break;
    case CommandKind::Unseal:
      state_.seals.holder_keys.clear();
      break;
    case CommandKind::ClaimType:
      claim_type(load_value<ClaimTypeHeader>(bytes.data()), responder);
      break;
    case CommandKind::UpdateLoss:
      update_loss(decode_trusted<LossUpdate>(bytes.substr(sizeof(kind))));
      if (responder != nullptr) state_.shard.send_reply(*responder, "");
      break;
  }
  if (coordinator_ != nullptr && kind <= CommandKind::Finalize) {
    coordinator_->handle_applied(bytes, responder, outcomes_, new_intents_);
  }
  state_.outcomes.remove_expired(expiry_watermark_);
}

void CommandApplier::apply_begin(const BeginCommand& command) {
  const BeginHeader& header = command.get_header();
  const kv::CommandFields fields = kv::parse_fields(command.get_fields());
  state_.outcomes.begin_command({header.expiry, header.first_sequence, header.sender},
                                header.edge_count);
  for (size_t index = 0; index < header.edge_count; ++index) {
    if (const size_t later_index = index + prefetch_distance; later_index < header.edge_count) {
      state_.intents.prefetch_buckets(command.get_edge(later_index).record.get_edge(header.type));
    }
    outcomes_.push_back(begin_write(header, command.get_edge(index), fields));
  }
}

// The observation of an edge without an intent is current. The leader observed it only after it had
// proposed the end of every earlier intent. A Begin that applied in between either changed nothing,
// or has an intent still: the end of that is proposed after it applies, and so follows this
// command.
Outcome CommandApplier::begin_write(const BeginHeader& header, const BeginEdge& edge,
                                    const kv::CommandFields& fields) {
  const EdgeId id = edge.record.get_edge(header.type);
  const Section section(id.get_forward_list());
  if (!get_local_records(range_, section, edge.record.get_forward_link()).index_entry) {
    return Outcome::WrongShard;
  }
  // This check comes first because the recorded outcome of a write with an intent is provisional.
  if (edge.observation.is_skipped != 0 || state_.intents.find_index_intent(id) != nullptr) {
    return Outcome::Busy;
  }
  const OutcomeKey request = get_request_key(header, edge.record);
  if (const auto recorded = state_.outcomes.find_outcome(request)) return *recorded;
  if (header.expiry < expiry_watermark_) return Outcome::Expired;
  if (state_.bulk.is_closed(header.type)) return Outcome::Stalled;
  if (header.operation <= EdgeOperation::Remove &&
      state_.loss_set.refuses_write(id, edge.record.time_ms, SectionKind::Index)) {
    return Outcome::Refused;
  }
  if (!satisfies_condition(edge, get_edge_condition(fields))) [[unlikely]] {
    // A duplicate must not apply later. Its sender then evaluates the condition in a new request.
    state_.outcomes.record_command_outcome(request, Outcome::Aborted);
    return make_rejection(edge_condition_index);
  }
  const Outcome outcome = decide_write(header, edge.observation, fields,
                                       {.edge = id,
                                        .version = get_version_after(expiry_watermark_),
                                        .time_ms = edge.record.time_ms,
                                        .request = request});
  if (outcome != Outcome::Refused) {
    state_.outcomes.record_command_outcome(
        request, outcome == Outcome::Pending ? Outcome::Applied : outcome);
  }
  return outcome;
}

Outcome CommandApplier::decide_write(const BeginHeader& header, const EdgeObservation& observation,
                                     const kv::CommandFields& fields, IntentRecord intent) {
  using enum EdgeOperation;
  const EdgeOperation operation = header.operation;
  const std::optional<std::string_view>& properties = fields.properties;
  const bool is_present = observation.is_present != 0;
  const bool has_same_time = is_present && observation.stored_time_ms == intent.time_ms;
  intent.overrides_loss = operation == RepairAdd || operation == RepairRemove;
  if (operation == Restore && !is_present) {
    // A client can have removed the edge since its reverse link was seen.
    intent.is_add = intent.is_restore = true;
  } else if (operation == Restore || operation == FollowIndex) {
    intent.is_repair = true;
    intent.is_add = has_same_time;
  } else if (operation == Add || operation == RepairAdd) {
    if (is_present) {
      if (!properties || get_edge_condition(fields) == EdgeCondition::Absent) {
        return Outcome::Unchanged;
      }
      store_properties(intent.edge, *properties);
      if (fields.wall_time_ms) {
        state_.changes.record_update(intent.edge, observation.stored_time_ms, fields);
      }
      return Outcome::Unchanged;
    }
    intent.is_add = true;
    intent.needs_check =
        !fields.conditions.empty() && parse_conditions(fields.conditions).needs_check();
    intent.has_properties = !properties.value_or("").empty();
  } else {
    if (operation == Remove ? !is_present : !has_same_time) return Outcome::Unchanged;
    intent.time_ms = observation.stored_time_ms;
    intent.has_properties = state_.property_types.contains(intent.edge.type);
  }
  const Section section(intent.edge.get_forward_list());
  intent.records = get_local_records(range_, section, intent.get_link());
  // A merge can join the index with a gap of ascending pages. The link then needs a Prepare, which
  // revokes the seals. An undivided list has no gap.
  if (state_.seals.is_sealed(section) && header.ignores_seals == 0 &&
      !is_list_undivided(range_, section)) [[unlikely]] {
    intent.records.link = false;
  }
  if (intent.records.link && operation <= Remove &&
      state_.loss_set.refuses_write(intent.edge, intent.time_ms, SectionKind::Forward)) {
    return Outcome::Refused;
  }
  intent.is_prepared = intent.records.link;
  if (fields.wall_time_ms) state_.changes.begin_change(intent, fields);
  new_intents_.push_back(&log_intent(intent, observation.is_indexed != 0));
  if (intent.is_add && intent.has_properties)
    store_properties(intent.edge, properties.value_or(""));
  return Outcome::Pending;
}

Intent& CommandApplier::log_intent(const IntentRecord& record, bool is_indexed) {
  ForwardRecords changed = record.records;
  // A repair removes only links that the index entry does not refer to.
  if (record.is_repair && !record.is_add) changed.index_entry = false;
  write_records(record, changed, is_indexed, record.is_add);

  // An older intent of the link has been finalized at the index entry, and no longer matters.
  const auto is_superseded = [&](const Intent& intent) {
    return intent.time_ms == record.time_ms && !intent.records.index_entry;
  };
  if (Intent* older = state_.intents.find_intent(record.edge, is_superseded)) {
    state_.intents.erase_intent(*older);
  }
  state_.last_version = std::max(state_.last_version, record.version);
  return state_.intents.add_intent(record, state_.shard.get_applying_index());
}

void CommandApplier::write_records(const IntentRecord& intent, ForwardRecords records,
                                   bool is_indexed, bool is_present) {
  const Section section(intent.edge.get_forward_list());
  if (records.link) write_link_row(batch_, section, intent.get_link(), is_present);
  // A recovery can apply the command to a part of the range that it was observed in.
  if (records.index_entry && (is_indexed || !is_list_undivided(range_, section))) {
    write_link_row(batch_, section.get_sibling(SectionKind::Index), intent.get_link(), is_present);
  }
}

void CommandApplier::store_properties(const EdgeId& edge, std::string_view properties) {
  if (!properties.empty()) state_.property_types.types.insert(edge.type);
  if (!state_.property_types.contains(edge.type)) return;
  batch_.add_mutation({storage::RowFamily::General, /*is_deletion=*/properties.empty(),
                       get_properties_key(edge).view(), properties});
}

// The command lacks the changes of the writes that were unapplied when the leader read the links.
// Each of those still has its intent, for the reason given at begin_write().
void CommandApplier::build_index(std::string_view bytes) {
  const auto header = load_value<BuildIndexHeader>(bytes.data());
  absl::btree_map<VertexId, uint64_t> times_ms;
  for (size_t index = 0; index < header.link_count; ++index) {
    const Link link = load_suffix(&bytes[sizeof(header) + (index * link_size_bytes)]);
    times_ms[link.neighbor] = link.time_ms;
  }
  // An edge has at most one such intent, so their order does not matter.
  state_.intents.visit_list_intents(header.type, header.source, [&](const Intent& intent) {
    if (!intent.records.index_entry) return;
    if (intent.is_add) {
      times_ms[intent.edge.target] = intent.time_ms;
    } else if (const auto entry = times_ms.find(intent.edge.target);
               entry != times_ms.end() && entry->second == intent.time_ms) {
      times_ms.erase(entry);
    }
  });
  const Section section(hash_vertex(header.source), header.type, SectionKind::Index);
  for (const auto& [target, time_ms] : times_ms) {
    if (section.is_position_inside({time_ms, target}, range_)) {
      write_link_row(batch_, section, {time_ms, target}, /*is_present=*/true);
    }
  }
}

Outcome CommandApplier::prepare_link(const PrepareHeader& header, const StepEdge& edge) {
  const EdgeRecord record = edge.get_record();
  const EdgeId id = record.get_edge(header.type);
  const Section section(id.get_forward_list());
  if (!section.is_position_inside(record.get_forward_link(), range_)) return Outcome::WrongShard;
  const OutcomeKey fence = get_fence_key(header, record);
  if (const auto recorded = state_.outcomes.find_outcome(fence)) return get_fence_reply(*recorded);
  if (header.expiry < expiry_watermark_) return Outcome::Expired;
  if (header.flags.is_veto != 0 ||
      (header.flags.is_client_write() &&
       state_.loss_set.refuses_write(id, record.time_ms, SectionKind::Forward, header.version))) {
    return refuse_step(fence);
  }
  if (state_.seals.is_sealed(section)) return Outcome::Busy;
  log_intent({.edge = id,
              .version = header.version,
              .time_ms = record.time_ms,
              .request = {.expiry = header.expiry},
              .records = {.link = true},
              .is_add = header.flags.is_add != 0,
              .is_repair = header.flags.is_repair != 0,
              .is_restore = header.flags.is_restore != 0,
              .is_prepared = true,
              .overrides_loss = header.flags.overrides_loss != 0},
             /*is_indexed=*/true);
  state_.outcomes.record_command_outcome(fence, Outcome::Applied);
  return Outcome::Applied;
}

// Expired means that the fence is gone, and that only the presence of the link shows the outcome.
// The leader reads that afterwards.
Outcome CommandApplier::commit_link(const CommitHeader& header, const StepEdge& edge) {
  const EdgeRecord record = edge.get_record();
  const EdgeId id = record.get_edge(header.type);
  const Section section(id.get_reverse_list());
  if (!section.is_position_inside(record.get_reverse_link(), range_)) return Outcome::WrongShard;
  const OutcomeKey fence = get_fence_key(header, record);
  if (const auto recorded = state_.outcomes.find_outcome(fence)) return get_fence_reply(*recorded);
  if (header.expiry < expiry_watermark_) return Outcome::Expired;
  if (header.mode == CommitMode::Query) return Outcome::Busy;
  const bool is_restore = header.flags.is_restore != 0;
  if (header.mode == CommitMode::Veto || (is_restore && edge.is_present == 0) ||
      (header.flags.is_client_write() &&
       state_.loss_set.refuses_write(id, record.time_ms, SectionKind::Reverse, header.version))) {
    return refuse_step(fence);
  }
  if (state_.seals.is_sealed(section)) return Outcome::Busy;
  // A restore changes no link, so it takes effect at its observation even if that is stale now.
  if (!is_restore) {
    write_link_row(batch_, section, record.get_reverse_link(), header.flags.is_add != 0);
  }
  state_.outcomes.record_command_outcome(fence, Outcome::Applied);
  return Outcome::Applied;
}

// The fence also refuses the duplicates that arrive after the repair.
Outcome CommandApplier::refuse_step(const OutcomeKey& fence) {
  state_.outcomes.record_command_outcome(fence, Outcome::Aborted);
  return Outcome::Refused;
}

Outcome CommandApplier::finalize_version(const FinalizeHeader& header, const StepEdge& edge) {
  const auto has_version = [&](const Intent& intent) { return intent.version == header.version; };
  Intent* intent = state_.intents.find_intent(edge.get_record().get_edge(header.type), has_version);
  if (intent == nullptr) return Outcome::Unchanged;
  if (can_undo_change(header.decision) && !intent->is_repair) {
    write_records(*intent, intent->records, edge.is_indexed != 0, !intent->is_add);
    for (const std::weak_ptr<ListSet>& scan : state_.undone_lists) {
      if (const auto lists = scan.lock()) lists->insert(intent->edge.get_forward_list());
    }
  }
  // After these three decisions both links have a fence for this version, or no step of it was ever
  // sent, so later versions need not exceed its expiry.
  Outcome outcome = Outcome::Aborted;
  if (header.decision == Decision::Confirm) outcome = Outcome::Applied;
  if (header.decision == Decision::CancelRestore) outcome = Outcome::Unchanged;
  if (header.decision == Decision::Refuse) outcome = Outcome::Refused;
  if ((outcome == Outcome::Aborted || outcome == Outcome::Refused) && intent->records.index_entry) {
    state_.outcomes.record_outcome(intent->request, Outcome::Aborted);
  }
  // The write has expired at the reverse shard. See get_fence_key() for why later versions must
  // show that, whatever the time of this shard.
  if (outcome == Outcome::Aborted) {
    state_.last_version = std::max(state_.last_version, get_version_after(header.expiry));
  }
  finalize_intent(*intent, outcome, can_undo_change(header.decision));
  return Outcome::Applied;
}

void CommandApplier::confirm_intents(std::string_view id_bytes) {
  constexpr size_t group_size_bytes = prefetch_distance * sizeof(IntentId);
  for (size_t offset = 0; offset < id_bytes.size(); offset += group_size_bytes) {
    const std::string_view group = id_bytes.substr(offset, group_size_bytes);
    for (ByteReader ids(group); !ids.empty();) {
      state_.intents.prefetch_intent(ids.read_value<IntentId>());
    }
    for (ByteReader ids(group); !ids.empty();) {
      Intent* intent = state_.intents.find_intent(ids.read_value<IntentId>());
      if (intent != nullptr) finalize_intent(*intent, Outcome::Applied, /*is_undone=*/false);
    }
  }
}

void CommandApplier::pass_check(IntentId id) {
  Intent* intent = state_.intents.find_intent(id);
  if (intent == nullptr) return;
  intent->needs_check = false;
  if (coordinator_ != nullptr && intent->phase == IntentPhase::Committed) {
    coordinator_->report_outcome(*intent, Outcome::Applied);
  }
}

void CommandApplier::finalize_intent(Intent& intent, Outcome outcome, bool is_undone) {
  if (intent.change_version != 0 && !is_undone) state_.changes.record_change(intent);
  const bool is_present = intent.is_add == (outcome == Outcome::Applied);
  if (intent.has_properties && !is_present) {
    batch_.delete_row(storage::RowFamily::General, get_properties_key(intent.edge).view());
  }
  if (coordinator_ != nullptr) coordinator_->report_outcome(intent, outcome);
  state_.intents.erase_intent(intent);
}

void CommandApplier::claim_type(const ClaimTypeHeader& header, const kv::Responder* responder) {
  TypeClaims& claims = state_.type_claims;
  if (header.records_claim != 0) claims.try_emplace(header.type, header.name_hash);
  if (responder == nullptr) return;
  const auto claim = claims.find(header.type);
  const bool has_other_name = claim != claims.end() && claim->second != header.name_hash;
  state_.shard.send_reply(*responder, encode(TypeClaimReply{has_other_name, range_.end}));
}

void CommandApplier::update_loss(const LossUpdate& update) {
  LossSet& loss_set = state_.loss_set;
  if (update.converts_legacy_losses) return legacy::convert_losses(loss_set);
  if (update.loss.phase == LossPhase::LegacyCleaning) {
    loss_set.advance_phase(LossPhase::LegacyUnrepaired, update.loss);
  } else if (update.loss.phase != LossPhase::Repaired) {
    Loss loss = update.loss;
    loss.max_lost_version = get_version_after(expiry_watermark_);
    // A recovery can apply the command to a part of the range that it was proposed for.
    loss_set = LossSet{{loss}}.select_losses(range_);
    state_.shard.record_loss();
    state_.changes.record_loss(loss.id);
  } else {
    loss_set.advance_phase(LossPhase::LegacyCleaning, update.loss);
    loss_set.advance_phase(LossPhase::Inherited, update.loss);
    loss_set.advance_phase(LossPhase::Unrepaired, update.loss);
  }
}

void prefetch_command_state(const ShardState& state, std::span<const std::string_view> commands,
                            ByteBuffer* row_keys) {
  size_t remaining_count = row_keys != nullptr ? max_prefetched_row_count : 0;
  const auto add_row = [&](const ListId& list, Link link) {
    row_keys->append_string(get_row_key(Section(list), link).view());
    --remaining_count;
  };
  for (const std::string_view bytes : commands) {
    const auto kind = load_value<CommandKind>(bytes.data());
    if (kind == CommandKind::ConfirmIntents) {
      for (ByteReader ids(bytes.substr(sizeof(kind), prefetch_distance * sizeof(IntentId)));
           !ids.empty();) {
        state.intents.prefetch_bucket(ids.read_value<IntentId>());
      }
    } else if (kind == CommandKind::Begin) {
      const BeginCommand command(bytes);
      const BeginHeader& header = command.get_header();
      const EdgeRecord first = command.get_edge(0).record;
      state.outcomes.prefetch_outcome(get_request_key(header, first));
      state.intents.prefetch_buckets(first.get_edge(header.type));
      for (size_t index = 0; index < header.edge_count && remaining_count > 0; ++index) {
        const auto [record, observation] = command.get_edge(index);
        const bool is_add = header.operation == EdgeOperation::Add;
        if (observation.is_skipped != 0 || is_add == (observation.is_present != 0)) continue;
        add_row(record.get_edge(header.type).get_forward_list(),
                {is_add ? record.time_ms : observation.stored_time_ms, record.target});
      }
    } else if (kind == CommandKind::Commit) {
      const CommitCommand command(bytes);
      const CommitHeader& header = command.get_header();
      state.outcomes.prefetch_outcome(get_fence_key(header, command.get_edge(0).get_record()));
      for (size_t index = 0; index < header.edge_count && remaining_count > 0; ++index) {
        const EdgeRecord record = command.get_edge(index).get_record();
        add_row(record.get_edge(header.type).get_reverse_list(), record.get_reverse_link());
      }
    }
  }
}

}  // namespace hivegraph::graph
