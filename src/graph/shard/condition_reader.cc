#include "graph/shard/condition_reader.h"

#include <algorithm>

#include "base/codec.h"
#include "graph/shard/command_applier.h"

namespace hivegraph::graph {
namespace {

ConditionRead parse_read(const kv::Request& request) {
  return decode_trusted<ConditionRead>(request.payload.substr(sizeof(ReadKind)));
}

// Returns the greatest version that no later intent of the shard can have.
uint64_t get_last_version(const ShardState& state) {
  return get_version_after(state.get_expiry_watermark()) - 1;
}

// Such an intent has not committed, because only this leader can end its check. The reader must not
// wait for it, because that check can wait for the reader.
bool is_later_check(const Intent& intent, const IntentRank& reader) {
  return intent.phase == IntentPhase::Checking && IntentRank{intent.version, intent.edge} >= reader;
}

// Whether the section of `start_key` has an unrepaired loss from that key on. The repair can still
// change such entries, so they prove no condition.
bool has_loss_in_section(const ShardState& state, std::string_view start_key) {
  const Section section = Section::from_key(start_key);
  return std::ranges::any_of(state.loss_set.losses, [&](const Loss& loss) {
    return loss.phase == LossPhase::Unrepaired && loss.range.end > start_key &&
           section.overlaps(loss.range);
  });
}

}  // namespace

ForwardList ConditionReader::open_list(const EdgeId& edge) const {
  return {state_.shard.get_rows(), state_.shard.get_descriptor().range, state_.intents,
          edge.get_forward_list()};
}

// The client of an undecided intent can have its reply from the reverse shard, so the read waits
// for the outcome as ReadExecutor does. An intent that follows the read index began after the read.
kv::Progress ConditionReader::check_guard(const kv::Request& request) {
  const ConditionRead read = parse_read(request);
  if (state_.shard.has_unrecorded_loss() ||
      state_.loss_set.refuses_write(read.edge, /*time_ms=*/0, SectionKind::Index)) {
    state_.shard.send_reply(request.responder, view_bytes(GuardState::Lost));
    return kv::Progress::Done;
  }
  const Intent* intent = state_.intents.find_index_intent(read.edge);
  GuardState result{};
  if (intent == nullptr || !is_undecided(*intent)) {
    ForwardList list = open_list(read.edge);
    std::optional<uint64_t> time_ms;
    if (!list.load_list() || !list.find_time(read.edge.target, time_ms)) {
      return kv::Progress::Blocked;
    }
    result = time_ms ? GuardState::Present : GuardState::Absent;
  } else if (intent->log_index > request.read_index) {
    result = intent->is_add ? GuardState::Absent : GuardState::Present;
  } else if (is_later_check(*intent, read.reader)) {
    result = GuardState::Contended;
  } else {
    return kv::Progress::Blocked;
  }
  state_.shard.send_reply(request.responder, view_bytes(result));
  return kv::Progress::Done;
}

// Each limited add counts all of a lower rank, so the highest of any set has counted the others.
// The index, unlike the links, holds an edge from the moment at which its intent is logged.
kv::Progress ConditionReader::count_index(const kv::Request& request) {
  const ConditionRead read = parse_read(request);
  const bool is_closed = close_versions(read.reader.version);
  const std::optional<uint64_t> stored_count = count_stored_entries(read.edge);
  if (!is_closed || !stored_count) return kv::Progress::Blocked;

  IndexCount count{*stored_count, *stored_count, get_last_version(state_)};
  state_.intents.visit_list_intents(read.edge.type, read.edge.source, [&](const Intent& intent) {
    if (!intent.records.index_entry || !is_undecided(intent) ||
        intent.edge.target > read.edge.target) {
      return;
    }
    // The rows show the change of an intent. One that follows the reader is reverted.
    const bool is_reverted =
        is_later_check(intent, read.reader) || intent.version > read.max_awaited_version;
    if (intent.is_add) {
      --count.min_edge_count;
      if (is_reverted) --count.max_edge_count;
    } else {
      ++count.max_edge_count;
      if (is_reverted) ++count.min_edge_count;
    }
  });
  const std::optional<Link> next =
      Section::from_key(request.key).parse_position_key(state_.shard.get_descriptor().range.end);
  if (next) count.next_target = next->neighbor;
  count.has_loss = state_.shard.has_unrecorded_loss() || has_loss_in_section(state_, request.key);
  state_.shard.send_reply(request.responder, encode(count));
  return kv::Progress::Done;
}

// The shard of the reader's intent needs no entry, so only a divided index does.
bool ConditionReader::close_versions(uint64_t version) {
  if (get_last_version(state_) >= version) return true;
  if (state_.shard.has_applied(clock_proposal_)) {
    clock_proposal_ =
        state_.shard.propose_command(view_bytes(CommandKind::ConfirmIntents), nullptr);
  }
  return false;
}

std::optional<uint64_t> ConditionReader::count_stored_entries(const EdgeId& first_edge) const {
  ForwardList list = open_list(first_edge);
  if (!list.load_list()) return std::nullopt;
  if (list.is_indexed()) {
    const Section index(hash_vertex(first_edge.source), first_edge.type, SectionKind::Index);
    return SectionRows(state_.shard.get_rows(), index)
        .count_links({.newest = {.neighbor = first_edge.target}});
  }
  uint64_t count = 0;
  for (ByteReader suffixes(list.get_link_suffixes()); !suffixes.empty();) {
    const Link link = load_suffix(suffixes.read_bytes(link_size_bytes).data());
    if (link.neighbor <= first_edge.target) ++count;
  }
  return count;
}

}  // namespace hivegraph::graph
