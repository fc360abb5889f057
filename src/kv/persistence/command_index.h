#pragma once

#include <optional>
#include <vector>

#include "kv/persistence/replay_plan.h"
#include "kv/state_machine.h"

namespace hivegraph::kv {

// Finds the commands of a ReplayPlan by their tags. See StateMachine::list_command_tags().
class CommandIndex {
 public:
  struct Location {
    uint32_t entry_ordinal = 0;  // Counts the entries of all steps.
    uint32_t command_index = 0;

    auto operator<=>(const Location&) const = default;
  };

  // Indexes the steps in the key space of `machine`. The plan's entries must outlive the index.
  CommandIndex(const ReplayPlan& plan, char key_space_prefix, const StateMachine& machine);

  std::optional<std::string_view> find_next_command(uint64_t tag, Location location) const;

 private:
  struct TaggedCommand {
    std::pair<uint64_t, Location> key;
    std::string_view command;
  };

  std::vector<TaggedCommand> commands_;  // In key order.
};

}  // namespace hivegraph::kv
