// Peer frames, and the replication messages in them.
#include "base/codec.h"
#include "kv/replica/raft_envelope.h"
#include "kv/replica/transfer_protocol.h"
#include "rpc/frame.h"

extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size_bytes) {
  using namespace hivegraph;
  const std::string_view input(data, size_bytes);
  if (const auto result = rpc::parse_frame(input); result.ok()) {
    HIVEGRAPH_CHECK(result->size_bytes <= sizeof(rpc::FrameHeader) + rpc::max_frame_body_size_bytes,
                    "the parser asks for {} bytes", result->size_bytes);
  }

  // With a valid checksum, the input reaches the parsers of the body.
  rpc::FrameWriter writer;
  writer.open_frame();
  writer.append_bytes(input);
  writer.close_frame({});
  const auto result = rpc::parse_frame(writer.get_frames().view());
  HIVEGRAPH_CHECK(result.ok() && result->frame && result->frame->body == input,
                  "a body of {} bytes changed in a round trip", size_bytes);
  for (ByteReader body(result->frame->body); !body.empty();) {
    const rpc::Message message = rpc::read_message(body);
    ByteReader payload(message.payload);
    kv::RaftEnvelope envelope;
    kv::read_raft_envelope(payload, envelope);
    decode<kv::SnapshotChunk>(message.payload).IgnoreError();
    decode<kv::TransferOffer>(message.payload).IgnoreError();
    decode<kv::LogChunk>(message.payload).IgnoreError();
  }
  return 0;
}
