#include "kv/replica/raft_envelope.h"

#include <gtest/gtest.h>

#include "base/codec.h"

namespace hivegraph::kv {
namespace {

TEST(RaftEnvelopeTest, RoundTripKeepsEveryFieldAndResetsAReusedEnvelope) {
  const RaftEnvelope full{
      .shard = ShardId{1},
      .lane = Lane{300},
      .message = {.kind = raft::MessageKind::Report,
                  .is_quarantined = true,
                  .report_token = UINT32_MAX,
                  .from = {ReplicaId{2}},
                  .to = {ReplicaId{3}},
                  .term = 4,
                  .position = {5, 1000},
                  .commit_index = 6,
                  .durable_index = 1000,
                  .sequence = UINT64_MAX,
                  .entries = {{{2, 7}}, {{9, 8}, raft::EntryKind::Command, raft::Payload()}}},
      .replicated_index = 2000,
      .vote_epoch = 10,
      .descriptor = std::make_shared<ShardDescriptor>(ShardDescriptor{ShardId{11}})};
  ByteBuffer bytes;
  append_raft_envelope(bytes, {full.shard,
                               full.lane,
                               full.message,
                               {},
                               full.replicated_index,
                               full.vote_epoch,
                               full.descriptor});
  append_raft_envelope(bytes, {.message = {}});
  ByteReader input(bytes.view());
  RaftEnvelope actual;
  for (const RaftEnvelope& expected : {full, RaftEnvelope{}}) {
    read_raft_envelope(input, actual);
    EXPECT_EQ(encode(actual), encode(expected));
  }
  EXPECT_TRUE(input.ok() && input.empty());
}

TEST(RaftEnvelopeTest, SendsEntriesFromTheLog) {
  const std::vector<raft::Entry> entries{{{3, 6}, raft::EntryKind::Command, raft::Payload("a")},
                                         {{3, 7}, raft::EntryKind::Command, raft::Payload("bc")},
                                         {{4, 8}}};
  const raft::Log log({3, 5}, {}, entries, {});
  raft::Message expected{.term = 4, .position = {3, 6}};
  ByteBuffer bytes;
  append_raft_envelope(bytes, {.message = expected, .log_entries = {log, 7, 8}});
  ByteReader input(bytes.view());
  RaftEnvelope actual;
  read_raft_envelope(input, actual);
  expected.entries = {entries[1], entries[2]};
  EXPECT_EQ(encode(actual.message), encode(expected));
}

}  // namespace
}  // namespace hivegraph::kv
