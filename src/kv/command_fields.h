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
  // These are reserved, and no command has them yet.
  Conditions,     // Those that apply must evaluate or keep, such as guards on other edges.
  Origin,         // The name of the writer, for the change stream.
  PreviousValue,  // The properties or the value that the write replaces, as the leader saw them.
  CommitTime,     // The wall-clock time, for the change stream.
};

inline void append_field(ByteBuffer& command, CommandField field, std::string_view bytes) {
  command.append_value(field);
  command.append_string(bytes);
}

// Returns the properties among `fields`, if there are any.
inline std::optional<std::string_view> parse_fields(std::string_view fields) {
  std::optional<std::string_view> properties;
  for (ByteReader input(fields); !input.empty();) {
    const auto field = input.read_value<CommandField>();
    // A replica that skipped a field of a later release would diverge.
    HIVEGRAPH_CHECK(field == CommandField::Properties, "unknown command field {}",
                    static_cast<int>(field));
    properties = input.read_string();
  }
  return properties;
}

}  // namespace hivegraph::kv
