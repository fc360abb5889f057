#include "legacy/graph_commands.h"

#include "base/codec.h"
#include "graph/shard/command_applier.h"
#include "graph/shard/graph_state_machine.h"

namespace hivegraph::graph::legacy {
namespace {

using storage::RowFamily;

// During an unrepaired loss, store versions 5 and 6 recorded each removal in one of these. Version
// 5 wrote one byte instead.
struct Tombstone {
  uint64_t loss_id = 0;
  uint64_t version = 0;
};

struct StoredLossUpdate {
  Loss loss;
  std::vector<std::string> tombstone_keys;
  bool sets_repair_version = false;  // Nothing reads that version any more.
};

// Applies one step of one command. A call that returns false has changed nothing, and waits for a
// load.
class Translator {
 public:
  Translator(ShardState& state, storage::RowReader& rows, storage::MutationBatch& batch)
      : state_(state),
        range_(state.shard.get_descriptor().range),
        watermark_(state.legacy_progress.expiry_watermark),
        rows_(rows),
        batch_(batch) {}

  // Returns the outcome of the command's edge, if it has one.
  Outcome apply_command(const auto&... parts) {
    std::string command;
    (command.append(parts), ...);
    CommandApplier applier(state_, watermark_, batch_, /*coordinator=*/nullptr);
    applier.apply_command(command, /*responder=*/nullptr);
    return applier.get_outcomes().empty() ? Outcome::Applied : applier.get_outcomes().front();
  }

  void update_loss(const StoredLossUpdate& update) {
    if (update.sets_repair_version) return;
    if (update.loss.phase == LossPhase::LegacyUnrepaired) {
      apply_command(view_bytes(CommandKind::UpdateLoss), encode(LossUpdate{update.loss}));
      return;
    }
    for (const std::string& key : update.tombstone_keys) {
      if (find_loss(state_.loss_set.losses, key, LossPhase::LegacyCleaning) != nullptr) {
        batch_.delete_row(RowFamily::General, key);
      }
    }
    const bool is_repaired = update.loss.phase == LossPhase::Repaired;
    state_.loss_set.advance_phase(
        is_repaired ? LossPhase::LegacyCleaning : LossPhase::LegacyUnrepaired, update.loss);
  }

  bool apply_edge(const CommandHeader& header, const EdgeRecord& record, std::string_view suffix) {
    const WriteFlags flags{header.is_add, header.is_repair, header.is_restore};
    const StepEdge edge{record.source, record.target, record.time_ms};
    switch (header.step) {
      case Step::Begin:
        return begin_write(header, record, suffix);
      case Step::Prepare:
        apply_command(view_bytes(PrepareHeader{CommandKind::Prepare, flags, header.type, 1,
                                               header.version, header.expiry}),
                      view_bytes(edge));
        return true;
      case Step::Commit:
      case Step::Query:
        return commit_link(header, flags, edge);
      case Step::Confirm:
        return finalize_version(header, Decision::Confirm, edge);
      case Step::Abort:
        return finalize_version(header, Decision::Abort, edge);
      case Step::CancelRestore:
        return finalize_version(header, Decision::CancelRestore, edge);
      case Step::ExpireRepair:
        return finalize_version(header, Decision::ExpireRepair, edge);
      default:
        fail_check(__FILE__, __LINE__, "unknown legacy step {}", static_cast<int>(header.step));
    }
  }

