#include "legacy/key_value_commands.h"

#include <array>

#include "base/codec.h"
#include "kv/key_value_state_machine.h"

namespace hivegraph::kv::legacy {

std::optional<std::string> translate_key_value_command(std::string_view command,
                                                       storage::RowReader& rows) {
  const auto stored = decode_trusted<StoredCommand>(command);
  const auto& [operation, key, value, expected_value] = stored.write;
  if (operation == StoredCommand::Operation::RecordLoss) {
    return KeyValueCommand::format_command(
        {.action = KeyValueAction::RecordLoss, .nonce = stored.nonce});
  }
  if (stored.expiry == ClusterTime()) {
    return KeyValueCommand::format_command({.action = KeyValueAction::ExpireOutcomes});
  }
  using enum KeyValueOperation;
  constexpr std::array operations = {Put, PutIfAbsent, CompareAndSwap, Delete};
  const KeyValueWrite write{operations.at(static_cast<size_t>(operation)), key, value,
                            expected_value};
  return observe_write({stored.expiry, stored.nonce, write}, rows);
}

}  // namespace hivegraph::kv::legacy
