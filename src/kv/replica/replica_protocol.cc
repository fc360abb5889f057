#include "kv/replica/replica_protocol.h"

#include "base/codec.h"

namespace hivegraph::kv {

void send_raft_message(rpc::Endpoint& endpoint, const RaftEnvelope& envelope) {
  thread_local ByteBuffer buffer;  // Reused to avoid an allocation for each message.
  buffer.clear();
  append_encoded(buffer, envelope);
  endpoint.send_message({envelope.message.to.node, envelope.lane}, message_types::raft,
                        buffer.view());
}

}  // namespace hivegraph::kv
