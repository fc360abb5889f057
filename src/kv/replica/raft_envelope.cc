#include "kv/replica/raft_envelope.h"

#include "base/codec.h"
#include "base/varint.h"
#include "kv/replica/compact_entries.h"

namespace hivegraph::kv {
namespace {

struct Flags {
  uint8_t is_quarantined : 1;
  uint8_t has_durable_index : 1;
  uint8_t has_replicated_index : 1;
  uint8_t has_rare_fields : 1;
  uint8_t relation : 2;
  uint8_t has_position_in_term : 1;  // The position's term equals the message's, and is omitted.
  uint8_t reserved : 1;
};

}  // namespace

// The indexes of a message are close to each other, so their XOR is small.
void append_raft_envelope(ByteBuffer& output, const OutgoingEnvelope& envelope) {
  const raft::Message& message = envelope.message;
  const raft::Index index = message.position.index;
  const Flags flags{.is_quarantined = message.is_quarantined,
                    .has_durable_index = message.durable_index != 0,
                    .has_replicated_index = envelope.replicated_index != 0,
                    .has_rare_fields = message.report_token != 0 || envelope.vote_epoch != 0 ||
                                       envelope.descriptor != nullptr,
                    .relation = static_cast<uint8_t>(message.relation),
                    .has_position_in_term = message.position.term == message.term};
  output.append_value(envelope.shard);
  output.append_value(flags);
  append_varints(output, message.kind, envelope.lane, message.from.replica, message.to.replica,
                 message.term, index, message.commit_index ^ index, message.sequence);
  if (!flags.has_position_in_term) append_varints(output, message.position.term);
  if (message.kind == raft::MessageKind::AppendAccepted) append_varints(output, envelope.sync_us);
  if (flags.has_durable_index) append_varints(output, message.durable_index ^ index);
  if (flags.has_replicated_index) append_varints(output, envelope.replicated_index ^ index);
  if (flags.has_rare_fields) {
    append_varints(output, message.report_token, envelope.vote_epoch);
    append_encoded(output, envelope.descriptor);
  }
  envelope.log_entries.empty()
      ? append_compact_entries(output, message.position, message.entries)
      : append_compact_entries(output, message.position, envelope.log_entries);
}

void read_raft_envelope(ByteReader& input, RaftEnvelope& envelope) {
  raft::Message& message = envelope.message;
  raft::Index& index = message.position.index;
  envelope.shard = input.read_value<ShardId>();
  const auto flags = input.read_value<Flags>();
  message.is_quarantined = flags.is_quarantined;
  message.relation = static_cast<raft::LogRelation>(flags.relation);
  read_varints(input, message.kind, envelope.lane, message.from.replica, message.to.replica,
               message.term, index, message.commit_index, message.sequence);
  message.position.term = flags.has_position_in_term ? message.term : read_varint(input);
  message.commit_index ^= index;
  envelope.sync_us = message.kind == raft::MessageKind::AppendAccepted ? read_varint(input) : 0;
  message.durable_index = flags.has_durable_index ? read_varint(input) ^ index : 0;
  envelope.replicated_index = flags.has_replicated_index ? read_varint(input) ^ index : 0;
  message.report_token = 0;
  envelope.vote_epoch = 0;
  envelope.descriptor = nullptr;
  if (flags.has_rare_fields) {
    read_varints(input, message.report_token, envelope.vote_epoch);
    read_encoded(input, envelope.descriptor);
  }
  read_compact_entries(input, message.position, message.entries);
}

}  // namespace hivegraph::kv
