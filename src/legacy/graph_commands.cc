#include "legacy/graph_commands.h"

#include "base/codec.h"
#include "graph/shard/command_applier.h"
#include "graph/shard/forward_list.h"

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

// A current command that grows by one edge at a time.
template <typename Header>
class CommandBuilder {
 public:
  void add_edge(const Header& header, std::string_view edge) {
    const uint32_t edge_count = header_.edge_count;
    header_ = header;
    header_.edge_count = edge_count + 1;
    edges_ += edge;
  }

  void flush_command(std::vector<std::string>& output, std::string_view fields = {}) {
    if (edges_.empty()) return;
    output.emplace_back(view_bytes(header_)).append(edges_).append(fields);
    *this = {};
  }

 private:
  Header header_;
  std::string edges_;
};

// Applies one command, and builds its translation. A call that returns false cannot read a row.
//
// Each edge applies as a command of its own, so that the next one observes it. The translation
// joins those commands again, because the edges of a command share one expiry watermark and one
// version, although each can raise the shard's.
class Translator {
 public:
  // With `has_guesses`, it follows apply_graph_command(), and `output` is meaningless.
  Translator(ShardState& state, MutableRows& rows, std::vector<std::string>& output,
             bool* has_guesses = nullptr)
      : state_(state),
        range_(state.shard.get_descriptor().range),
        watermark_(state.legacy_progress.edge_index > 0 ? state.legacy_progress.expiry_watermark
                                                        : state.get_expiry_watermark()),
        rows_(rows),
        output_(output),
        has_guesses_(has_guesses) {}

  bool translate_command(std::string_view command) {
    if (load_value<Step>(command.data()) == Step::ConfirmById) {
      emit_command(view_bytes(CommandKind::ConfirmIntents), command.substr(sizeof(Step)));
      return true;
    }
    const auto header = load_value<CommandHeader>(command.data());
    const std::string_view body = command.substr(sizeof(header));
    if (header.step == Step::Seal) {
      emit_command(view_bytes(CommandKind::Seal), body);
    } else if (header.step == Step::Unseal) {
      emit_command(view_bytes(CommandKind::Unseal));
    } else if (header.step == Step::ClaimType) {
      emit_command(view_bytes(ClaimTypeHeader{
          .records_claim = header.is_add, .type = header.type, .name_hash = header.version}));
    } else if (header.step == Step::UpdateLoss) {
      update_loss(decode_trusted<StoredLossUpdate>(body));
    } else {
      return translate_edges(header, body);
    }
    return true;
  }

 private:
  bool is_approximate() const { return has_guesses_ != nullptr && *has_guesses_; }

  // Call it after a failed read. Returns whether the caller may guess its result.
  bool begin_guess() {
    if (has_guesses_ != nullptr) *has_guesses_ = true;
    return is_approximate();
  }

  // Returns the outcome of the command's edge, if it has one. Its mutations stay in `batch_`.
  Outcome apply_command(const auto&... parts) {
    std::string command;
    (command.append(parts), ...);
    CommandApplier applier(state_, watermark_, batch_, /*coordinator=*/nullptr);
    applier.apply_command(command, /*responder=*/nullptr);
    return applier.get_outcomes().empty() ? Outcome::Applied : applier.get_outcomes().front();
  }

  void store_batch() {
    rows_.apply_batch(batch_);
    batch_.clear();
  }

  void emit_command(const auto&... parts) {
    std::string& command = output_.emplace_back();
    (command.append(parts), ...);
    apply_command(command);
    store_batch();
  }

  void update_loss(const StoredLossUpdate& update) {
    if (update.sets_repair_version) return;
    for (const std::string& key : update.tombstone_keys) {
      if (update.loss.phase != LossPhase::LegacyUnrepaired &&
          find_loss(state_.loss_set.losses, key, LossPhase::LegacyCleaning) != nullptr) {
        batch_.delete_row(RowFamily::General, key);
      }
    }
    emit_command(view_bytes(CommandKind::UpdateLoss), encode(LossUpdate{update.loss}));
  }

  bool translate_edges(const CommandHeader& header, std::string_view body) {
    const std::string_view suffix = body.substr(header.edge_count * sizeof(EdgeRecord));
    if (header.step == Step::Begin && header.has_properties != 0) {
      kv::append_field(fields_, kv::CommandField::Properties, suffix);
    }
    for (size_t index = std::exchange(state_.legacy_progress, {}).edge_index;
         index < header.edge_count; ++index) {
      const auto record = load_value<EdgeRecord>(&body[index * sizeof(EdgeRecord)]);
      if (!apply_edge(header, record, suffix)) return false;
      store_batch();
    }
    flush_commands();
    return true;
  }

  // BuildIndex corrects its links by the intents, so it can follow the later edges of a Begin.
  void flush_commands() {
    skipped_restores_.flush_command(output_, fields_.view());
    begins_.flush_command(output_, fields_.view());
    prepares_.flush_command(output_);
    commits_.flush_command(output_);
    finalizations_.flush_command(output_);
    std::ranges::move(std::exchange(index_commands_, {}), std::back_inserter(output_));
  }

