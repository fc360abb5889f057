#include "graph/shard/command_applier.h"

#include "base/codec.h"
#include "graph/shard/legacy_losses.h"

namespace hivegraph::graph {
namespace {

uint64_t get_version_after(ClusterTime time) {
  return static_cast<uint64_t>(time.time_since_epoch().count()) + 1;
}

struct IndexEntry {
  uint64_t time_ms : 62;
  uint64_t exists : 1;
  uint64_t may_have_properties : 1;
};

std::optional<IndexEntry> read_index_entry(ForwardList& list, VertexId target) {
  std::optional<uint64_t> time_ms;
  if (!list.load_headers() || !list.find_time(target, time_ms)) return std::nullopt;
  return IndexEntry{time_ms.value_or(0), static_cast<uint64_t>(time_ms.has_value()),
                    static_cast<uint64_t>(list.may_have_properties())};
}

std::optional<bool> contains_link(BlockList& list, Link link) {
  const auto position = list.load_header() ? list.find_link(link) : std::nullopt;
  return position ? std::optional(position->is_found) : std::nullopt;
}

Outcome get_fence_reply(Outcome recorded) {
  return recorded == Outcome::Aborted ? Outcome::Refused : Outcome::Applied;
}

}  // namespace

CommandApplier::CommandApplier(ShardState& state, CommandLoader& loader, SplitPolicy& split_policy,
                               Coordinator* coordinator)
    : state_(state),
      progress_(state.command_progress),
      loader_(loader),
      split_policy_(split_policy),
      coordinator_(coordinator),
      storage_(state.get_storage()) {}

kv::Progress CommandApplier::apply_command(std::string_view bytes, const kv::Responder* responder) {
  if (coordinator_ != nullptr) state_.undecided_links.clear();
  if (progress_.edge_index == 0) progress_.expiry_watermark = state_.get_expiry_watermark();
  if (const auto step = load_value<WriteStep>(bytes.data()); step == WriteStep::ConfirmById) {
    confirm_intents(bytes.substr(1));
  } else if (step == WriteStep::Seal) {
    state_.seals.holder_keys.emplace(bytes.substr(sizeof(WriteHeader)));
  } else if (step == WriteStep::Unseal) {
    state_.seals.holder_keys.clear();
  } else if (step == WriteStep::ClaimType) {
    claim_type(WriteCommand(bytes).get_header(), responder);
  } else if (step == WriteStep::UpdateLoss) {
    update_loss(decode_trusted<LossUpdate>(bytes.substr(sizeof(WriteHeader))));
    if (responder != nullptr) state_.shard.send_reply(*responder, "");
  } else {
    const WriteCommand command(bytes);
    if (!apply_records(command)) return kv::Progress::Blocked;
    if (coordinator_ != nullptr) {
      coordinator_->handle_applied(bytes, responder, state_.command_outcomes,
                                   state_.command_intents);
    }
    progress_.edge_index = 0;
    state_.command_outcomes.clear();
    state_.command_intents.clear();
  }
  loader_.finish_command();
  state_.outcomes.remove_expired(progress_.expiry_watermark);
  return kv::Progress::Done;
}

void CommandApplier::confirm_intents(std::string_view id_bytes) {
  constexpr size_t batch_size_bytes = CommandLoader::batch_size * sizeof(IntentId);
  for (size_t offset = 0; offset < id_bytes.size(); offset += batch_size_bytes) {
    const std::string_view batch = id_bytes.substr(offset, batch_size_bytes);
    for (ByteReader ids(batch); !ids.empty();)
      state_.intents.prefetch_intent(ids.read_value<IntentId>());
    for (ByteReader ids(batch); !ids.empty();) {
      Intent* intent = state_.intents.find_intent(ids.read_value<IntentId>());
      if (intent != nullptr) finalize_intent(*intent, Outcome::Applied);
    }
  }
}

void CommandApplier::claim_type(const WriteHeader& header, const kv::Responder* responder) {
  TypeClaims& claims = state_.type_claims;
  if (header.is_add != 0) claims.try_emplace(header.type, header.version);
  if (responder == nullptr) return;
  const auto claim = claims.find(header.type);
  const bool has_other_name = claim != claims.end() && claim->second != header.version;
  state_.shard.send_reply(*responder, encode(TypeClaimReply{has_other_name, storage_.range.end}));
}

void CommandApplier::update_loss(const LossUpdate& update) {
  LossSet& loss_set = state_.loss_set;
  if (update.is_legacy_repair_version) return;
  if (update.converts_legacy_losses) return legacy::convert_losses(loss_set);
  if (update.loss.needs_repair() || update.loss.phase == LossPhase::LegacyUnrepaired) {
    // A recovery can apply the command to a part of the range that it was proposed for.
    loss_set = LossSet{{update.loss}}.select_losses(storage_.range);
    state_.shard.record_loss();
  } else if (legacy::has_losses(loss_set)) {
    legacy::advance_repair(state_, update);
  } else {
    loss_set.advance_phase(LossPhase::Inherited, update.loss);
    loss_set.advance_phase(LossPhase::Unrepaired, update.loss);
  }
}

bool CommandApplier::is_refused(const WriteHeader& header, const EdgeRecord& record,
                                SectionKind kind) const {
  return state_.loss_set.refuses_write(record.get_edge(header.type), record.time_ms, kind) &&
         header.is_client_write();
}

bool CommandApplier::apply_records(const WriteCommand& command) {
  const size_t edge_count = command.get_header().edge_count;
  if (progress_.edge_index == 0) state_.outcomes.begin_command(command.get_header());
  for (uint32_t& index = progress_.edge_index; index < edge_count; ++index) {
    if (index == state_.edge_index_limit) return false;
    if (!storage_.data.is_replaying_effects()) loader_.prepare_edge(command, index);
    const std::optional<Outcome> outcome = storage_.data.attempt_step(
        [&] { return apply_record(command, command.get_record(index)); });
    if (!outcome) {
      loader_.handle_blocked_edge(command, index);
      return false;
    }
    state_.command_outcomes.push_back(*outcome);
  }
  return true;
}

std::optional<Outcome> CommandApplier::apply_record(const WriteCommand& command,
                                                    const EdgeRecord& record) {
  switch (const WriteHeader& header = command.get_header(); header.step) {
    case WriteStep::Begin:
      return begin_write(command, record);
    case WriteStep::Prepare:
      return prepare_link(header, record);
    case WriteStep::Commit:
    case WriteStep::Query:
    case WriteStep::Veto:
      return commit_link(header, record);
    default:
      return finalize_version(header, record);
  }
}

std::optional<Outcome> CommandApplier::begin_write(const WriteCommand& command,
                                                   const EdgeRecord& record) {
  const WriteHeader& header = command.get_header();
  const EdgeId edge = record.get_edge(header.type);
  ForwardList list(storage_, Section(edge.get_forward_list()));
  if (!list.get_local_records(record.get_forward_link()).index_entry) return Outcome::WrongShard;
  // This check comes first because the recorded outcome of a write with an intent is provisional.
  const auto is_on_index = [](const Intent& intent) { return intent.records.index_entry; };
  if (state_.intents.find_intent(edge, is_on_index) != nullptr) return Outcome::Busy;
  const OutcomeKey request = get_outcome_key(header, record);
  if (const auto recorded = state_.outcomes.find_outcome(request)) return recorded;
  if (header.expiry < progress_.expiry_watermark) return Outcome::Expired;
  if (is_refused(header, record, SectionKind::Index)) return Outcome::Refused;

  const IntentRecord intent{.edge = edge,
                            .version = get_version_after(progress_.expiry_watermark),
                            .time_ms = record.time_ms,
                            .request = request,
                            .is_add = header.is_add != 0,
                            .is_repair = header.is_repair != 0,
                            .overrides_loss = header.overrides_loss != 0};
  const std::optional<Outcome> outcome = decide_write(command, intent, list);
  if (!outcome || *outcome == Outcome::Refused) return outcome;
  state_.outcomes.record_command_outcome(
      header, request, *outcome == Outcome::Pending ? Outcome::Applied : *outcome);
  if (!intent.is_add && !intent.is_repair)
    legacy::store_tombstone(state_, header, edge, intent.version);
  return outcome;
}

std::optional<Outcome> CommandApplier::decide_write(const WriteCommand& command,
                                                    IntentRecord intent, ForwardList& list) {
  const std::optional<IndexEntry> stored =
      storage_.data.read_keys([&] { return read_index_entry(list, intent.edge.target); });
  if (!stored) return std::nullopt;
  const bool exists = stored->exists != 0;
  const std::string_view properties = intent.is_repair ? "" : command.get_properties();
  if (intent.is_repair && exists) {
    intent.is_add = stored->time_ms == intent.time_ms;
  } else if (intent.is_repair) {
    const auto is_removed =
        intent.is_add ? legacy::is_known_removed(state_, command, intent.edge) : true;
    if (!is_removed) return std::nullopt;
    intent.is_add = !*is_removed;
    if (intent.is_add && intent.overrides_loss) return Outcome::Unchanged;
    // A client can have removed the edge since its reverse link was seen.
    intent.is_restore = intent.is_add;
    intent.is_repair = !intent.is_add;
  } else if (intent.is_add == exists) {
    if (command.get_header().has_properties != 0) store_properties(intent.edge, properties, list);
    return Outcome::Unchanged;
  } else if (intent.overrides_loss && exists && stored->time_ms != intent.time_ms) {
    return Outcome::Unchanged;
  } else {
    if (exists) intent.time_ms = stored->time_ms;
    intent.has_properties = intent.is_add ? !properties.empty() : stored->may_have_properties != 0;
    if (!legacy::observe_tombstone(state_, command.get_header(), intent.edge)) return std::nullopt;
  }
  intent.records = list.get_local_records(intent.get_link());
  const EdgeRecord record{intent.edge.source, intent.edge.target, intent.time_ms};
  if (intent.records.link && is_refused(command.get_header(), record, SectionKind::Forward)) {
    return Outcome::Refused;
  }
  intent.is_prepared = intent.records.link;
  Intent* logged = log_intent(intent, list);
  if (logged == nullptr) return std::nullopt;
  if (!properties.empty()) store_properties(intent.edge, properties, list);
  state_.command_intents.push_back(logged);
  return Outcome::Pending;
}

Intent* CommandApplier::log_intent(const IntentRecord& record, ForwardList& list) {
  ForwardRecords changed = record.records;
  // A repair removes only links that the index entry does not refer to.
  if (record.is_repair && !record.is_add) changed.index_entry = false;
  const auto change_list = [&] {
    if (!list.set_presence(record.get_link(), changed, record.is_add)) return false;
    split_policy_.observe_list(list.get_links());
    split_policy_.observe_list(list.get_index());
    return true;
  };
  if (!storage_.data.write_keys(change_list)) return nullptr;

  // An older intent of the link has been finalized at the index entry, and no longer matters.
  const auto is_superseded = [&](const Intent& intent) {
    return intent.time_ms == record.time_ms && !intent.records.index_entry;
  };
  if (Intent* older = state_.intents.find_intent(record.edge, is_superseded)) {
    state_.intents.erase_intent(*older);
  }
  state_.last_version = std::max(state_.last_version, record.version);
  return &state_.intents.add_intent(record, state_.shard.get_applying_index());
}

void CommandApplier::store_properties(const EdgeId& edge, std::string_view properties,
                                      ForwardList& list) const {
  storage_.data.write_keys([&] {
    if (!properties.empty()) list.mark_properties();
    if (list.may_have_properties()) storage_.data.put(get_properties_key(edge).view(), properties);
    return true;
  });
}

void CommandApplier::put_value(std::string_view key, std::string_view value) const {
  storage_.data.write_keys([&] {
    storage_.data.put(key, value);
    return true;
  });
}

std::optional<Outcome> CommandApplier::prepare_link(const WriteHeader& header,
                                                    const EdgeRecord& record) {
  const EdgeId edge = record.get_edge(header.type);
  ForwardList list(storage_, Section(edge.get_forward_list()));
  if (!list.get_local_records(record.get_forward_link()).link) return Outcome::WrongShard;
  const OutcomeKey fence = get_outcome_key(header, record);
  if (const auto recorded = state_.outcomes.find_outcome(fence)) return get_fence_reply(*recorded);
  if (header.expiry < progress_.expiry_watermark) return Outcome::Expired;
  if (is_refused(header, record, SectionKind::Forward)) return refuse_step(header, fence);
  if (state_.seals.is_sealed(Section(edge.get_forward_list()))) return Outcome::Busy;

  const IntentRecord intent{.edge = edge,
                            .version = header.version,
                            .time_ms = record.time_ms,
                            .request = {.expiry = header.expiry},
                            .records = {.link = true},
                            .is_add = header.is_add != 0,
                            .is_repair = header.is_repair != 0,
                            .is_restore = header.is_restore != 0,
                            .is_prepared = true,
                            .overrides_loss = header.overrides_loss != 0};
  if (!storage_.data.write_keys([&] { return list.load_headers(); }) ||
      log_intent(intent, list) == nullptr)
    return std::nullopt;
  state_.outcomes.record_command_outcome(header, fence, Outcome::Applied);
  return Outcome::Applied;
}

std::optional<Outcome> CommandApplier::commit_link(const WriteHeader& header,
                                                   const EdgeRecord& record) {
  const Section section(record.get_edge(header.type).get_reverse_list());
  const Link link = record.get_reverse_link();
  if (!section.is_position_inside(link, storage_.range)) return Outcome::WrongShard;
  const OutcomeKey fence = get_outcome_key(header, record);
  if (const auto recorded = state_.outcomes.find_outcome(fence)) return get_fence_reply(*recorded);

  BlockList list(storage_, section);
  const bool is_add = header.is_add != 0;
  const bool has_expired = header.expiry < progress_.expiry_watermark;
  if (has_expired || header.is_restore != 0) {
    const std::optional<bool> is_found =
        storage_.data.read_keys([&] { return contains_link(list, link); });
    if (!is_found) return std::nullopt;
    if (has_expired) return *is_found == is_add ? Outcome::Unchanged : Outcome::Aborted;
    if (!*is_found && header.step == WriteStep::Commit) return refuse_step(header, fence);
  }
  if (header.step == WriteStep::Query) return Outcome::Busy;
  if (header.step == WriteStep::Veto || is_refused(header, record, SectionKind::Reverse)) {
    return refuse_step(header, fence);
  }
  if (state_.seals.is_sealed(section)) return Outcome::Busy;
  const auto change_list = [&] {
    if (!list.load_header() || !list.set_presence(link, is_add)) return false;
    split_policy_.observe_list(list);
    legacy::store_add_record(storage_.data, header, record);
    return true;
  };
  if (!storage_.data.write_keys(change_list)) return std::nullopt;
  state_.outcomes.record_command_outcome(header, fence, Outcome::Applied);
  return Outcome::Applied;
}

// The fence also refuses the duplicates that arrive after the repair.
Outcome CommandApplier::refuse_step(const WriteHeader& header, const OutcomeKey& fence) {
  state_.outcomes.record_command_outcome(header, fence, Outcome::Aborted);
  return Outcome::Refused;
}

std::optional<Outcome> CommandApplier::finalize_version(const WriteHeader& header,
                                                        const EdgeRecord& record) {
  const auto has_version = [&](const Intent& intent) { return intent.version == header.version; };
  Intent* intent = state_.intents.find_intent(record.get_edge(header.type), has_version);
  if (intent == nullptr) return Outcome::Unchanged;
  if (header.step == WriteStep::Confirm) {
    finalize_intent(*intent, Outcome::Applied);
    return Outcome::Applied;
  }
  const bool keeps_change = intent->is_repair || header.step == WriteStep::ExpireRepair;
  if (!keeps_change && !undo_change(*intent)) return std::nullopt;
  if (header.step == WriteStep::CancelRestore) {
    // Both links have a fence for this version, so later versions need not exceed its expiry.
    finalize_intent(*intent, Outcome::Unchanged);
    return Outcome::Applied;
  }
  if (intent->records.index_entry)
    state_.outcomes.record_outcome(intent->request, Outcome::Aborted);
  if (header.step == WriteStep::Refuse) {
    finalize_intent(*intent, Outcome::Refused);  // As above, both links have a fence.
    return Outcome::Applied;
  }
  // The write has expired at the reverse shard. See get_outcome_key() for why later versions must
  // show that, whatever the time of this shard.
  state_.last_version = std::max(state_.last_version, get_version_after(header.expiry));
  finalize_intent(*intent, Outcome::Aborted);
  return Outcome::Applied;
}

bool CommandApplier::undo_change(const Intent& intent) {
  ForwardList list(storage_, Section(intent.edge.get_forward_list()));
  const auto restore_list = [&] {
    if (!list.load_headers() ||
        !list.set_presence(intent.get_link(), intent.records, !intent.is_add)) {
      return false;
    }
    if (!intent.is_add && intent.has_properties) list.mark_properties();
    return true;
  };
  if (!storage_.data.write_keys(restore_list)) return false;
  if (!intent.is_add) ++state_.undone_removal_count;
  return true;
}

void CommandApplier::finalize_intent(Intent& intent, Outcome outcome) {
  const bool is_present = intent.is_add == (outcome == Outcome::Applied);
  if (intent.has_properties && !is_present) put_value(get_properties_key(intent.edge).view(), {});
  if (coordinator_ != nullptr) coordinator_->report_outcome(intent, outcome);
  state_.intents.erase_intent(intent);
}

}  // namespace hivegraph::graph
