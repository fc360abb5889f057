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
  Conditions,  // Of an edge write. See graph/conditions.h.
  // These three are logged only while the change stream records.
  Origin,         // The name of the writer.
  PreviousValue,  // The properties that the write replaces, as the leader saw them.
  CommitTime,     // The leader's wall-clock time in Unix milliseconds.
  Predecessor,    // The unapplied KV write against which the leader has evaluated the condition.
};

// A view of the fields of one command.
struct CommandFields {
  std::optional<std::string_view> properties;
  std::string_view conditions;
  std::string_view origin;
  std::string_view previous_value;
  std::optional<uint64_t> wall_time_ms;
  std::optional<std::string_view> predecessor;
};

inline void append_field(ByteBuffer& command, CommandField field, std::string_view bytes) {
  command.append_value(field);
  command.append_string(bytes);
}

inline CommandFields parse_fields(std::string_view bytes) {
  CommandFields fields;
  for (ByteReader input(bytes); !input.empty();) {
    const auto field = input.read_value<CommandField>();
    const std::string_view value = input.read_string();
    switch (field) {
      case CommandField::Properties:
        fields.properties = value;
        break;
      case CommandField::Conditions:
        fields.conditions = value;
        break;
      case CommandField::Origin:
        fields.origin = value;
        break;
      case CommandField::PreviousValue:
        fields.previous_value = value;
        break;
      case CommandField::CommitTime:
        fields.wall_time_ms = load_value<uint64_t>(value.data());
        break;
      case CommandField::Predecessor:
        fields.predecessor = value;
        break;
      default:
        // A replica that skipped a field of a later release would diverge.
        fail_check(__FILE__, __LINE__, "unknown command field {}", static_cast<int>(field));
    }
  }
  return fields;
}

// Returns the fields that precede CommitTime. A leader appends that and PreviousValue last, and
// replaces both if it proposes the command again.
inline std::string_view remove_proposal_fields(std::string_view bytes) {
  ByteReader input(bytes);
  while (!input.empty()) {
    const size_t offset = bytes.size() - input.get_remaining().size();
    if (input.read_value<CommandField>() == CommandField::CommitTime)
      return bytes.substr(0, offset);
    input.read_string();
  }
  return bytes;
}

}  // namespace hivegraph::kv