  bool apply_edge(const CommandHeader& header, const EdgeRecord& record, std::string_view suffix) {
    const WriteFlags flags{header.is_add, header.is_repair, header.is_restore};
    const StepEdge edge{record.source, record.target, record.time_ms};
    switch (header.step) {
      case Step::Begin:
        return begin_write(header, record, suffix);
      case Step::Prepare: {
        const PrepareHeader prepare{CommandKind::Prepare, flags,        header.type, 1,
                                    header.version,       header.expiry};
        apply_command(view_bytes(prepare), view_bytes(edge));
        prepares_.add_edge(prepare, view_bytes(edge));
        return true;
      }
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

  bool begin_write(const CommandHeader& old_header, const EdgeRecord& record,
                   std::string_view suffix) {
    const EdgeId edge = record.get_edge(old_header.type);
    if (!range_.contains(record.get_key(edge.type, SectionKind::Index).view())) return true;
    uint64_t sender = old_header.sender;
    if (const Intent* intent = state_.intents.find_index_intent(edge)) {
      const BeginHeader request{
          .sender = sender, .first_sequence = old_header.version, .expiry = old_header.expiry};
      if (!is_approximate() || !is_new_key({request.expiry, request.first_sequence, sender},
                                           get_request_key(request, record))) {
        return true;  // The command would change nothing.
      }
      emit_command(view_bytes(CommandKind::ConfirmIntents), view_bytes(intent->id));
      // If the edge was busy after all, the request is logged again, and must then apply again.
      sender ^= mix_bits(static_cast<uint64_t>(intent->id));
    }
    ForwardList list(rows_, range_, state_.intents, edge.get_forward_list());
    std::optional<uint64_t> time_ms;
    const bool is_readable = list.load_list() && list.find_time(edge.target, time_ms);
    if (!is_readable && !begin_guess()) return false;
    if (!is_readable && old_header.is_add == 0) time_ms = uint64_t{record.time_ms};
    const auto operation = choose_operation(old_header, edge, time_ms.has_value(), suffix);
    if (!operation) return false;

    const BeginHeader header{.operation = *operation,
                             .ignores_seals = 1,
                             .type = edge.type,
                             .edge_count = 1,
                             .sender = sender,
                             .first_sequence = old_header.version,
                             .expiry = old_header.expiry};
    const EdgeObservation observation{time_ms.value_or(0),
                                      static_cast<uint64_t>(time_ms.has_value()),
                                      static_cast<uint64_t>(list.is_indexed())};
    const bool is_new = is_new_key({header.expiry, header.first_sequence, header.sender},
                                   get_request_key(header, record));
    const Outcome outcome = apply_command(
        view_bytes(header), view_bytes(BeginEdge{record, observation}), fields_.view());
    add_begin(old_header, header, {record, observation});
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

  // The edges of a repair can have three operations. Restore acts like FollowIndex on a present
  // edge, and an edge with another time is as good as absent to that. Remove creates no intent
  // here.
  void add_begin(const CommandHeader& old_header, BeginHeader header, BeginEdge edge) {
    if (old_header.is_repair != 0 && header.operation == EdgeOperation::Remove) {
      return skipped_restores_.add_edge(header, view_bytes(edge));
    }
    if (header.operation == EdgeOperation::FollowIndex) {
      header.operation = EdgeOperation::Restore;
      if (edge.observation.is_present == 0)
        edge.observation.stored_time_ms = edge.record.time_ms ^ 1;
      edge.observation.is_present = 1;
    }
    begins_.add_edge(header, view_bytes(edge));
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
      if (!is_present && !begin_guess()) return false;
      edge.is_present = static_cast<uint64_t>(is_present.value_or(true));
    }
    const CommitHeader header{
        .flags = flags,
        .type = old_header.type,
        .edge_count = 1,
        .mode = old_header.step == Step::Query ? CommitMode::Query : CommitMode::Commit,
        .version = old_header.version,
        .expiry = old_header.expiry};
    apply_command(view_bytes(header), view_bytes(edge));
    commits_.add_edge(header, view_bytes(edge));
    return true;
  }

  bool finalize_version(CommandHeader header, Decision decision, StepEdge edge) {
    ForwardList list(rows_, range_, state_.intents, {header.type, Direction::Out, edge.source});
    if (can_undo_change(decision) && !list.load_list() && !begin_guess()) return false;
    if (is_approximate()) {
      const Intent* intent =
          state_.intents.find_index_intent(edge.get_record().get_edge(header.type));
      if (intent != nullptr && intent->request.expiry == header.expiry)
        header.version = intent->version;
    }
    edge.is_indexed = static_cast<uint64_t>(list.is_indexed());
    const FinalizeHeader finalization{CommandKind::Finalize, decision,     header.type, 1,
                                      header.version,        header.expiry};
    apply_command(view_bytes(finalization), view_bytes(edge));
    finalizations_.add_edge(finalization, view_bytes(edge));
    index_if_full(list);
    // The intents of the later edges would be gone before the index is built.
    if (!index_commands_.empty()) flush_commands();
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
    apply_command(index_commands_.emplace_back(
        format_index_command(list.get_id(), std::string(suffixes).append(added_suffix))));
  }

  ShardState& state_;
  const KeyRange& range_;
  const ClusterTime watermark_;
  MutableRows& rows_;
  std::vector<std::string>& output_;
  bool* const has_guesses_;  // Null unless it may guess.
  storage::MutationBatch batch_;

  ByteBuffer fields_;  // Of a Begin.
  CommandBuilder<BeginHeader> begins_;
  CommandBuilder<BeginHeader> skipped_restores_;
  CommandBuilder<PrepareHeader> prepares_;
  CommandBuilder<CommitHeader> commits_;
  CommandBuilder<FinalizeHeader> finalizations_;
  std::vector<std::string> index_commands_;
};

}  // namespace

bool translate_graph_command(std::string_view command, ShardState& state, MutableRows& rows,
                             std::vector<std::string>& output) {
  return Translator(state, rows, output).translate_command(command);
}

void apply_graph_command(std::string_view command, ShardState& state, MutableRows& rows,
                         bool& has_guesses) {
  std::vector<std::string> output;
  Translator(state, rows, output, &has_guesses).translate_command(command);
}

}  // namespace hivegraph::graph::legacy
