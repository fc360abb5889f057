#include "kv/persistence/command_index.h"

#include "kv/replica/entry_format.h"

namespace hivegraph::kv {

CommandIndex::CommandIndex(const ReplayPlan& plan, char key_space_prefix,
                           const StateMachine& machine) {
  uint32_t entry_count = 0;
  std::vector<std::string_view> commands;
  for (const ReplayStep& step : plan.steps) {
    const KeyRange range{step.part_start, step.part_end};
    for (const raft::Entry* entry : step.entries) {
      const uint32_t entry_ordinal = entry_count++;
      if (!range.start.starts_with(key_space_prefix) || entry->kind != raft::EntryKind::Command ||
          is_control_entry(*entry)) {
        continue;
      }
      parse_commands(parse_entry_payload(*entry->payload).body, commands);
      for (uint32_t index = 0; index < commands.size(); ++index) {
        for (const uint64_t tag : machine.list_command_tags(commands[index], range)) {
          commands_.push_back({{tag, {entry_ordinal, index}}, commands[index]});
        }
      }
    }
  }
  std::ranges::sort(commands_, {}, &TaggedCommand::key);
}

std::optional<std::string_view> CommandIndex::find_next_command(uint64_t tag,
                                                                Location location) const {
  const auto next =
      std::ranges::upper_bound(commands_, std::pair(tag, location), {}, &TaggedCommand::key);
  if (next == commands_.end() || next->key.first != tag) return std::nullopt;
  return next->command;
}

}  // namespace hivegraph::kv
