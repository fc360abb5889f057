// The messages between the replicas of a shard.
#pragma once

#include <optional>
#include <string>

#include "kv/replica/records.h"
#include "raft/message.h"
#include "rpc/endpoint.h"

namespace hivegraph::kv {

namespace message_types {
inline constexpr rpc::MessageType raft{32};             // See RaftTransport
inline constexpr rpc::MessageType replica_removed{33};  // ReplicaName, after the commit
inline constexpr rpc::MessageType snapshot_chunk{34};   // A call with a SnapshotChunk
inline constexpr rpc::MessageType checksum_report{35};  // ChecksumReport
inline constexpr rpc::MessageType effects{36};          // EffectsMessage
inline constexpr rpc::MessageType epoch_probe{42};      // See ReadConfirmer
inline constexpr rpc::MessageType epoch_report{43};
}  // namespace message_types

// The EntryEffects of a committed entry.
struct EffectsMessage {
  ShardId shard{};
  raft::Position position;
  std::string observations;
  std::string changes;
};

struct SnapshotHeader {
  ReplicaId receiver{};
  raft::Position position;
  ShardState state;
};

// The sender waits for the response to each chunk before it sends the next.
struct SnapshotChunk {
  uint64_t transfer_id = 0;
  std::optional<SnapshotHeader> header;  // In the first chunk, which has nothing else.
  std::string_view rows;                 // Length-prefixed keys and values, in key order.
  std::string_view machine_state;        // The next part of it.
  bool is_last = false;
};

struct ChecksumReport {
  ShardId shard{};
  raft::Index index = 0;
  std::optional<uint64_t> checksum;  // Absent if the replica could not checkpoint at `index`.
};

}  // namespace hivegraph::kv
