#include "kv/persistence/replay_plan.h"

#include <algorithm>
#include <map>
#include <set>

#include "base/codec.h"
#include "kv/replica/entry_format.h"
#include "kv/replica/forced_recovery.h"

namespace hivegraph::kv {
namespace {

using Entries = std::vector<EntryRun>;

std::optional<ControlCommand> parse_control(const raft::Entry& entry) {
  if (!is_control_entry(entry)) return std::nullopt;
  return decode_trusted<ControlCommand>(parse_entry_payload(*entry.payload).body);
}

// A leader proposes such an entry only once it has applied every earlier change of the epoch.
bool proves_earlier_changes(const EntryRun& run) {
  const raft::Entry& entry = run.logged->entry;
  const std::optional<ControlCommand> command = parse_control(entry);
  return command ? command->kind != ControlKind::Checksum : entry.kind == raft::EntryKind::Command;
}

class ReplayPlanner {
 public:
  ReplayPlanner(const ShardLogs& logs, const ReplayOrigin* target) : logs_(logs), target_(target) {}

  ReplayPlan create_plan(std::vector<ReplayOrigin> origins) {
    // A merge needs the final state of its right shard, so greater keys are replayed first.
    std::ranges::sort(origins, std::greater(),
                      [](const ReplayOrigin& origin) { return origin.descriptor.range.start; });
    for (const ReplayOrigin& origin : origins) {
      const ShardDescriptor& shard = origin.descriptor;
      Part& part = parts_[shard.range.start];
      part = {{shard.id, shard.range, shard.epoch, origin.applied}, &origin};
      if (!is_target_shard(shard.id) || origin.applied <= target_->applied) {
        follow_log(part, origin.committed);
      }
    }
    for (auto& [start, part] : parts_) {
      while (follow_absorbing_shard(part)) {
      }
      if (part.epoch == unassigned_epoch) {
        part.epoch = part.origin->source_epoch;
        part.position = part.origin->source_position;
        part.shard = part.origin->source_shard;
        if (!target_) continue_remnant(part);
      }
      plan_.parts.push_back(static_cast<const ReplayedPart&>(part));
    }
    for (size_t index = origins.size(); index-- > 0;) {
      const KeyRange& range = origins[index].descriptor.range;
      if (!merged_starts_.contains(range.start)) plan_.independent_ranges.push_back(range);
      plan_.independent_ranges.back().end = range.end;
    }
    return std::move(plan_);
  }

 private:
  using enum ReplayStep::Kind;

  struct Part : ReplayedPart {
    const ReplayOrigin* origin = nullptr;
  };

  bool is_target_shard(ShardId shard) const { return target_ && target_->descriptor.id == shard; }

  ReplayStep& add_step(ReplayStep::Kind kind, Part& part) {
    return plan_.steps.emplace_back(
        ReplayStep{kind, part.range.start, part.range.end, part.shard, part.position.index});
  }

  // A greater epoch outranks every position, so the log ends before a change of the epoch that may
  // not have committed. No write can follow such an entry.
  void remove_unproven_change(Entries& entries, raft::Position committed) const {
    for (size_t index = entries.size();
         index-- > 0 && entries[index].last_position.index > committed.index;) {
      if (!proves_earlier_changes(entries[index])) continue;
      const std::optional<ControlCommand> command = parse_control(entries[index].logged->entry);
      if (!command) return;
      const bool is_unproven_split = command->kind == ControlKind::Split &&
                                     !logs_.contains_shard(command->right_shard) &&
                                     !is_target_shard(command->right_shard);
      if (is_unproven_split || command->kind == ControlKind::CommitMerge ||
          command->kind == ControlKind::Unfreeze) {
        entries.resize(index);
      }
      return;
    }
  }

