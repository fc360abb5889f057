// The logged commands of the KV key space. This is a stored format; see docs/log-format.md.
#pragma once

#include <string>
#include <string_view>

#include "base/types.h"
#include "kv/command_fields.h"

namespace hivegraph::kv {

// The leader has evaluated the request's condition, so the command names only the result.
enum class KeyValueAction : uint8_t {
  Put,
  Delete,
  Reject,          // The condition is not met. It is logged so that duplicates get the same reply.
  RecordLoss,      // After a recovery or restore. `nonce` is the ID of the loss.
  ExpireOutcomes,  // Only advances the time of an idle shard.
  Repeat,  // Only reports the outcome of a duplicate, because the request is known or has expired.
  Announce,  // Changes no key. The value is a record for the change stream.
};

struct KeyValueRequestId {
  ClusterTime expiry;
  uint64_t nonce = 0;
};
static_assert(sizeof(KeyValueRequestId) == 16);

// The key, the stored value and the optional fields follow.
struct KeyValueHeader {
  KeyValueAction action{};
  uint8_t is_traced : 1 = 0;  // Reserved.
  uint8_t reserved : 7 = 0;
  uint16_t key_size_bytes = 0;
  uint32_t value_size_bytes = 0;
  // Together these identify the request, whose outcome is kept until its expiry.
  ClusterTime expiry;
  uint64_t nonce = 0;
};
static_assert(sizeof(KeyValueHeader) == 24);

// Stored values and replies start with this many bytes, because an empty one means an absent key.
inline constexpr size_t value_marker_size_bytes = 1;

// A view of one command.
struct KeyValueCommand {
  KeyValueHeader header;
  std::string_view key;
  std::string_view stored_value;  // With its marker. Empty unless the action is Put or Announce.
  // The command applies only if this earlier write of the key has taken effect.
  std::optional<KeyValueRequestId> predecessor;
  CommandFields fields;

  static KeyValueCommand parse_command(std::string_view bytes) {
    ByteReader input(bytes);
    KeyValueCommand command{input.read_value<KeyValueHeader>()};
    // A replica that skipped or guessed a command of a later release would diverge.
    HIVEGRAPH_CHECK(command.header.action <= KeyValueAction::Announce,
                    "unknown key-value action {}", static_cast<int>(command.header.action));
    command.key = input.read_bytes(command.header.key_size_bytes);
    command.stored_value = input.read_bytes(command.header.value_size_bytes);
    command.fields = parse_fields(input.get_remaining());
    if (const auto field = command.fields.predecessor) {
      command.predecessor = load_value<KeyValueRequestId>(field->data());
    }
    return command;
  }

  // Sets the sizes in `header`. Only Put and Announce have a value, and `value` lacks the marker.
  static std::string format_command(KeyValueHeader header, std::string_view key = {},
                                    std::string_view value = {}) {
    const bool has_value =
        header.action == KeyValueAction::Put || header.action == KeyValueAction::Announce;
    header.key_size_bytes = static_cast<uint16_t>(key.size());
    header.value_size_bytes = has_value ? value_marker_size_bytes + value.size() : 0;
    std::string bytes;
    bytes.reserve(sizeof(header) + key.size() + header.value_size_bytes);
    bytes.append(view_bytes(header)).append(key);
    if (has_value) bytes.append(value_marker_size_bytes, '\0').append(value);
    return bytes;
  }

  static void append_predecessor(std::string& command, const KeyValueRequestId& predecessor) {
    ByteBuffer field;
    append_field(field, CommandField::Predecessor, view_bytes(predecessor));
    command.append(field.view());
  }

  static void append_change_fields(std::string& command, std::string_view origin,
                                   uint64_t wall_time_ms) {
    ByteBuffer field;
    if (!origin.empty()) append_field(field, CommandField::Origin, origin);
    append_field(field, CommandField::CommitTime, view_bytes(wall_time_ms));
    command.append(field.view());
  }
};

}  // namespace hivegraph::kv
