// The payload of a Raft command entry: a stamp, a PayloadKind, and either length-prefixed state
// machine commands or one ControlCommand.
#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "kv/descriptor.h"

namespace hivegraph::kv {

enum class PayloadKind : uint8_t {
  LegacyCommands,  // Store versions 1 to 6 logged these. Only their conversion reads them.
  Control,
  Commands,
};

enum class ControlKind : uint8_t {
  Split,        // `split_key`, `right_shard`
  BeginMerge,   // `right_epoch`
  CommitMerge,  // `right_shard`, `freeze_position`
  AbortMerge,
  EndMerge,  // Follows AbortMerge once the right shard can no longer be frozen for this merge.
  Freeze,
  Unfreeze,  // Raises the epoch, even if the shard is not frozen, so that a late Freeze is refused.
  Checksum,  // `report_node`
  AssignEpoch,  // `assigned_epoch`. The last entry of a forced recovery.
};

struct ControlCommand {
  ControlKind kind = ControlKind::Split;
  std::string split_key;
  ShardId right_shard{};
  uint64_t right_epoch = 0;
  raft::Position freeze_position;
  NodeId report_node{};
  uint64_t assigned_epoch = 0;  // Also that of the right shard of a forced recovery's Split.
  std::string split_command;    // Unless empty, the state machine applies it before the split.
};

struct EntryPayload {
  ClusterTime stamp;
  PayloadKind kind;
  std::string_view body;
};

inline raft::Payload format_entry_payload(const EntryPayload& payload) {
  std::array<char, sizeof(int64_t) + sizeof(PayloadKind)> header;
  store_value(store_value(header.data(), payload.stamp.time_since_epoch().count()), payload.kind);
  return raft::Payload({header.data(), header.size()}, payload.body);
}

inline EntryPayload parse_entry_payload(std::string_view bytes) {
  ByteReader reader(bytes);
  const ClusterTime stamp{Duration(reader.read_value<int64_t>())};
  const auto kind = reader.read_value<PayloadKind>();
  return {stamp, kind, reader.get_remaining()};
}

inline bool is_control_entry(const raft::Entry& entry) {
  return entry.kind == raft::EntryKind::Command &&
         parse_entry_payload(*entry.payload).kind == PayloadKind::Control;
}

// Replaces the elements of `commands` with those of a payload of commands.
inline void parse_commands(std::string_view body, std::vector<std::string_view>& commands) {
  commands.clear();
  for (ByteReader reader(body); !reader.empty();) commands.push_back(reader.read_string());
}

}  // namespace hivegraph::kv