  void follow_log(Part& part, raft::Position committed) {  // NOLINT(misc-no-recursion)
    const bool is_target = is_target_shard(part.shard);
    if (is_target) committed = target_->committed;
    Entries entries = logs_.select_entries(part.shard, part.position, committed);
    remove_unproven_change(entries, committed);
    Entries pending_entries;
    const auto apply_pending_entries = [&] {
      add_step(Apply, part).entries = std::exchange(pending_entries, {});
    };
    add_step(Apply, part);  // Records where the needed entries start.
    for (EntryRun& run : entries) {
      if (is_target) {
        run.last_position.index = std::min(run.last_position.index, target_->applied.index);
        if (run.last_position.index < run.first_index) break;
      }
      const std::optional<ControlCommand> command = parse_control(run.logged->entry);
      if (command && !can_replay_exactly(part, *command)) {
        add_step(Stop, part);
        break;
      }
      pending_entries.push_back(run);
      part.position = run.last_position;
      if (!command) continue;
      apply_pending_entries();
      if (command->kind == ControlKind::Unfreeze) ++part.epoch;
      if (command->kind == ControlKind::AssignEpoch) part.epoch = command->assigned_epoch;
      if (command->kind == ControlKind::CommitMerge) merge_part(part, *command);
      if (command->kind != ControlKind::Split) continue;
      Part* right = split_part(part, *command);
      if (right) follow_log(*right, raft::initial_position);
      if (right == &part) return;
    }
    apply_pending_entries();
    part.is_at_target = is_target && part.position == target_->applied;
  }

  // Returns the keys of `part` that the right shard gets. After a skipped merge, those can be all
  // of them or none.
  Part* split_part(Part& part, const ControlCommand& command) {
    const bool is_forced_recovery = part.epoch == unassigned_epoch;
    if (!is_forced_recovery) ++part.epoch;
    if (command.split_key >= part.range.end) return nullptr;
    Part* right = &part;
    if (command.split_key > part.range.start) {
      ReplayStep& step = add_step(Split, part);
      step.key = command.split_key;
      step.split_command = command.split_command;
      right = &(parts_[command.split_key] = part);
      part.range.end = right->range.start = command.split_key;
    }
    right->shard = command.right_shard;
    right->position = raft::initial_position;
    if (is_forced_recovery) right->epoch = command.assigned_epoch;
    return right;
  }

  static bool is_frozen_for(const Part& part, const ControlCommand& merge) {
    return part.shard == merge.right_shard && part.position >= merge.freeze_position &&
           part.position.index >= merge.freeze_position.index && !part.is_at_target;
  }

  bool can_merge(const Part& left, const ControlCommand& merge) const {
    const auto right = parts_.find(left.range.end);
    return right != parts_.end() && is_frozen_for(right->second, merge);
  }

  bool can_replay_exactly(const Part& part, const ControlCommand& command) const {
    return command.kind != ControlKind::CommitMerge || part.origin->has_independent_keys ||
           can_merge(part, command);
  }

  void merge_part(Part& part, const ControlCommand& command) {
    if (can_merge(part, command)) {
      const auto right = parts_.find(part.range.end);
      add_step(Merge, part).key = right->first;
      merged_starts_.insert(right->first);
      part.range.end = right->second.range.end;
      part.epoch = std::max(part.epoch, right->second.epoch);
      parts_.erase(right);
    } else {
      add_step(SkipMerge, part);
    }
    ++part.epoch;
  }

  // The source's log can go on after the position at which the remnant was cut.
  void continue_remnant(Part& part) {
    if (!part.origin->has_independent_keys) return;
    Entries entries = logs_.select_entries(part.shard, part.position, part.position);
    remove_unproven_change(entries, part.position);
    if (entries.empty()) return;
    add_step(SkipMerge, part);
    follow_log(part, part.position);
    while (follow_absorbing_shard(part)) {
    }
  }

  // For a part that was merged into a shard whose state is unavailable. Returns whether it was.
  bool follow_absorbing_shard(Part& part) {
    if (!part.origin->has_independent_keys) return false;
    for (const LoggedEntry* merge : logs_.list_merges(part.shard)) {
      const raft::Position position = merge->entry.position;
      if (!is_frozen_for(part, parse_control(merge->entry).value_or(ControlCommand{})) ||
          std::ranges::none_of(logs_.select_entries(merge->shard, position, position),
                               proves_earlier_changes)) {
        continue;
      }
      part.shard = merge->shard;
      part.position = position;
      ++part.epoch;
      add_step(SkipMerge, part);
      follow_log(part, position);
      return true;
    }
    return false;
  }

  const ShardLogs& logs_;
  const ReplayOrigin* target_;
  std::map<std::string, Part> parts_;  // By start key.
  std::set<std::string> merged_starts_;
  ReplayPlan plan_;
};

}  // namespace

ReplayPlan plan_replay(std::vector<ReplayOrigin> origins, const ShardLogs& logs,
                       const ReplayOrigin* target) {
  return ReplayPlanner(logs, target).create_plan(std::move(origins));
}

}  // namespace hivegraph::kv
