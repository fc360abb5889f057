// The optional fields that can end a logged command. Each is a tag, a 32-bit length and its bytes.
// A new field needs a new cluster version, but no new command format.
#pragma once

#include <optional>
#include <string_view>

#include "base/bytes.h"
#include "base/status.h"

namespace hivegraph::kv {

enum class CommandField : uint8_t {
  Properties,
  // These four are reserved, and no command has them yet.
  Conditions,     // Those that apply must evaluate or keep, such as guards on other edges.
  Origin,         // The name of the writer, for the change stream.
  PreviousValue,  // The properties or the value that the write replaces, as the leader saw them.
  CommitTime,     // The wall-clock time, for the change stream.
  Predecessor,    // The unapplied KV write against which the leader has evaluated the condition.
};

inline void append_field(ByteBuffer& command, CommandField field, std::string_view bytes) {
  command.append_value(field);
  command.append_string(bytes);
}

// Returns the bytes of `expected_field`, which is the only one that the command can have.
inline std::optional<std::string_view> parse_fields(
    std::string_view fields, CommandField expected_field = CommandField::Properties) {
  std::optional<std::string_view> bytes;
  for (ByteReader input(fields); !input.empty();) {
    const auto field = input.read_value<CommandField>();
    // A replica that skipped a field of a later release would diverge.
    HIVEGRAPH_CHECK(field == expected_field, "unknown command field {}", static_cast<int>(field));
    bytes = input.read_string();
  }
  return bytes;
}

}  // namespace hivegraph::kv
