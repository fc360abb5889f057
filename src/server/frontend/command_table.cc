#include "server/frontend/command_table.h"

namespace hivegraph::server {
namespace {

// The low five bits of a letter are the same in both cases.
uint8_t hash_name(std::string_view name) {
  if (name.empty()) return 0;
  return (name.size() * 37) + ((name.back() & 31) * 7) + (name.front() & 31);
}

}  // namespace

CommandTable::CommandTable(std::span<const CommandSpec> commands) : commands_(commands) {
  HIVEGRAPH_CHECK(commands.size() < slots_.size(), "too many commands: {}", commands.size());
  for (const CommandSpec& command : commands) {
    uint8_t index = hash_name(command.name);
    while (slots_[index] != nullptr) ++index;
    slots_[index] = &command;
  }
}

const CommandSpec* CommandTable::find_command(std::string_view name) const {
  uint8_t index = hash_name(name);
  while (slots_[index] != nullptr && !matches_keyword(name, slots_[index]->name)) ++index;
  return slots_[index];
}

}  // namespace hivegraph::server
