#include "rpc/peer_manager.h"

#include "base/logging.h"
#include "runtime/disk_operation.h"

namespace hivegraph::rpc {
namespace {

// Most attempts give up before the kernel would resend the SYN, so that a healed partition is
// noticed soon. One in `long_attempt_period` waits longer, for distant or busy peers.
constexpr Duration short_connect_timeout = 300ms;
constexpr Duration extended_connect_timeout = 1200ms;
constexpr size_t long_attempt_period = 3;

constexpr Ticks connecting_timeout = 1s;
constexpr Ticks demand_duration = 5s;
constexpr Ticks undemanded_retry_interval = 5s;
// A session is closed after `idle_timeout`. Either node treats its end as harmless after half of
// that, so they agree without a closing exchange.
constexpr Ticks idle_timeout = 60s;
// The minimum lets the requests that waited on a stalled link finish through another node.
constexpr Ticks min_stall_backoff = 2s;
constexpr Ticks max_stall_backoff = 16s;
constexpr Ticks stall_backoff_reset_interval = 60s;
constexpr Ticks refusal_log_interval = 10s;
constexpr size_t max_incoming_handshake_count = 4096;

absl::Status validate_progress(const PeerRecord& actual, const PeerRecord& remembered) {
  if (!remembered.is_newer_than(actual)) return absl::OkStatus();
  return absl::FailedPreconditionError(fmt::format(
      "the store of node {} is old: it has generation {} and log position {}, but had reached "
      "generation {} and position {}",
      actual.node, actual.generation, actual.log_position, remembered.generation,
      remembered.log_position));
}

absl::Status create_duplicate_error(const Hello& other) {
  return absl::AlreadyExistsError(
      fmt::format("another process of node {} runs at {}", other.node, other.get_address()));
}

absl::Status create_stall_error() { return absl::UnavailableError("the local log is stalled"); }

}  // namespace

PeerManager::PeerManager(LocalNode& local, Handlers handlers)
    : local_(local),
      reactor_(local.get_control_reactor()),
      handlers_(std::move(handlers)),
      tick_timer_(reactor_.create_timer([this] { run_tick(); })) {
  tick_timer_->schedule_after(Ticks(1));
}

PeerManager::Peer& PeerManager::get_peer(NodeId node) {
  Peer& peer =
      peers_.try_emplace(node, Peer{.node = node, .demand_deadline = current_tick_}).first->second;
  active_peers_.try_emplace(node, &peer);
  return peer;
}

Session* PeerManager::find_session(NodeId node, uint64_t session_id) {
  Session* session = get_peer(node).session.get();
  return session && session->get_id() == session_id ? session : nullptr;
}

bool PeerManager::is_needed(const Peer& peer) const {
  return peer.watch_count > 0 || current_tick_ < peer.demand_deadline;
}

void PeerManager::accept_stream(std::unique_ptr<Stream> stream) {
  if (is_stalled()) return;
  if (incoming_handshakes_.size() == max_incoming_handshake_count) incoming_handshakes_.pop_front();
  Handshake& handshake = add_handshake(incoming_handshakes_, [this](HandshakeResult result) {
    if (!result.ok()) return;
    const ConnectionPurpose purpose = result->remote.purpose;
    if (purpose.kind == ConnectionKind::Control) return accept_session(*std::move(result));
    if (purpose.kind != ConnectionKind::Link || purpose.link.channel_index >= channel_count) return;
    if (Session* session = find_session(result->remote.node, purpose.session_id)) {
      session->add_link(purpose.link, std::move(result->stream));
    }
  });
  handshake.accept(std::move(stream));
}

void PeerManager::identify_peer(const std::string& address,
                                Callback<absl::StatusOr<PeerIdentity>> on_done) {
  Handshake& handshake = add_handshake(
      identifications_, [on_done = std::move(on_done)](const HandshakeResult& result) mutable {
        if (!result.ok()) return on_done(result.status());
        const Hello& remote = result->remote;
        on_done(PeerIdentity{remote.node, remote.stamp.cluster_id, remote.get_address()});
      });
  handshake.initiate(address, long_connect_timeout, NodeId{}, {ConnectionKind::Identification});
}

void PeerManager::set_peer_address(NodeId node, std::string address) {
  Peer& peer = get_peer(node);
  peer.configured_address = std::move(address);
  link_assignment_.add_node(node);
  if (is_needed(peer)) connect_peer(peer);
}

void PeerManager::forget_peer(NodeId node) {
  if (node == local_.get_options().node) return;
  if (const auto entry = peers_.find(node); entry != peers_.end()) {
    entry->second.configured_address.clear();
    entry->second.learned_address.clear();
    reset_peer(node, absl::UnavailableError("it was removed"));
  }
  link_assignment_.remove_node(node);
  local_.erase_peer_record(node);
}

void PeerManager::add_watches(NodeId node, int count) {
  Peer& peer = get_peer(node);
  peer.watch_count += count;
  if (count > 0) connect_peer(peer);
}

void PeerManager::request_session(NodeId node) {
  Peer& peer = get_peer(node);
  peer.demand_deadline = current_tick_ + demand_duration;
  connect_peer(peer);
}

void PeerManager::request_link(NodeId node, uint64_t session_id, LinkId link) {
  if (Session* session = find_session(node, session_id)) session->request_link(link);
}

void PeerManager::report_link_failure(NodeId node, uint64_t session_id,
                                      const absl::Status& reason) {
  if (find_session(node, session_id)) close_session(get_peer(node), reason);
}

void PeerManager::reset_peer(NodeId node, const absl::Status& reason) {
  Peer& peer = get_peer(node);
  peer.attempt.reset();
  close_session(peer, reason);
  report_down(peer, reason);
}

void PeerManager::add_statistics(TransportStatistics& statistics) const {
  statistics.peer_down_count += peer_down_count_.get_value();
  statistics.connected_peer_count += connected_peer_count_.get_value();
}

std::unique_ptr<Handshake> PeerManager::create_handshake(Callback<HandshakeResult> on_done) {
  return std::make_unique<Handshake>(
      local_,
      [this, on_done = std::move(on_done)](HandshakeResult result) mutable {
        const absl::Status status = result.ok() ? observe_hello(result->remote) : result.status();
        if (status.ok()) return on_done(std::move(result));
        if (!absl::IsUnavailable(status)) log_refusal(status);
        on_done(status);
      },
      &history_checker_);
}

Handshake& PeerManager::add_handshake(std::list<std::unique_ptr<Handshake>>& handshakes,
                                      Callback<HandshakeResult> on_done) {
  const auto entry = handshakes.emplace(handshakes.end());
  *entry = create_handshake(
      [&handshakes, entry, on_done = std::move(on_done)](HandshakeResult result) mutable {
        handshakes.erase(entry);
        on_done(std::move(result));
      });
  return **entry;
}

absl::Status PeerManager::observe_hello(const Hello& remote) {
  if (remote.node == local_.get_options().node) {
    if (remote.incarnation == local_.get_incarnation()) return absl::OkStatus();
    return create_duplicate_error(remote);
  }
  if (const auto entry = peers_.find(remote.node);
      entry != peers_.end() && may_be_duplicate(entry->second, remote)) {
    probe_previous_process(entry->second, remote);
    return absl::UnavailableError("the previous process of the node may still run");
  }
  RETURN_IF_ERROR(local_.observe_stamp(reactor_, remote.stamp));
  Peer& peer = get_peer(remote.node);
  RETURN_IF_ERROR(check_local_store(peer, remote));

  if (peer.session && peer.session->get_remote_incarnation() != remote.incarnation) {
    close_session(peer, absl::UnavailableError("it restarted"));
  }
  const PeerRecord remembered = local_.get_peer_record(remote.node);
  if (remembered.incarnation != remote.incarnation) {
    RETURN_IF_ERROR(validate_progress(remote.get_start_record(), remembered));
  }
  peer.learned_address = remote.get_address();
  if (remote.incarnation != peer.stalled_incarnation) peer.reconnect_tick = {};
  if (peer.is_down && remote.purpose.kind == ConnectionKind::Identification) connect_peer(peer);
  return absl::OkStatus();
}

absl::Status PeerManager::check_local_store(Peer& peer, const Hello& remote) {
  const TransportOptions& options = local_.get_options();
  const bool has_peer_moved =
      !peer.configured_address.empty() && peer.configured_address != remote.get_address();
  const auto is_first_report = [&](bool is_old) {
    return remote.receiver.node == options.node &&
           reported_store_checks_.emplace(remote.node, is_old).second;
  };
  switch (history_checker_.check_hello(remote, has_peer_moved)) {
    case HistoryDecision::Accept:
      if (is_first_report(/*is_old=*/false) && handlers_.on_store_confirmed) {
        handlers_.on_store_confirmed(remote.node);
      }
      return absl::OkStatus();
    case HistoryDecision::AwaitVerdict:
      peer.learned_address = remote.get_address();
      peer.demand_deadline = current_tick_ + demand_duration;
      return absl::UnavailableError("the histories of the two stores are being compared");
    case HistoryDecision::LocalStoreIsOld:
      if (is_first_report(/*is_old=*/true) && handlers_.on_store_old) {
        handlers_.on_store_old(remote.node, history_checker_.describe_evidence(remote));
      }
      return absl::FailedPreconditionError(
          fmt::format("the store of node {} is old: it lacks writes that node {} has seen",
                      options.node, remote.node));
    case HistoryDecision::LocalProcessIsDuplicate:
      options.on_process_duplicated(remote.node);
      return absl::FailedPreconditionError(
          fmt::format("node {} reaches another process of this node", remote.node));
    case HistoryDecision::LocalStoreIsFork:
      options.on_store_forked();
      break;
    case HistoryDecision::LocalRecoveryIsRefused:
      options.on_recovery_refused();
      break;
    case HistoryDecision::Refuse:
      break;
  }
  return absl::FailedPreconditionError(fmt::format(
      "nodes {} and {} have different histories: one has run with a copy of the other's store",
      options.node, remote.node));
}

// An ordinary restart ends the session first, and keeps the address and the generation.
bool PeerManager::may_be_duplicate(const Peer& peer, const Hello& remote) const {
  const PeerRecord remembered = local_.get_peer_record(peer.node);
  if (remote.incarnation == remembered.incarnation ||
      remote.incarnation == peer.verified_incarnation || peer.get_last_address().empty()) {
    return false;
  }
  if (peer.session) return peer.session->get_remote_incarnation() != remote.incarnation;
  return remote.get_address() != peer.get_last_address() ||
         (remembered.incarnation != 0 && remote.generation != remembered.generation);
}

void PeerManager::probe_previous_process(Peer& peer, const Hello& candidate) {
  if (peer.session) peer.session->resume_monitoring();
  if (peer.probe) return;
  peer.probe = std::make_unique<Handshake>(
      local_,
      [this, &peer, candidate](HandshakeResult result) {
        peer.probe.reset();
        if (result.ok() && result->remote.incarnation != candidate.incarnation) {
          history_checker_.record_duplicate(candidate);
          return log_refusal(create_duplicate_error(result->remote));
        }
        // A session whose process is gone fails within the silence timeout.
        if (!result.ok() && peer.session) return;
        peer.verified_incarnation = candidate.incarnation;
        if (observe_hello(candidate).ok() && is_needed(peer)) connect_peer(peer);
      },
      &history_checker_);
  peer.probe->initiate(peer.get_last_address(), extended_connect_timeout, peer.node,
                       {ConnectionKind::Identification});
}

void PeerManager::log_refusal(const absl::Status& reason) {
  if (current_tick_ < next_refusal_log_tick_) return;
  next_refusal_log_tick_ = current_tick_ + refusal_log_interval;
  log_warning("refused a peer connection: {}", std::string(reason.message()));
}

void PeerManager::connect_peer(Peer& peer) {
  if (peer.session || peer.attempt || peer.last_attempt_tick == current_tick_) return;
  if (current_tick_ < peer.reconnect_tick) return;
  if (is_stalled()) return report_down(peer, create_stall_error());
  const bool use_learned = peer.configured_address.empty() ||
                           (!peer.learned_address.empty() && peer.attempt_count % 2 == 0);
  std::string address = use_learned ? peer.learned_address : peer.configured_address;
  // The address may still arrive before `connecting_timeout`.
  if (address.empty()) return;

  peer.last_attempt_tick = current_tick_;
  peer.attempt = create_handshake([this, &peer, address](HandshakeResult result) {
    peer.attempt.reset();
    if (!result.ok()) return report_down(peer, result.status());
    open_session(peer, *std::move(result), address);
  });
  const bool is_long = peer.attempt_count++ % long_attempt_period == 0;
  peer.attempt->initiate(
      address, is_long ? extended_connect_timeout : short_connect_timeout, peer.node,
      {.kind = ConnectionKind::Control, .session_id = reactor_.generate_random() | 1});
}

// If both nodes connect at once, the connection of the smaller node ID prevails. An accepted
// session prevails over both: if the peer has closed it, a reset or the silence timeout follows.
void PeerManager::accept_session(AuthenticatedStream control) {
  Peer& peer = get_peer(control.remote.node);
  if (current_tick_ < peer.reconnect_tick) return;
  if (peer.session && peer.session->is_accepted()) return peer.session->resume_monitoring();
  const bool is_contended = peer.session || (peer.attempt && peer.attempt->has_sent_hello());
  if (is_contended && local_.get_options().node < peer.node) return;
  peer.attempt.reset();
  open_session(peer, std::move(control), /*address=*/"");
  report_up(peer);
}

void PeerManager::open_session(Peer& peer, AuthenticatedStream control, std::string address) {
  peer.session = std::make_unique<Session>(
      local_, std::move(control), std::move(address),
      Session::Handlers{
          .on_accepted = [this, &peer] { report_up(peer); },
          .on_link_opened = [this](Link link) { handlers_.on_link_opened(std::move(link)); },
          .on_failed = [this, &peer](absl::Status reason) { close_session(peer, reason); }});
}

void PeerManager::close_session(Peer& peer, const absl::Status& reason) {
  const std::unique_ptr<Session> session = std::move(peer.session);
  // A session that the peer never accepted carried no messages.
  if (!session || !session->is_accepted()) return;
  session->update_peer_record();
  connected_peer_count_.set_value(connected_peer_count_.get_value() - 1);
  if (peer.watch_count == 0 && session->get_idle_ticks() >= idle_timeout / 2) {
    handlers_.on_state_changed({.node = peer.node});
  } else {
    peer.demand_deadline = current_tick_ + demand_duration;
    report_down(peer, reason);
    if (session->has_stalled_link()) delay_reconnection(peer, session->get_remote_incarnation());
  }
}

// A path that drops only large packets passes every handshake, so a new session would open at once
// and stall again. Requests and Raft bypass a peer only while it is down.
void PeerManager::delay_reconnection(Peer& peer, uint64_t incarnation) {
  const bool is_other_peer_down = std::ranges::any_of(active_peers_, [&peer](const auto& entry) {
    return entry.second != &peer && entry.second->is_down && entry.second->watch_count > 0;
  });
  if (is_other_peer_down || current_tick_ - peer.stall_tick > stall_backoff_reset_interval) {
    peer.stall_backoff = {};
  }
  peer.stall_backoff = std::clamp(2 * peer.stall_backoff, min_stall_backoff, max_stall_backoff);
  peer.stalled_incarnation = incarnation;
  peer.stall_tick = current_tick_;
  peer.reconnect_tick = current_tick_ + peer.stall_backoff;
}

void PeerManager::report_up(Peer& peer) {
  if (std::exchange(peer.is_down, false)) {
    log_info("peer {} at {} is up", peer.node, peer.learned_address);
  }
  peer.connecting_ticks = {};
  peer.attempt_count = 0;
  local_.record_session(peer.node, peer.session->get_remote_incarnation());
  connected_peer_count_.add_value(1);
  handlers_.on_state_changed({.node = peer.node, .session_id = peer.session->get_id()});
}

void PeerManager::report_down(Peer& peer, const absl::Status& reason) {
  if (std::exchange(peer.is_down, true)) return;
  log_info("peer {} is down: {}", peer.node, std::string(reason.message()));
  peer_down_count_.add_value(1);
  // A majority may now depend on a peer that is being bypassed.
  for (const auto& [node, other] : active_peers_) {
    other->reconnect_tick = std::min(other->reconnect_tick, other->stall_tick + min_stall_backoff);
  }
  handlers_.on_state_changed({.node = peer.node, .is_down = true});
}

void PeerManager::run_tick() {
  tick_timer_->schedule_after(Ticks(1));
  ++current_tick_;
  check_log_progress();
  for (auto& [node, peer] : active_peers_) run_peer_tick(*peer);
  if (current_tick_ % 1s != Ticks(0)) return;

  check_clock_rate();
  std::erase_if(active_peers_, [this](const auto& entry) {
    const Peer& peer = *entry.second;
    if (!peer.is_down) return !peer.session && !peer.attempt && !is_needed(peer);
    const bool is_obsolete = peer.configured_address.empty() && peer.watch_count == 0 &&
                             current_tick_ > peer.demand_deadline + idle_timeout;
    if (is_obsolete) peers_.erase(entry.first);
    return is_obsolete;
  });
}

void PeerManager::run_peer_tick(Peer& peer) {
  if (peer.session) {
    const absl::Status status = peer.session->run_tick(peer.watch_count > 0);
    if (!status.ok() ||
        (!peer.session->is_monitored() && peer.session->get_idle_ticks() >= idle_timeout)) {
      close_session(peer, status);
    } else if (peer.session->is_accepted()) {
      if (peer.session->has_received_heartbeat()) history_checker_.record_agreement(peer.node);
      return;
    }
  }
  if (is_needed(peer)) {
    if (!peer.is_down && ++peer.connecting_ticks > connecting_timeout) {
      report_down(peer, absl::UnavailableError("no connection within 1 s"));
    }
    connect_peer(peer);
  } else if (peer.is_down && current_tick_ >= peer.last_attempt_tick + undemanded_retry_interval) {
    connect_peer(peer);
  }
}

void PeerManager::check_log_progress() {
  const bool was_stalled = is_stalled();
  stall_detector_.observe_tick(local_.get_log_progress());
  // Replicas cannot serve without their table reads and checkpoints either.
  const uint64_t disk_progress = DiskOperation::poll_progress();
  disk_stall_detector_.observe_tick(
      {.durable_position = disk_progress, .end_position = disk_progress + 1});
  if (was_stalled || !is_stalled()) return;
  log_warning("{}",
              stall_detector_.is_stalled()
                  ? "the log is stalled; disconnecting from peers until its pending write completes"
                  : "a disk operation is stalled; disconnecting from peers until it completes");
  incoming_handshakes_.clear();
  for (auto& [node, peer] : peers_) {
    if (peer.session || peer.attempt) reset_peer(node, create_stall_error());
  }
}

void PeerManager::check_clock_rate() {
  int monitored_count = 0;
  int faster_count = 0;
  int slower_count = 0;
  for (const auto& [node, peer] : active_peers_) {
    if (!peer->session || !peer->session->is_monitored()) continue;
    ++monitored_count;
    const int sign = peer->session->get_clock_deviation_sign();
    if (sign != 0) ++(sign > 0 ? faster_count : slower_count);
  }
  // A single peer does not show which of the two clocks is wrong.
  const int deviating_count = std::max(faster_count, slower_count);
  if (deviating_count < 2 || 2 * deviating_count <= monitored_count) return;
  local_.get_runtime().request_stop(absl::InternalError(fmt::format(
      "the monotonic clock runs over 10% {} than those of {} of {} peers",
      faster_count > slower_count ? "faster" : "slower", deviating_count, monitored_count)));
}

}  // namespace hivegraph::rpc
