#include "kv/replica/raft_transport.h"

#include "kv/replica/replica_protocol.h"

namespace hivegraph::kv {
namespace {

// A batch leaves at this size, which bounds the memory that an idle link retains.
constexpr size_t max_batch_size_bytes = 8 * kibibyte;

static_assert(message_types::raft == rpc::urgent_message_type);

struct BatchHeader {
  uint16_t sender_reactor_count;
  uint16_t receiver_reactor_count;  // As the sender assumed. Zero if it addressed a single lane.
};

}  // namespace

RaftTransport::RaftTransport(Reactor& reactor, rpc::Endpoint& endpoint, size_t reactor_count,
                             Receiver receiver)
    : reactor_(reactor),
      endpoint_(endpoint),
      reactor_count_(static_cast<uint16_t>(reactor_count)),
      receiver_(std::move(receiver)) {
  endpoint.set_message_handler(message_types::raft,
                               std::bind_front(&RaftTransport::receive_batch, this));
  endpoint.add_peer_listener([this](NodeId node, rpc::PeerEvent event) {
    if (event != rpc::PeerEvent::Down) return;
    flush_batches();
    batches_.erase(node);
  });
}

void RaftTransport::send_envelope(const OutgoingEnvelope& envelope) {
  const NodeId node = envelope.message.to.node;
  const auto entry = batches_.find(node);
  if (entry == batches_.end()) [[unlikely]] {
    ByteBuffer batch;
    append_raft_envelope(batch, envelope);
    return send_batch({node, envelope.lane}, /*receiver_reactor_count=*/0, batch.view());
  }
  const size_t reactor_index = get_reactor_index(envelope.lane, entry->second.size());
  const rpc::Address destination{node, static_cast<Lane>(reactor_index)};
  ByteBuffer& batch = entry->second[reactor_index];
  if (pending_destinations_.empty()) reactor_.defer(Phase::Process, [this] { flush_batches(); });
  if (batch.empty()) pending_destinations_.push_back(destination);
  append_raft_envelope(batch, envelope);
  if (batch.size() >= max_batch_size_bytes) flush_batch(destination, entry->second);
}

void RaftTransport::send_batch(rpc::Address destination, size_t receiver_reactor_count,
                               std::string_view batch) {
  const BatchHeader header{reactor_count_, static_cast<uint16_t>(receiver_reactor_count)};
  char* output =
      endpoint_.allocate_message(destination, message_types::raft, sizeof(header) + batch.size());
  store_bytes(store_value(output, header), batch);
}

void RaftTransport::flush_batch(rpc::Address destination, std::vector<ByteBuffer>& batches) {
  ByteBuffer& batch = batches[static_cast<size_t>(destination.lane)];
  if (batch.empty()) return;
  send_batch(destination, batches.size(), batch.view());
  batch.clear();
  if (batch.capacity() > 2 * max_batch_size_bytes) batch = {};
}

void RaftTransport::flush_batches() {
  for (const rpc::Address& destination : pending_destinations_) {
    flush_batch(destination, batches_.at(destination.node));
  }
  pending_destinations_.clear();
}

void RaftTransport::receive_batch(rpc::Address source, std::string_view message) {
  ByteReader input(message);
  const auto header = input.read_value<BatchHeader>();
  HIVEGRAPH_CHECK(header.sender_reactor_count > 0, "node {} reports no reactor", source.node);
  if (auto& batches = batches_[source.node]; batches.size() != header.sender_reactor_count) {
    flush_batches();
    batches.resize(header.sender_reactor_count);
  }
  if (header.receiver_reactor_count != 0 && header.receiver_reactor_count != reactor_count_) {
    // The batch can name shards of other reactors. The reply corrects the sender, which
    // retransmits.
    return send_batch(source, /*receiver_reactor_count=*/0, {});
  }
  const NodeId local_node = endpoint_.get_local_address().node;
  while (!input.empty()) {
    size_t count = 0;
    for (; count < received_envelopes_.size() && !input.empty(); ++count) {
      RaftEnvelope& envelope = received_envelopes_[count];
      read_raft_envelope(input, envelope);
      envelope.message.from.node = source.node;
      envelope.message.to.node = local_node;
    }
    HIVEGRAPH_CHECK(input.ok(), "malformed Raft messages from node {}", source.node);
    receiver_(source, std::span(received_envelopes_).first(count));
  }
}

}  // namespace hivegraph::kv
