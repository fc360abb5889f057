#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <string_view>

#include "server/protocol/arguments.h"
#include "server/protocol/command_parser.h"
#include "server/users.h"

namespace hivegraph::server {

class Request;

enum class CommandKind : uint8_t {
  Local,      // Never refused for load, and independent of other commands.
  Keyed,      // Ordered by the claims that its handler acquires.
  Bulk,       // Concurrent with Bulk commands, and ordered with all Keyed commands.
  Exclusive,  // Runs alone on its connection. Never refused for load.
};

// Either leaves an error in `arguments` and starts nothing, or causes the request to be completed.
using CommandHandler = void (*)(Request& request, ArgumentReader& arguments);

// What COMMAND and COMMAND DOCS report.
struct CommandHelp {
  // The argument by which a cluster client selects a node, counting the name as 0. Zero for none.
  size_t key_index = 0;
  std::string_view syntax;  // See command_syntax.h.
  std::string_view summary;
};

struct CommandSpec {
  std::string_view name;      // In upper case.
  size_t min_argument_count;  // Both counts exclude the name.
  size_t max_argument_count;
  Role required_role;
  CommandKind kind;
  CommandHandler handler;
  CommandHelp help;
  // A Keyed read of too many resources to claim. It is ordered with every write of its connection.
  bool is_wide_read = false;

  bool is_write() const { return required_role >= Role::Write; }
  bool is_refusable() const { return kind == CommandKind::Keyed || kind == CommandKind::Bulk; }
};

// Finds commands by their case-insensitive name. Immutable.
class CommandTable {
 public:
  // `commands` must outlive the table.
  explicit CommandTable(std::span<const CommandSpec> commands);

  // Returns null for an unknown name.
  const CommandSpec* find_command(std::string_view name) const;
  std::span<const CommandSpec> get_commands() const { return commands_; }
  size_t get_index(const CommandSpec& command) const { return &command - commands_.data(); }

 private:
  std::span<const CommandSpec> commands_;
  std::array<const CommandSpec*, 256> slots_{};  // Open addressing on an 8-bit hash.
};

}  // namespace hivegraph::server
