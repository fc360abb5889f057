#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <span>
#include <vector>

#include "kv/replica/raft_envelope.h"
#include "rpc/endpoint.h"
#include "runtime/reactor.h"

namespace hivegraph::kv {

// Sends the Raft messages of all groups to another reactor as one peer message for each iteration.
// The receiver can then overlap the cache misses of their replicas.
class RaftTransport {
 public:
  using Receiver = Callback<rpc::Address /*source*/, std::span<RaftEnvelope>>;

  RaftTransport(Reactor& reactor, rpc::Endpoint& endpoint, size_t reactor_count, Receiver receiver);

  void send_envelope(const OutgoingEnvelope& envelope);

 private:
  void send_batch(rpc::Address destination, size_t receiver_reactor_count, std::string_view batch);
  void flush_batch(rpc::Address destination, std::vector<ByteBuffer>& batches);
  void flush_batches();
  void receive_batch(rpc::Address source, std::string_view message);

  Reactor& reactor_;
  rpc::Endpoint& endpoint_;
  const uint16_t reactor_count_;
  Receiver receiver_;
  // One for each reactor of a node. Their number is known from that node's last message.
  absl::flat_hash_map<NodeId, std::vector<ByteBuffer>> batches_;
  std::vector<rpc::Address> pending_destinations_;
  std::array<RaftEnvelope, 32> received_envelopes_;
};

}  // namespace hivegraph::kv
