#include "graph/shard/command_applier.h"

#include "base/codec.h"
#include "graph/shard/later_commands.h"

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
  if (state_.shard.lacks_keys() && !id_bytes.empty()) {
    for (ByteReader ids(id_bytes); !ids.empty();) {
      state_.get_intent_estimator()->confirm_intent(ids.read_value<IntentId>());
    }
    for (Intent* intent : state_.intents.list_intents()) {
      if (!is_undone_later(state_.shard, *intent)) finalize_intent(*intent, Outcome::Applied);
    }
    return;
  }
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
  if (update.sets_repair_version) {
    state_.loss_set.repair_version = get_version_after(progress_.expiry_watermark);
    state_.loss_set.repaired_ranges.clear();
    return;
  }
  if (update.loss.phase == LossPhase::Unrepaired) {
    // A recovery can apply the command to a part of the range that it was proposed for.
    state_.loss_set.losses = {update.loss};
    state_.loss_set = state_.loss_set.select_losses(storage_.range);
    state_.shard.record_loss();
    return;
  }
  for (const std::string& key : update.tombstone_keys) {
    if (find_loss(state_.loss_set.losses, key, LossPhase::Cleaning) != nullptr) put_value(key, {});
  }
  state_.loss_set.advance_phase(update.loss);
}

const Loss* CommandApplier::find_unrepaired_loss(const EdgeId& edge) const {
  const std::vector<Loss>& losses = state_.loss_set.losses;
  if (losses.empty()) return nullptr;
  return find_loss(losses, get_tombstone_key(edge).view(), LossPhase::Unrepaired);
}

std::optional<bool> CommandApplier::has_tombstone(const EdgeId& edge, uint64_t add_version) const {
  const Loss* loss = find_unrepaired_loss(edge);
  if (loss == nullptr) return false;
  return storage_.data.read_keys([&]() -> std::optional<bool> {
    const auto value = storage_.data.find(get_tombstone_key(edge).view());
    if (!value) return std::nullopt;
    if (value->empty() || add_version == 0) return !value->empty();
    if (value->size() != sizeof(Tombstone)) return false;
    // The shard has lost no add since its latest loss, so that case depends on no clock.
    const auto tombstone = load_value<Tombstone>(value->data());
    return tombstone.loss_id == loss->id || tombstone.version > add_version;
  });
}

