#include "graph/shard/write_observer.h"

namespace hivegraph::graph {
namespace {

// After an edge has missed, this many later ones start their loads too.
constexpr size_t lookahead_edge_count = 256;
// The number of edges whose memory accesses overlap.
constexpr size_t prefetch_group_size = 16;

std::string_view view_command(std::span<char> command) { return {command.data(), command.size()}; }

// Such a command has one edge.
bool can_replace_properties(const BeginCommand& command) {
  const EdgeOperation operation = command.get_header().operation;
  return operation == EdgeOperation::Remove || operation == EdgeOperation::RepairRemove ||
         kv::parse_fields(command.get_fields()).properties.has_value();
}

// Returns `command` with the fields that the change stream needs from its leader. The result is
// valid until the next call on this thread.
std::string_view add_proposal_fields(std::string_view command, uint64_t wall_time_ms,
                                     std::string_view previous_properties) {
  thread_local ByteBuffer buffer;
  const std::string_view fields = BeginCommand(command).get_fields();
  buffer.clear();
  buffer.append(command.substr(0, command.size() - fields.size()));
  buffer.append(kv::remove_proposal_fields(fields));
  kv::append_field(buffer, kv::CommandField::CommitTime, view_bytes(wall_time_ms));
  if (!previous_properties.empty()) {
    kv::append_field(buffer, kv::CommandField::PreviousValue, previous_properties);
  }
  return buffer.view();
}

void prefetch_lists(storage::RowReader& rows, const BeginCommand& command, size_t first_index) {
  std::array<Key, prefetch_group_size> keys;
  std::array<std::string_view, prefetch_group_size> views;
  const size_t count = std::min(prefetch_group_size, command.get_edge_count() - first_index);
  for (size_t index = 0; index < count; ++index) {
    const EdgeId edge =
        command.get_edge(first_index + index).record.get_edge(command.get_header().type);
    keys[index] = Key(Section(edge.get_forward_list()).get_start_key());
    views[index] = keys[index].view();
  }
  rows.prefetch_rows(std::span(views).first(count));
}

}  // namespace

ForwardList WriteObserver::open_list(const ListId& list) {
  return {state_.shard.get_rows(), state_.shard.get_descriptor().range, state_.intents, list};
}

// The index rows can be absent only for now: BuildIndex is unapplied, or removals have emptied the
// list while an add is unapplied.
bool WriteObserver::must_write_index(const ForwardList& list) {
  if (list.is_indexed() || list.awaits_divided_write()) return true;
  const UnappliedList* unapplied = lists_.find_value(list.get_id());
  return unapplied != nullptr && unapplied->is_indexed;
}

size_t WriteObserver::observe_begin(std::span<char> command) {
  const BeginCommand begin(view_command(command));
  const size_t edge_count = begin.get_edge_count();
  runs_.clear();
  previous_properties_.clear();
  const bool replaces_properties =
      state_.changes.needs_commit_time() && can_replace_properties(begin);
  std::optional<ForwardList> list;
  size_t observed_count = edge_count;
  for (size_t index = 0; index < std::min(edge_count, observed_count + lookahead_edge_count);
       ++index) {
    if (index % prefetch_group_size == 0 && edge_count > 1) {
      prefetch_lists(state_.shard.get_rows(), begin, index);
    }
    BeginEdge edge{begin.get_edge(index).record};
    if (!observe_edge(begin.get_header(), index, edge, list) ||
        (replaces_properties && edge.observation.is_present != 0 &&
         !observe_properties(edge.record.get_edge(begin.get_header().type)))) {
      observed_count = std::min(observed_count, index);
    }
    store_value(&command[BeginCommand::get_edge_offset(index)], edge);
  }
  return observed_count;
}

bool WriteObserver::observe_edge(const BeginHeader& header, size_t index, BeginEdge& edge,
                                 std::optional<ForwardList>& list) {
  const EdgeId id = edge.record.get_edge(header.type);
  const Intent* intent = state_.intents.find_index_intent(id);
  if ((intent != nullptr && intent->phase != IntentPhase::Committed) ||
      !get_local_records(state_.shard.get_descriptor().range, Section(id.get_forward_list()),
                         edge.record.get_forward_link())
           .index_entry) {
    edge.observation.is_skipped = 1;
    return true;
  }
  if (!list || list->get_id() != id.get_forward_list()) {
    if (!list.emplace(open_list(id.get_forward_list())).load_list()) {
      list.reset();
      return false;
    }
    if (list->is_undivided()) {
      const bool is_indexed = must_write_index(*list);
      runs_.push_back({list->get_id(), index, is_indexed,
                       is_indexed ? 0 : list->get_link_suffixes().size() / link_size_bytes});
    }
  }
  std::optional<uint64_t> time_ms;
  if (!list->find_time(id.target, time_ms)) return false;
  const bool is_indexed = !list->is_undivided() || runs_.back().is_indexed;
  edge.observation = {.stored_time_ms = time_ms.value_or(0),
                      .is_present = static_cast<uint64_t>(time_ms.has_value()),
                      .is_indexed = static_cast<uint64_t>(is_indexed)};
  if (!is_indexed && !time_ms && header.operation != EdgeOperation::Remove)
    ++runs_.back().add_count;
  return true;
}

bool WriteObserver::observe_properties(const EdgeId& edge) {
  if (state_.changes.is_configuring()) return false;
  if (!state_.property_types.contains(edge.type)) return true;
  const auto row = state_.shard.get_rows().find_row(get_properties_key(edge).view());
  previous_properties_ = row.value_or("");
  return row.has_value();
}

void WriteObserver::propose_begin(std::string_view command, const kv::Responder& responder) {
  if (state_.changes.needs_commit_time()) {
    command = add_proposal_fields(command, state_.changes.get_wall_time_ms(),
                                  std::exchange(previous_properties_, {}));
  }
  const kv::ProposalNumber proposal = state_.shard.propose_command(command, &responder);
  const size_t edge_count = BeginCommand(command).get_edge_count();
  absl::InlinedVector<ListId, 1> long_lists;
  for (const ObservedRun& run : runs_) {
    if (run.first_edge_index >= edge_count) break;
    size_t add_count = run.add_count;
    // Most single writes go to short lists, and are not worth an entry.
    if (run.is_indexed || (edge_count > 1 && add_count > 0)) {
      UnappliedList& unapplied = lists_.add_proposal(run.list, proposal);
      unapplied.is_indexed |= run.is_indexed;
      add_count = unapplied.add_count += add_count;
    }
    if (!run.is_indexed && run.link_count + add_count >= state_.options.min_indexed_link_count) {
      long_lists.push_back(run.list);
    }
  }
  for (const ListId& list : long_lists) propose_index(list);
  constexpr size_t max_retained_run_count = 64;
  if (runs_.capacity() > max_retained_run_count) runs_ = decltype(runs_)();
}

void WriteObserver::propose_index(const ListId& id) {
  ForwardList list = open_list(id);
  if (!list.load_list() || must_write_index(list)) return;
  const kv::ProposalNumber proposal =
      state_.shard.propose_command(list.build_index_command(), nullptr);
  lists_.add_proposal(id, proposal).is_indexed = true;
}

bool WriteObserver::propose_step(std::span<char> command, const kv::Responder* responder) {
  const std::string_view bytes = view_command(command);
  const CommandKind kind = get_command_kind(bytes);
  if (kind == CommandKind::Finalize &&
      can_undo_change(FinalizeCommand(bytes).get_header().decision)) {
    return propose_undo(command, responder);
  }
  if (kind == CommandKind::Commit && CommitCommand(bytes).get_header().flags.is_restore != 0 &&
      !observe_restore(command)) {
    return false;
  }
  state_.shard.propose_command(bytes, responder);
  return true;
}

std::optional<bool> WriteObserver::has_reverse_link(EdgeType type, const EdgeRecord& record) {
  const Link link = record.get_reverse_link();
  return SectionRows(state_.shard.get_rows(), Section(record.get_edge(type).get_reverse_list()))
      .has_links({link, link});
}

bool WriteObserver::observe_restore(std::span<char> command) {
  const CommitCommand commit(view_command(command));
  bool is_complete = true;
  for (size_t index = 0; index < commit.get_edge_count(); ++index) {
    StepEdge edge = commit.get_edge(index);
    const auto is_present = has_reverse_link(commit.get_header().type, edge.get_record());
    is_complete &= is_present.has_value();
    edge.is_present = static_cast<uint64_t>(is_present.value_or(false));
    store_value(&command[CommitCommand::get_edge_offset(index)], edge);
  }
  return is_complete;
}

bool WriteObserver::propose_undo(std::span<char> command, const kv::Responder* responder) {
  const FinalizeCommand finalize(view_command(command));
  std::vector<ListId> indexed_lists;
  bool is_complete = true;
  for (size_t index = 0; index < finalize.get_edge_count(); ++index) {
    StepEdge edge = finalize.get_edge(index);
    ForwardList list = open_list({finalize.get_header().type, Direction::Out, edge.source});
    is_complete &= list.load_list();
    edge.is_indexed = static_cast<uint64_t>(must_write_index(list));
    if (edge.is_indexed != 0 && list.is_undivided()) indexed_lists.push_back(list.get_id());
    store_value(&command[FinalizeCommand::get_edge_offset(index)], edge);
  }
  if (!is_complete) return false;
  const kv::ProposalNumber proposal =
      state_.shard.propose_command(view_command(command), responder);
  for (const ListId& list : indexed_lists) lists_.add_proposal(list, proposal).is_indexed = true;
  const FinalizeHeader& header = finalize.get_header();
  for (size_t index = 0; index < header.edge_count; ++index) {
    Intent* intent = state_.intents.find_intent(
        finalize.get_edge(index).get_record().get_edge(header.type),
        [&](const Intent& candidate) { return candidate.version == header.version; });
    if (intent != nullptr && intent->phase != IntentPhase::Committed)
      intent->is_undo_proposed = true;
  }
  return true;
}

}  // namespace hivegraph::graph
