#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <list>
#include <memory>
#include <vector>

#include "rpc/call_table.h"
#include "rpc/peer_manager.h"
#include "rpc/send_pacer.h"

namespace hivegraph::rpc {

// The data path of one reactor: it builds outgoing frames in place, dispatches incoming messages
// from the receive buffer, and passes those for other local reactors on in one batch for each.
class ReactorEndpoint final : public Endpoint {
 public:
  using Siblings = std::vector<std::unique_ptr<ReactorEndpoint>>;

  // `siblings` will hold the endpoints of all local reactors, by index.
  ReactorEndpoint(LocalNode& local, PeerManager& manager, const Siblings& siblings, size_t index);

  Address get_local_address() const override { return address_; }
  char* allocate_message(Address destination, MessageType type, size_t size_bytes) override;
  void set_message_handler(MessageType type, Callback<Address, std::string_view> handler) override;
  void call(Address destination, MessageType type, std::string_view request, Duration timeout,
            Channel channel, Callback<CallTable::Response> on_response) override;
  void set_call_handler(MessageType type,
                        Callback<Address, std::string_view, CallResponder> handler) override;
  bool is_peer_down(NodeId node) override;
  std::vector<NodeId> list_peers_known_before(MonotonicTime time) const override {
    return local_.list_peers_known_before(time);
  }
  void watch_peer(NodeId node) override;
  void unwatch_peer(NodeId node) override;
  void add_peer_listener(Callback<NodeId, PeerEvent> listener) override;
  Uptime get_uptime() const override { return local_.get_uptime(reactor_); }
  ClusterVersion get_cluster_version() const override { return local_.get_cluster_version(); }
  ClusterTime get_cluster_time() const override { return local_.get_cluster_time(reactor_); }
  void observe_cluster_time(ClusterTime time) override {
    local_.observe_cluster_time(reactor_, time);
  }

  void apply_peer_state(PeerState state);
  void adopt_link(Link link);
  // Thread-safe.
  void add_statistics(TransportStatistics& statistics) const;

 private:
  static constexpr size_t message_type_count = 256;

  struct Outbox {
    FrameWriter writer;
    Connection* connection = nullptr;
    bool has_one_way_message = false;
    bool is_requested = false;  // The manager was asked for the missing session or link.
  };

  struct Peer {
    std::array<Outbox, channel_count> outboxes;
    PeerState state;
    // The reactor whose link carries this one's messages. It changes only after a loss.
    std::optional<size_t> sender_index;
    SendPacer pacer;
    Urgency urgency = Urgency::Normal;  // Of the unsent messages.
    bool is_flush_pending = false;
    bool has_overflowed = false;
    bool is_refusal_pending = false;
    bool is_reporting_refusal = false;
    MonotonicTime last_send_time = MonotonicTime::min();
    MonotonicTime next_demand_time = MonotonicTime::min();
    std::vector<std::unique_ptr<Connection>> connections;
  };

  // The origin of a message that passes between local reactors.
  struct Origin {
    NodeId node{};
    uint64_t session_id = 0;  // Zero for the local node.
    Lane lane{};
    uint16_t is_member = 1;  // Both nodes have the same nonzero cluster ID.
    uint32_t padding = 0;
  };

  // Precedes a message that a sibling sends on this reactor's link.
  struct Target {
    NodeId node{};
    uint64_t session_id = 0;
  };

  Peer& get_peer(NodeId node);
  size_t select_sender_index(NodeId node) const;
  char* allocate_aggregated_message(Peer& peer, MessageHeader header);
  char* allocate_payload(Address destination, MessageType type, MessageKind kind, Channel channel,
                         size_t size_bytes);
  char* allocate_peer_message(Peer& peer, MessageHeader header, Channel channel);
  // Returns false if the message must be dropped.
  bool open_frame(Peer& peer, FrameWriter& writer);
  void request_reconnect(Peer& peer);
  void send_call_message(Address destination, MessageType type, MessageKind kind, CallHeader header,
                         std::string_view payload);

  void post_outbound_batch(size_t reactor_index);
  void send_outbound_batch(std::string_view batch);

  void schedule_flush();
  void schedule_peer_flush(Peer& peer);
  void flush_output();
  void flush_due_peers();
  void flush_outbox(Peer& peer, size_t channel_index, const SenderStamp& stamp);

  char* allocate_local_message(const Origin& origin, MessageHeader header);
  void schedule_early_delivery();
  void deliver_early();
  // Empties `next_batch` and adds its size to the backlog of `target`.
  ByteBuffer take_batch(ByteBuffer& next_batch, ReactorEndpoint& target);
  void post_local_batch(size_t reactor_index);
  void dispatch_local_batch(std::string_view batch);
  absl::Status check_sibling_backlogs();

  absl::Status receive_frame(Origin origin, const Frame& frame);
  void dispatch_message(Origin origin, Message message);
  void dispatch_call_message(Address source, const Message& message, bool is_permitted);
  void handle_refusal(NodeId node);
  void notify_listeners(NodeId node, PeerEvent event);

  LocalNode& local_;
  PeerManager& manager_;
  const Siblings& siblings_;
  Reactor& reactor_;
  const size_t index_;
  const Address address_;

  absl::flat_hash_map<NodeId, std::unique_ptr<Peer>> peers_;
  std::vector<Peer*> peers_to_flush_;
  bool is_flush_scheduled_ = false;
  ByteBuffer dropped_payload_;
  std::unique_ptr<Timer> pacing_timer_;
  LongestRoundTrip longest_round_trip_;

  std::vector<ByteBuffer> local_batches_;     // By destination reactor.
  std::vector<ByteBuffer> outbound_batches_;  // By sending reactor.
  ByteBuffer delivered_batch_;
  bool is_early_delivery_scheduled_ = false;
  bool has_messages_to_forward_ = false;
  size_t early_delivery_count_ = 0;  // In this iteration.
  size_t posted_own_batch_count_ = 0;
  bool has_seen_backlog_ = false;

  std::array<Callback<Address, std::string_view>, message_type_count> message_handlers_;
  std::array<Callback<Address, std::string_view, CallResponder>, message_type_count> call_handlers_;
  std::list<Callback<NodeId, PeerEvent>> listeners_;
  absl::flat_hash_map<NodeId, size_t> watch_counts_;
  CallTable calls_;

  SharedCounter sent_message_count_;
  SharedCounter sent_batch_count_;
  SharedCounter sent_size_bytes_;
  SharedCounter received_size_bytes_;

  // The size of the batches that siblings have posted and this reactor has not yet dispatched.
  alignas(64) std::atomic<size_t> backlog_size_bytes_ = 0;
};

}  // namespace hivegraph::rpc
