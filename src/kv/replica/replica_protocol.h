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
}  // namespace message_types

// A replica's progress toward an index of its log, and toward its checksum at that index.
struct ReplicaProgress {
  uint64_t step_count = 0;  // Changes with each entry or transferred chunk before that index.
  bool is_working = false;  // It computes a checksum, or waits for its reactor's replay.
};

// A leader ignores the checksum at index 0, so older releases ignore progress queries and replies.
struct ChecksumReport {
  ShardId shard{};
  raft::Index index = 0;
  std::optional<uint64_t> checksum;  // Absent if the replica could not checkpoint at `index`.
  std::optional<raft::Index> progress_query_index;  // From a leader, which expects `progress`.
  std::optional<ReplicaProgress> progress;
};

}  // namespace hivegraph::kv
