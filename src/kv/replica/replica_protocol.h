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
inline constexpr rpc::MessageType checksum_report{35};  // ChecksumReport
inline constexpr rpc::MessageType effects{36};          // EffectsMessage
}  // namespace message_types

struct ChecksumReport {
  ShardId shard{};
  raft::Index index = 0;
  std::optional<uint64_t> checksum;  // Absent if the replica could not checkpoint at `index`.
};

}  // namespace hivegraph::kv
