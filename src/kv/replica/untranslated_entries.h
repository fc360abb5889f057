// The entries of store versions 1 to 6 that a conversion could not translate, because they follow
// one that needs damaged rows. A replica that has any is damaged, and applies none of them. Only a
// recovery does, which can have those rows from other replicas.
#pragma once

#include "base/codec.h"
#include "kv/replica/entry_format.h"

namespace hivegraph::kv {

// Stands for the ControlCommand::split_command of such a split. It is no state machine's command.
inline constexpr std::string_view untranslated_split_command = "\xff";

inline bool has_untranslated_commands(const raft::Entry& entry) {
  return entry.kind == raft::EntryKind::Command &&
         parse_entry_payload(*entry.payload).kind == PayloadKind::LegacyCommands;
}

inline bool is_untranslated(const raft::Entry& entry) {
  if (!is_control_entry(entry)) return has_untranslated_commands(entry);
  return decode_trusted<ControlCommand>(parse_entry_payload(*entry.payload).body).split_command ==
         untranslated_split_command;
}

}  // namespace hivegraph::kv
