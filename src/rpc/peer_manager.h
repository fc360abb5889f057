#pragma once

#include <absl/container/btree_set.h>

#include <list>
#include <map>
#include <memory>
#include <string>

#include "rpc/history_checker.h"
#include "rpc/link_assignment.h"
#include "rpc/session.h"

namespace hivegraph::rpc {

struct PeerState {
  NodeId node{};
  uint64_t session_id = 0;  // Zero if the peer is down or its session was closed as idle.
  bool is_down = false;
};

// Keeps at most one session with each peer and decides which peers are down. Every method except
// post_task(), add_statistics() and get_link_assignment() runs on the control reactor.
class PeerManager {
 public:
  struct Handlers {
    Callback<PeerState> on_state_changed;
    Callback<Link> on_link_opened;
    Callback<NodeId, OldStoreEvidence> on_store_old;
    Callback<NodeId> on_store_confirmed;
  };

  PeerManager(LocalNode& local, Handlers handlers);

  // Calls `method` on the control reactor.
  template <typename Method, typename... Arguments>
  void post_task(Method method, Arguments... arguments) {
    reactor_.post([this, method, ... arguments = std::move(arguments)]() mutable {
      (this->*method)(std::move(arguments)...);
    });
  }

  void accept_stream(std::unique_ptr<Stream> stream);
  void identify_peer(const std::string& address, Callback<absl::StatusOr<PeerIdentity>> on_done);
  void set_peer_address(NodeId node, std::string address);
  void forget_peer(NodeId node);

  void add_watches(NodeId node, int count);
  // Connects, and retries for a few seconds.
  void request_session(NodeId node);
  void request_link(NodeId node, uint64_t session_id, LinkId link);
  void report_link_failure(NodeId node, uint64_t session_id, const absl::Status& reason);
  void reset_peer(NodeId node, const absl::Status& reason);

  void add_statistics(TransportStatistics& statistics) const;
  const LinkAssignment& get_link_assignment() const { return link_assignment_; }

 private:
  struct Peer {
    const std::string& get_last_address() const {
      return learned_address.empty() ? configured_address : learned_address;
    }

    NodeId node{};
    std::string configured_address;
    std::string learned_address;
    int watch_count = 0;
    Ticks demand_deadline{};
    bool is_down = false;
    Ticks connecting_ticks{};
    Ticks last_attempt_tick = Ticks(-1);
    size_t attempt_count = 0;  // Since the last session.
    std::unique_ptr<Handshake> attempt;
    std::unique_ptr<Session> session;
    std::unique_ptr<Handshake> probe;   // Looks for the peer's previous process.
    uint64_t verified_incarnation = 0;  // The last one for which a probe found no other process.
    // After a stalled link, no session with that process opens before `reconnect_tick`.
    uint64_t stalled_incarnation = 0;
    Ticks stall_tick{};
    Ticks stall_backoff{};
    Ticks reconnect_tick{};
  };

  using HandshakeResult = absl::StatusOr<AuthenticatedStream>;

  Peer& get_peer(NodeId node);
  Session* find_session(NodeId node, uint64_t session_id);
  bool is_needed(const Peer& peer) const;

  // `on_done` receives a stream only if its hello is acceptable.
  std::unique_ptr<Handshake> create_handshake(Callback<HandshakeResult> on_done);
  Handshake& add_handshake(std::list<std::unique_ptr<Handshake>>& handshakes,
                           Callback<HandshakeResult> on_done);
  absl::Status observe_hello(const Hello& remote);
  absl::Status check_local_store(Peer& peer, const Hello& remote);
  bool may_be_duplicate(const Peer& peer, const Hello& remote) const;
  void probe_previous_process(Peer& peer, const Hello& candidate);
  void log_refusal(const absl::Status& reason);

  void connect_peer(Peer& peer);
  void accept_session(AuthenticatedStream control);
  void open_session(Peer& peer, AuthenticatedStream control, std::string address);
  void close_session(Peer& peer, const absl::Status& reason);
  void delay_reconnection(Peer& peer, uint64_t incarnation);
  void report_up(Peer& peer);
  void report_down(Peer& peer, const absl::Status& reason);

  void run_tick();
  void run_peer_tick(Peer& peer);
  bool is_stalled() const {
    return stall_detector_.is_stalled() || disk_stall_detector_.is_stalled();
  }
  void check_log_progress();
  void check_clock_rate();

  LocalNode& local_;
  Reactor& reactor_;
  Handlers handlers_;
  HistoryChecker history_checker_{local_};
  LinkAssignment link_assignment_{local_.get_options().node};
  std::map<NodeId, Peer> peers_;
  // Those that a tick visits: get_peer() adds one, and a tick drops it if nothing is to be done.
  std::map<NodeId, Peer*> active_peers_;
  std::list<std::unique_ptr<Handshake>> incoming_handshakes_;
  std::list<std::unique_ptr<Handshake>> identifications_;
  absl::btree_set<std::pair<NodeId, bool /*is_old*/>> reported_store_checks_;

  std::unique_ptr<Timer> tick_timer_;
  Ticks current_tick_{};
  Ticks next_refusal_log_tick_{};
  LogStallDetector stall_detector_;
  LogStallDetector disk_stall_detector_{10s};  // The sync of a table takes longer than the log's.
  SharedCounter peer_down_count_;
  SharedCounter connected_peer_count_;
};

}  // namespace hivegraph::rpc