 private:
  bool begin_write(const CommandHeader& old_header, const EdgeRecord& record,
                   std::string_view suffix) {
    const EdgeId edge = record.get_edge(old_header.type);
    if (!range_.contains(record.get_key(edge.type, SectionKind::Index).view()) ||
        state_.intents.find_index_intent(edge) != nullptr) {
      return true;  // The command would change nothing.
    }
    ForwardList list(rows_, range_, state_.intents, edge.get_forward_list());
    std::optional<uint64_t> time_ms;
    if (!list.load_list() || !list.find_time(edge.target, time_ms)) return false;
    const auto operation = choose_operation(old_header, edge, time_ms.has_value(), suffix);
    if (!operation) return false;

    const BeginHeader header{.operation = *operation,
                             .type = edge.type,
                             .edge_count = 1,
                             .sender = old_header.sender,
                             .first_sequence = old_header.version,
                             .expiry = old_header.expiry};
    const EdgeObservation observation{time_ms.value_or(0),
                                      static_cast<uint64_t>(time_ms.has_value()),
                                      static_cast<uint64_t>(list.is_indexed())};
    ByteBuffer fields;
    if (old_header.has_properties != 0)
      kv::append_field(fields, kv::CommandField::Properties, suffix);
    const bool is_new = is_new_key({header.expiry, header.first_sequence, header.sender},
                                   get_request_key(header, record));
    const Outcome outcome = apply_command(
        view_bytes(header), view_bytes(BeginEdge{record, observation}), fields.view());
    index_if_full(list);
    const Loss* loss = find_unrepaired_loss(edge);
    if (loss != nullptr && is_new && outcome != Outcome::Expired && old_header.is_add == 0 &&
        old_header.is_repair == 0) {
      const Tombstone tombstone{loss->id, get_version_after(watermark_)};
      batch_.put_row(RowFamily::General, get_tombstone_key(edge).view(),
                     old_header.uses_add_records != 0 ? view_bytes(tombstone) : "1");
    }
    return true;
  }

  std::optional<EdgeOperation> choose_operation(const CommandHeader& header, const EdgeId& edge,
                                                bool is_present, std::string_view suffix) {
    using enum EdgeOperation;
    if (header.is_repair == 0) return header.is_add != 0 ? Add : Remove;
    if (is_present || header.is_add == 0) return FollowIndex;
    const std::optional<bool> is_removed = is_known_removed(header, edge, suffix);
    if (!is_removed) return std::nullopt;
    if (*is_removed) return FollowIndex;
    return header.skips_restore != 0 ? Remove : Restore;  // The removal changes nothing.
  }

  // For an edge that has a reverse link and no index entry.
  std::optional<bool> is_known_removed(const CommandHeader& header, const EdgeId& edge,
                                       std::string_view add_version) {
    const Loss* loss = find_unrepaired_loss(edge);
    if (loss == nullptr) return header.is_reverse_unrepaired != 0;
    const std::optional<std::string_view> value = rows_.find_row(get_tombstone_key(edge).view());
    if (!value) return std::nullopt;
    const uint64_t version = add_version.empty() ? 0 : load_value<uint64_t>(add_version.data());
    if (value->empty() || version == 0) return !value->empty();
    if (value->size() != sizeof(Tombstone)) return false;
    const auto tombstone = load_value<Tombstone>(value->data());
    return tombstone.loss_id == loss->id || tombstone.version > version;
  }

  const Loss* find_unrepaired_loss(const EdgeId& edge) const {
    return find_loss(state_.loss_set.losses, get_tombstone_key(edge).view(),
                     LossPhase::LegacyUnrepaired);
  }

  bool is_new_key(const OutcomeBatch::Id& id, const OutcomeKey& key) {
    state_.outcomes.begin_command(id, /*edge_count=*/1);
    return !state_.outcomes.find_outcome(key);
  }

  bool commit_link(const CommandHeader& old_header, WriteFlags flags, StepEdge edge) {
    const EdgeRecord record = edge.get_record();
    const Link link = record.get_reverse_link();
    const Section section(record.get_edge(old_header.type).get_reverse_list());
    if (flags.is_restore != 0) {
      const std::optional<bool> is_present = SectionRows(rows_, section).has_links({link, link});
      if (!is_present) return false;
      edge.is_present = static_cast<uint64_t>(*is_present);
    }
    const CommitHeader header{
        .flags = flags,
        .type = old_header.type,
        .edge_count = 1,
        .mode = old_header.step == Step::Query ? CommitMode::Query : CommitMode::Commit,
        .version = old_header.version,
        .expiry = old_header.expiry};
    const bool is_new = is_new_key(OutcomeBatch::Id::for_fences(header.expiry, header.version),
                                   get_fence_key(header, record));
    if (apply_command(view_bytes(header), view_bytes(edge)) == Outcome::Applied && is_new &&
        old_header.uses_add_records != 0) {
      const bool is_deletion = flags.is_add == 0;
      batch_.add_mutation({RowFamily::General, is_deletion,
                           get_add_record_key(section.get_position_key(link).view()).view(),
                           is_deletion ? "" : view_bytes(header.version)});
    }
    return true;
  }

