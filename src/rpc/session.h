#pragma once

#include <map>
#include <memory>
#include <string>

#include "rpc/connection.h"
#include "rpc/handshake.h"
#include "rpc/health_monitors.h"

namespace hivegraph::rpc {

// Long enough for one retransmitted SYN.
inline constexpr Duration long_connect_timeout = 2s;

// A data connection on its way to the reactor that will own it.
struct Link {
  NodeId node{};
  uint64_t session_id = 0;
  LinkId id;
  std::shared_ptr<ConnectionCounters> counters;
  std::unique_ptr<Stream> stream;
};

// The connections between two incarnations of two nodes: a control connection that carries only
// heartbeats, and links that are opened on demand. They fail together, so both nodes learn of every
// loss. Runs on the control reactor.
class Session {
 public:
  struct Handlers {
    // The initiator received the first heartbeat, by which the other node accepts the session.
    Callback<> on_accepted;
    Callback<Link> on_link_opened;
    Callback<absl::Status> on_failed;  // Must destroy the session.
  };

  // `address` is the one that this node connected to, or empty if it accepted the connection.
  Session(LocalNode& local, AuthenticatedStream control, std::string address, Handlers handlers);

  uint64_t get_id() const { return remote_.purpose.session_id; }
  uint64_t get_remote_incarnation() const { return remote_.incarnation; }
  bool is_accepted() const { return is_accepted_; }
  bool has_received_heartbeat() const { return has_received_heartbeat_; }
  bool is_monitored() const { return get_heartbeat_interval() != no_heartbeats; }
  // Whether run_tick() has failed because of a link, although heartbeats may pass.
  bool has_stalled_link() const { return has_stalled_link_; }
  // The time since a link last carried data.
  Ticks get_idle_ticks() const { return idle_ticks_; }
  int get_clock_deviation_sign() const { return clock_rate_monitor_.get_deviation_sign(); }

  // Sends a heartbeat if one is due. Returns an error if the peer or a link is unresponsive.
  absl::Status run_tick(bool is_watched);

  // Exchanges heartbeats for a while, which reveals whether the peer still has this session.
  void resume_monitoring() { idle_ticks_ = ticks_since_use_ = {}; }

  void request_link(LinkId id);
  void add_link(LinkId id, std::unique_ptr<Stream> stream);

  // Stores the greatest log position that the peer has reported on any connection.
  void update_peer_record();

 private:
  static constexpr Ticks no_heartbeats = Ticks::max();

  struct LinkState {
    std::shared_ptr<ConnectionCounters> counters = std::make_shared<ConnectionCounters>();
    std::unique_ptr<Handshake> handshake;
    uint64_t remote_sent_size_bytes = 0;
    uint64_t received_size_bytes = 0;  // At the last tick.
    Ticks stalled_ticks{};
  };

  Ticks get_heartbeat_interval() const { return std::min(local_interval_, remote_interval_); }
  absl::Status check_links();
  void send_heartbeat();
  absl::Status receive_heartbeat(const Frame& frame);

  LocalNode& local_;
  Reactor& reactor_;
  const Hello remote_;
  const std::string address_;
  Handlers handlers_;
  bool is_accepted_;
  bool has_received_heartbeat_ = false;
  bool has_opened_link_ = false;
  bool has_stalled_link_ = false;

  std::shared_ptr<ConnectionCounters> control_counters_ = std::make_shared<ConnectionCounters>();
  FrameWriter writer_;
  Connection control_;
  std::map<LinkId, LinkState> links_;

  // Both nodes send heartbeats at the shorter of the intervals that they ask for.
  Ticks local_interval_{1};
  Ticks remote_interval_{1};
  Ticks ticks_since_heartbeat_{};
  Ticks silent_ticks_{};
  Ticks idle_ticks_{};
  uint64_t traffic_size_bytes_ = 0;
  // A call is no use in this sense, because it watches the peer for as long as it is outstanding.
  Ticks ticks_since_use_{};
  uint64_t one_way_batch_count_ = 0;
  ClockRateMonitor clock_rate_monitor_;
};

}  // namespace hivegraph::rpc
