#pragma once

#include <optional>

#include "base/bytes.h"
#include "kv/descriptor.h"
#include "raft/log.h"
#include "raft/message.h"

namespace hivegraph::kv {

struct RaftEnvelope {
  ShardId shard{};
  Lane lane{};
  raft::Message message;
  raft::Index replicated_index = 0;  // Every member holds the committed entries up to here.
  // With a ReadConfirmed that makes its sender a witness; see ReadConfirmer. Otherwise zero.
  uint64_t vote_epoch = 0;
  // With a pre-vote or a report, for ShardLineage.
  std::shared_ptr<const ShardDescriptor> descriptor;
  uint32_t sync_us = 0;  // With an AppendAccepted, for traces: the duration of the last log sync.
};

// The same for the sender, which copies neither the message nor the entries of an Append.
struct OutgoingEnvelope {
  ShardId shard{};
  Lane lane{};
  const raft::Message& message;
  raft::EntryRange log_entries;  // Unless it is empty, it replaces `message.entries`.
  raft::Index replicated_index = 0;
  uint64_t vote_epoch = 0;
  std::shared_ptr<const ShardDescriptor> descriptor;
  uint32_t sync_us = 0;
};

// The encoding omits the nodes of the sender and the receiver, which the transport knows.
void append_raft_envelope(ByteBuffer& output, const OutgoingEnvelope& envelope);
// Leaves those nodes unchanged. The caller checks `input.ok()`.
void read_raft_envelope(ByteReader& input, RaftEnvelope& envelope);

}  // namespace hivegraph::kv