  bool finalize_version(const CommandHeader& header, Decision decision, StepEdge edge) {
    ForwardList list(rows_, range_, state_.intents, {header.type, Direction::Out, edge.source});
    if (can_undo_change(decision) && !list.load_list()) return false;
    edge.is_indexed = static_cast<uint64_t>(list.is_indexed());
    apply_command(view_bytes(FinalizeHeader{CommandKind::Finalize, decision, header.type, 1,
                                            header.version, header.expiry}),
                  view_bytes(edge));
    index_if_full(list);
    return true;
  }

  // The old code built the index in the step that filled the list, which was loaded before that
  // step.
  void index_if_full(const ForwardList& list) {
    if (list.is_indexed() || list.get_link_suffixes().size() / link_size_bytes + 1 <
                                 state_.options.min_indexed_link_count) {
      return;
    }
    const std::string_view suffixes = list.get_link_suffixes();
    std::string_view added_suffix;
    batch_.visit_mutations([&](const storage::Mutation& mutation) {
      if (mutation.family == RowFamily::Packed && !mutation.is_deletion) {
        added_suffix = mutation.key.substr(section_key_size_bytes);
      }
    });
    if (added_suffix.empty()) return;
    for (size_t offset = 0; offset < suffixes.size(); offset += link_size_bytes) {
      if (suffixes.substr(offset, link_size_bytes) == added_suffix) return;
    }
    apply_command(format_index_command(list.get_id(), std::string(suffixes).append(added_suffix)));
  }

  ShardState& state_;
  const KeyRange& range_;
  const ClusterTime watermark_;
  storage::RowReader& rows_;
  storage::MutationBatch& batch_;
};

}  // namespace

kv::LegacyProgress apply_graph_command(kv::StateMachine& machine, std::string_view command,
                                       storage::RowReader& rows, storage::MutationBatch& batch) {
  ShardState& state = dynamic_cast<GraphStateMachine&>(machine).get_state();
  LegacyCommandProgress& progress = state.legacy_progress;
  // All edges of a command share it, although each can raise it.
  if (progress.edge_index == 0) progress.expiry_watermark = state.get_expiry_watermark();
  Translator translator(state, rows, batch);
  if (load_value<Step>(command.data()) == Step::ConfirmById) {
    translator.apply_command(view_bytes(CommandKind::ConfirmIntents), command.substr(sizeof(Step)));
    return kv::LegacyProgress::Finished;
  }
  const auto header = load_value<CommandHeader>(command.data());
  const std::string_view body = command.substr(sizeof(header));
  if (header.step == Step::Seal) {
    translator.apply_command(view_bytes(CommandKind::Seal), body);
  } else if (header.step == Step::Unseal) {
    translator.apply_command(view_bytes(CommandKind::Unseal));
  } else if (header.step == Step::ClaimType) {
    translator.apply_command(view_bytes(ClaimTypeHeader{
        .records_claim = header.is_add, .type = header.type, .name_hash = header.version}));
  } else if (header.step == Step::UpdateLoss) {
    translator.update_loss(decode_trusted<StoredLossUpdate>(body));
  } else if (header.edge_count > 0) {
    const auto record = load_value<EdgeRecord>(&body[progress.edge_index * sizeof(EdgeRecord)]);
    if (!translator.apply_edge(header, record, body.substr(header.edge_count * sizeof(record)))) {
      return kv::LegacyProgress::Blocked;
    }
    if (++progress.edge_index < header.edge_count) return kv::LegacyProgress::Advanced;
    progress.edge_index = 0;
  }
  return kv::LegacyProgress::Finished;
}

}  // namespace hivegraph::graph::legacy
