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
  if (stored->second.previous_term == 0) stored->second = std::move(logged);
}

void ShardLogs::add_entries(ShardId shard, raft::Term previous_term,
                            std::span<const raft::Entry> entries) {
  for (const raft::Entry& entry : entries) {
    add_entry({shard, entry, std::exchange(previous_term, entry.position.term)});
  }
}

void ShardLogs::add_logs(const ShardLogs& other) {
  for (const auto& [key, logged] : other.entries_) add_entry(logged);
}

bool ShardLogs::contains_shard(ShardId shard) const {
  const auto first = entries_.lower_bound({shard});
  return first != entries_.end() && first->first.shard == shard;
}

std::vector<const raft::Entry*> ShardLogs::select_entries(ShardId shard, raft::Position base,
                                                          raft::Position committed) const {
  // The tree of the entries that can follow `base`, ordered by index and term.
  struct Node {
    raft::Position position;
    const raft::Entry* entry = nullptr;
    size_t parent_index = 0;
  };
  std::vector<Node> nodes = {{base}};
  const auto get_rank = [&](const Node& node) {
    return std::pair(node.position.index >= committed.index, node.position);
  };
  size_t last_index = 0;
  for (auto next = entries_.lower_bound({shard, base.index + 1});
       next != entries_.end() && next->first.shard == shard; ++next) {
    const LoggedEntry& logged = next->second;
    const raft::Position position = logged.entry.position;
    if (position.index == committed.index && position != committed) continue;
    for (size_t index = nodes.size(); index-- > 0;) {
      const raft::Position previous = nodes[index].position;
      if (previous.index + 1 < position.index) break;
      if (previous.index == position.index || !can_follow_term(logged, previous.term)) continue;
      nodes.push_back({position, &logged.entry, index});
      if (get_rank(nodes.back()) > get_rank(nodes[last_index])) last_index = nodes.size() - 1;
      break;
    }
  }
  std::vector<const raft::Entry*> entries;
  for (size_t index = last_index; index != 0; index = nodes[index].parent_index) {
    entries.push_back(nodes[index].entry);
  }
  std::ranges::reverse(entries);
  return entries;
}

std::vector<const LoggedEntry*> ShardLogs::list_merges(ShardId right_shard) const {
  std::vector<const LoggedEntry*> merges;
  for (auto [next, end] = merges_by_right_shard_.equal_range(right_shard); next != end; ++next) {
    merges.push_back(&entries_.at(next->second));
  }
  return merges;
}

}  // namespace hivegraph::kv
