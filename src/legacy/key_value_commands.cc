#include "legacy/key_value_commands.h"

#include "base/codec.h"
#include "kv/key_value_state_machine.h"

namespace hivegraph::kv::legacy {
namespace {

std::optional<std::string> translate_command(const StoredCommand& stored,
                                             storage::RowReader& rows) {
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

}  // namespace

LegacyProgress apply_key_value_command(StateMachine& machine, std::string_view command,
                                       storage::RowReader& rows, storage::MutationBatch& batch) {
  const auto translation = translate_command(decode_trusted<StoredCommand>(command), rows);
  if (!translation) return LegacyProgress::Blocked;
  machine.apply_command(*translation, /*responder=*/nullptr, batch);
  return LegacyProgress::Finished;
}

}  // namespace hivegraph::kv::legacy
