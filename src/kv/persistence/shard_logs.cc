#include "kv/persistence/shard_logs.h"

#include <algorithm>

#include "base/codec.h"
#include "kv/replica/entry_format.h"

namespace hivegraph::kv {
namespace {

bool can_follow_term(const LoggedEntry& logged, raft::Term term) {
  if (term >= logged.entry.position.term) return term == logged.entry.position.term;
  if (logged.previous_term != 0) return term == logged.previous_term;
  return logged.entry.kind == raft::EntryKind::Empty;  // A leader starts its term with one.
}

}  // namespace

void ShardLogs::add_entry(LoggedEntry logged) {
  const auto [stored, is_new] = entries_.try_emplace(logged.get_key());
  if (is_new && is_control_entry(logged.entry)) {
    const auto command =
        decode_trusted<ControlCommand>(parse_entry_payload(*logged.entry.payload).body);
    if (command.kind == ControlKind::CommitMerge) {
      merges_by_right_shard_.emplace(command.right_shard, stored->first);
    }
  }
  const auto get_rank = [](const LoggedEntry& copy) {
    return std::pair(copy.omitted_count, copy.previous_term != 0);
  };
  if (is_new || get_rank(logged) > get_rank(stored->second)) stored->second = std::move(logged);
}

void ShardLogs::add_entries(ShardId shard, raft::Term previous_term,
                            std::span<const raft::Entry> entries) {
  for (const raft::Entry& entry : entries) {
    add_entry({shard, entry, std::exchange(previous_term, entry.position.term)});
  }
}

bool ShardLogs::add_outline_entry(const LoggedEntry& logged) {
  if (logged.entry.kind != raft::EntryKind::Command || is_control_entry(logged.entry)) {
    const auto stored = entries_.find(logged.get_key());
    const bool is_known = stored != entries_.end() &&
                          (stored->second.previous_term != 0 || logged.previous_term == 0);
    if (!is_known) add_entry(logged);
    return !is_known;
  }
  const ShardId shard = logged.shard;
  const auto [term, index] = logged.entry.position;
  if (const auto end = run_ends_.lower_bound({shard, {term, index}});
      end != run_ends_.end() && end->first == shard && end->second.term == term &&
      entries_.at({shard, end->second.index, term}).get_first_index() <= index) {
    return false;
  }
  LoggedEntry run{shard,
                  {{term, index},
                   raft::EntryKind::Command,
                   format_entry_payload({ClusterTime(), PayloadKind::Commands, ""})},
                  logged.previous_term};
  run.is_outlined = true;
  if (run_ends_.erase({shard, {term, index - 1}}) > 0) {
    const auto previous_run = entries_.extract({shard, index - 1, term});
    run.previous_term = previous_run.mapped().previous_term;
    run.omitted_count = previous_run.mapped().omitted_count + 1;
  }
  run_ends_.emplace(shard, run.entry.position);
  add_entry(std::move(run));
  return true;
}

bool ShardLogs::contains_shard(ShardId shard) const {
  const auto first = entries_.lower_bound({shard});
  return first != entries_.end() && first->first.shard == shard;
}

std::vector<LoggedEntry> ShardLogs::list_entries(ShardId shard, raft::Index first_index) const {
  std::vector<LoggedEntry> entries;
  for (auto next = entries_.lower_bound({shard, first_index});
       next != entries_.end() && next->first.shard == shard; ++next) {
    entries.push_back(next->second);
  }
  return entries;
}

std::vector<EntryRun> ShardLogs::select_entries(ShardId shard, raft::Position base,
                                                raft::Position committed) const {
  std::vector<const LoggedEntry*> candidates;
  for (auto next = entries_.lower_bound({shard, base.index + 1});
       next != entries_.end() && next->first.shard == shard; ++next) {
    candidates.push_back(&next->second);
  }
  std::ranges::sort(candidates, {}, [](const LoggedEntry* logged) {
    return std::pair(logged->get_first_index(), logged->get_key());
  });
  // The tree of the entries that can follow `base`.
  struct Node {
    raft::Position position;
    raft::Index first_index = 0;
    const LoggedEntry* logged = nullptr;
    size_t parent_index = 0;
  };
  std::vector<Node> nodes = {{base, base.index}};
  const auto get_rank = [&](const Node& node) {
    return std::pair(node.position.index >= committed.index, node.position);
  };
  std::vector<size_t> open_nodes = {0};  // Those that the remaining candidates can still follow.
  size_t last_index = 0;
  for (const LoggedEntry* logged : candidates) {
    const raft::Index first_index = std::max(logged->get_first_index(), base.index + 1);
    raft::Position position = logged->entry.position;
    if (position.term != committed.term && first_index <= committed.index) {
      position.index = std::min(position.index, committed.index - 1);
    }
    if (position.index < first_index) continue;
    std::erase_if(open_nodes,
                  [&](size_t index) { return nodes[index].position.index + 1 < first_index; });
    std::optional<size_t> parent_index;
    for (const size_t index : open_nodes) {
      const raft::Term term = nodes[index].position.term;
      const bool can_follow = first_index == logged->get_first_index()
                                  ? can_follow_term(*logged, term)
                                  : term == position.term;
      if (can_follow && nodes[index].first_index < first_index &&
          (!parent_index || term > nodes[*parent_index].position.term)) {
        parent_index = index;
      }
    }
    if (!parent_index) continue;
    open_nodes.push_back(nodes.size());
    nodes.push_back({position, first_index, logged, *parent_index});
    if (get_rank(nodes.back()) > get_rank(nodes[last_index])) last_index = nodes.size() - 1;
  }
  std::vector<EntryRun> runs;
  for (size_t index = last_index; index != 0; index = nodes[index].parent_index) {
    const Node& node = nodes[index];
    // A run can start inside its parent, and then replaces the rest of it.
    const raft::Index end_index = runs.empty() ? node.position.index + 1 : runs.back().first_index;
    runs.push_back({node.logged, node.first_index, {node.position.term, end_index - 1}});
  }
  std::ranges::reverse(runs);
  return runs;
}

std::vector<const LoggedEntry*> ShardLogs::list_merges(ShardId right_shard) const {
  std::vector<const LoggedEntry*> merges;
  for (auto [next, end] = merges_by_right_shard_.equal_range(right_shard); next != end; ++next) {
    merges.push_back(&entries_.at(next->second));
  }
  return merges;
}

}  // namespace hivegraph::kv
