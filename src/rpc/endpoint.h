#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "base/status.h"
#include "base/types.h"
#include "rpc/cluster_version.h"
#include "rpc/message_type.h"
#include "rpc/uptime.h"

namespace hivegraph::rpc {

// Only a log entry from legacy/ exceeds the first size: it has up to 11,000 edges, and each can
// build an index from 4 KiB of links. Such a message does not count against the limit of a send
// queue.
inline constexpr size_t max_ordinary_message_size_bytes = 16 * mebibyte;
inline constexpr size_t max_message_size_bytes = 48 * mebibyte;

// A reactor of any node, the local one included.
struct Address {
  NodeId node{};
  Lane lane{};

  auto operator<=>(const Address&) const = default;
};

enum class PeerEvent : uint8_t {
  // Messages to or from the peer may have been lost: a connection was reset or refused, the peer
  // restarted, or it or its disk has been silent for the liveness timeout.
  Down,
  Up,  // The peer answers again.
};

enum class Channel : uint8_t {
  Default,
  Bulk,  // A connection of its own, so that large transfers delay nothing else.
};

// Sends the result of a call. Invoke it at most once, on the reactor that received the call.
using CallResponder = Callback<absl::StatusOr<std::string>>;

// One reactor's interface to the peer transport. Not thread-safe.
//
// Messages are batched until the reactor's Flush phase. Between two reactors they arrive in order,
// except relative to calls, and at most once. They can be lost, and then both nodes see
// PeerEvent::Down. No handler or completion runs inside the call that sends. A received view is
// valid during its callback.
class Endpoint : public UptimeClock {
 public:
  virtual Address get_local_address() const = 0;

  // Queues a message and returns its payload, which the caller fills before its next call of this
  // endpoint. Connects on demand. A message to a peer that is down is dropped.
  virtual char* allocate_message(Address destination, MessageType type, size_t size_bytes) = 0;

  // Likewise for a large message. It may take the bulk channel, and then later messages overtake
  // it.
  virtual char* allocate_unordered_message(Address destination, MessageType type,
                                           size_t size_bytes) {
    return allocate_message(destination, type, size_bytes);
  }

  // Whether much output waits for `destination`. No message is dropped for that reason, so a sender
  // without flow control of its own must postpone its work until this returns false.
  virtual bool is_congested(Address /*destination*/) { return false; }

  void send_message(Address destination, MessageType type, std::string_view payload) {
    store_bytes(allocate_message(destination, type, payload.size()), payload);
  }

  virtual void set_message_handler(MessageType type,
                                   Callback<Address /*source*/, std::string_view> handler) = 0;

  // Request and response, for paths where an allocation does not matter. Completes exactly once:
  // with the handler's result, or with Unavailable after `timeout` or when the peer is down.
  virtual void call(Address destination, MessageType type, std::string_view request,
                    Duration timeout, Channel channel,
                    Callback<absl::StatusOr<std::string_view>> on_response) = 0;

  virtual void set_call_handler(
      MessageType type, Callback<Address /*source*/, std::string_view, CallResponder> handler) = 0;

  // True from a Down event until the next Up event. Asking about a peer that is down, like sending
  // to it, keeps the transport trying to reconnect.
  virtual bool is_peer_down(NodeId node) = 0;

  // Returns the peers whose last known process had a session with this node before `time`, possibly
  // before this node restarted. The peer with the newest session is first.
  virtual std::vector<NodeId> list_peers_known_before(MonotonicTime /*time*/) const { return {}; }

  // Liveness is monitored for watched peers, and for others while messages are being exchanged.
  // Watches are counted.
  virtual void watch_peer(NodeId node) = 0;
  virtual void unwatch_peer(NodeId node) = 0;
  virtual void add_peer_listener(Callback<NodeId, PeerEvent> listener) = 0;

  // Never decreases on this node. Every batch carries it, and raises that of its receiver.
  virtual ClusterTime get_cluster_time() const = 0;
  virtual void observe_cluster_time(ClusterTime time) = 0;

  // As this node knows it, so it can be lower than the cluster's. Zero before the node is a member.
  virtual ClusterVersion get_cluster_version() const = 0;
};

}  // namespace hivegraph::rpc