std::optional<bool> CommandApplier::is_known_removed(const WriteCommand& command,
                                                     const EdgeId& edge) const {
  // If neither shard has recorded a loss, the reverse link can be the last copy of an add.
  if (find_unrepaired_loss(edge) == nullptr) return command.get_header().is_reverse_unrepaired != 0;
  const std::string_view version = command.get_properties();
  return has_tombstone(edge, version.empty() ? 0 : load_value<uint64_t>(version.data()));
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
  const bool lacks_keys = state_.shard.lacks_keys();
  if (lacks_keys && is_resent_later(state_.shard, header, record)) return Outcome::Busy;
  // Without an open intent, an equal later write is a separate request.
  if (lacks_keys && state_.get_intent_estimator()->has_intent(edge, progress_.expiry_watermark) &&
      has_equal_later_write(state_.shard, command, record)) {
    return Outcome::Busy;
  }
  // This check comes first because the recorded outcome of a write with an intent is provisional.
  const auto is_on_index = [](const Intent& intent) { return intent.records.index_entry; };
  if (Intent* earlier = state_.intents.find_intent(edge, is_on_index)) {
    if (!lacks_keys || is_undone_later(state_.shard, *earlier)) return Outcome::Busy;
    // Writes of the lost lists have shifted the versions, so its Confirm can have missed it.
    finalize_intent(*earlier, Outcome::Applied);
  }
  const OutcomeKey request = get_outcome_key(header, record);
  if (const auto recorded = state_.outcomes.find_outcome(request)) return recorded;
  if (header.expiry < progress_.expiry_watermark) return Outcome::Expired;

  const IntentRecord intent{.edge = edge,
                            .version = get_version_after(progress_.expiry_watermark),
                            .time_ms = record.time_ms,
                            .request = request,
                            .is_add = header.is_add != 0,
                            .is_repair = header.is_repair != 0};
  const std::optional<Outcome> outcome = decide_write(command, intent, list);
  if (!outcome) return std::nullopt;
  state_.outcomes.record_command_outcome(
      header, request, *outcome == Outcome::Pending ? Outcome::Applied : *outcome);
  if (intent.is_add || intent.is_repair) return outcome;
  if (const Loss* loss = find_unrepaired_loss(intent.edge)) {
    // The removal cannot find links whose times the index has lost. If it aborts, the index entry
    // returns and takes precedence.
    const Tombstone tombstone{loss->id, intent.version};
    put_value(get_tombstone_key(intent.edge).view(),
              header.uses_add_records != 0 ? view_bytes(tombstone) : "1");
  } else if (header.uses_add_records != 0) {
    state_.loss_set.has_removal_without_tombstone = true;
  }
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
    const auto is_removed = intent.is_add ? is_known_removed(command, intent.edge) : true;
    if (!is_removed) return std::nullopt;
    intent.is_add = !*is_removed;
    if (intent.is_add && command.get_header().skips_restore != 0) return Outcome::Unchanged;
    // A client can have removed the edge since its reverse link was seen.
    intent.is_restore = intent.is_add;
    intent.is_repair = !intent.is_add;
  } else if (intent.is_add == exists) {
    if (command.get_header().has_properties != 0) store_properties(intent.edge, properties, list);
    return Outcome::Unchanged;
  } else {
    if (exists) intent.time_ms = stored->time_ms;
    intent.has_properties = intent.is_add ? !properties.empty() : stored->may_have_properties != 0;
    if (command.get_header().uses_add_records != 0) {
      const std::optional<bool> is_found = has_tombstone(intent.edge, /*add_version=*/0);
      if (!is_found) return std::nullopt;
      intent.has_tombstone = *is_found;
    }
  }
  intent.records = list.get_local_records(intent.get_link());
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
  if (OpenIntentEstimator* estimator = state_.get_intent_estimator();
      estimator != nullptr && !has_lost_key(state_.shard, record)) {
    estimator->add_intent(record);
  }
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
  if (state_.outcomes.find_outcome(fence)) return Outcome::Applied;
  if (header.expiry < progress_.expiry_watermark) return Outcome::Expired;
  if (state_.seals.is_sealed(Section(edge.get_forward_list()))) return Outcome::Busy;

  const IntentRecord intent{.edge = edge,
                            .version = header.version,
                            .time_ms = record.time_ms,
                            .request = {.expiry = header.expiry},
                            .records = {.link = true},
                            .is_add = header.is_add != 0,
                            .is_repair = header.is_repair != 0,
                            .is_restore = header.is_restore != 0,
                            .is_prepared = true};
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
  if (const auto recorded = state_.outcomes.find_outcome(fence)) {
    return *recorded == Outcome::Aborted ? Outcome::Refused : Outcome::Applied;
  }

  BlockList list(storage_, section);
  const bool is_add = header.is_add != 0;
  const bool has_expired = header.expiry < progress_.expiry_watermark;
  if (has_expired || header.is_restore != 0) {
    const std::optional<bool> is_found =
        storage_.data.read_keys([&] { return contains_link(list, link); });
    if (!is_found) return std::nullopt;
    if (has_expired) return *is_found == is_add ? Outcome::Unchanged : Outcome::Aborted;
    if (!*is_found && header.step == WriteStep::Commit) {
      state_.outcomes.record_command_outcome(header, fence, Outcome::Aborted);
      return Outcome::Refused;
    }
  }
  if (header.step == WriteStep::Query || state_.seals.is_sealed(section)) return Outcome::Busy;
  const auto change_list = [&] {
    if (!list.load_header() || !list.set_presence(link, is_add)) return false;
    split_policy_.observe_list(list);
    if (header.uses_add_records != 0) {
      storage_.data.put(get_add_record_key(section.get_position_key(link).view()).view(),
                        is_add ? view_bytes(header.version) : "");
    }
    return true;
  };
  if (!storage_.data.write_keys(change_list)) return std::nullopt;
  state_.outcomes.record_command_outcome(header, fence, Outcome::Applied);
  return Outcome::Applied;
}

std::optional<Outcome> CommandApplier::finalize_version(const WriteHeader& header,
                                                        const EdgeRecord& record) {
  if (OpenIntentEstimator* estimator = state_.get_intent_estimator()) {
    estimator->erase_intent(record.get_edge(header.type));
  }
  const auto has_version = [&](const Intent& intent) {
    if (state_.shard.lacks_keys() && intent.records.index_entry && is_undo_step(header.step)) {
      return is_undone_by(intent, header, record);
    }
    return intent.version == header.version;
  };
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
