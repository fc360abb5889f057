#include "rpc/session.h"

#include "base/codec.h"

namespace hivegraph::rpc {
namespace {

// For a peer that is both watched and recently used.
constexpr Ticks short_heartbeat_interval{1};
// For a peer that is only one of them. This interval sets an idle node's processor use.
constexpr Ticks long_heartbeat_interval{3};
// Exceeds the longest time for which a request can be outstanding.
constexpr Ticks recent_use_duration = 6s;
constexpr Ticks silence_timeout = 1s;
// Leaves time to resend a bulk write through another node before it expires.
constexpr Ticks link_stall_timeout = 2s;

struct Heartbeat {
  Ticks requested_interval{};
  Duration monotonic_time{};
  // Listing a link also asks the initiator of the session to open it.
  std::vector<std::pair<LinkId, uint64_t>> sent_sizes_bytes;
  int clock_deviation_sign = 0;
};

}  // namespace

Session::Session(LocalNode& local, AuthenticatedStream control, std::string address,
                 Handlers handlers)
    : local_(local),
      reactor_(local.get_control_reactor()),
      remote_(control.remote),
      address_(std::move(address)),
      handlers_(std::move(handlers)),
      is_accepted_(address_.empty()),
      control_(std::move(control.stream), control_counters_,
               {.on_frame = [this](const Frame& frame) { return receive_heartbeat(frame); },
                .on_writable = [this] { control_.write_frames(writer_.get_frames()); },
                .on_failed = [this](const absl::Status& status) { handlers_.on_failed(status); }}) {
  if (is_accepted_) send_heartbeat();
}

absl::Status Session::run_tick(bool is_watched) {
  RETURN_IF_ERROR(check_links());
  if (is_monitored() && ++silent_ticks_ > silence_timeout) {
    return absl::UnavailableError("no heartbeat for 1 s");
  }

  const bool is_recently_used = ticks_since_use_ < recent_use_duration;
  Ticks interval = no_heartbeats;
  if (is_watched || is_recently_used) interval = long_heartbeat_interval;
  if (is_watched && is_recently_used) interval = short_heartbeat_interval;
  if (std::exchange(local_interval_, interval) != interval ||
      ++ticks_since_heartbeat_ >= get_heartbeat_interval()) {
    send_heartbeat();
    update_peer_record();
  }
  return absl::OkStatus();
}

// A link can stall while the control connection works: in retransmission backoff, behind a firewall
// that dropped its state, or on a blocked reactor.
absl::Status Session::check_links() {
  uint64_t traffic_size_bytes = 0;
  uint64_t one_way_batch_count = 0;
  for (auto& [id, link] : links_) {
    one_way_batch_count += link.counters->one_way_batch_count.get_value();
    const uint64_t received_size_bytes = link.counters->received_size_bytes.get_value();
    traffic_size_bytes += received_size_bytes + link.counters->sent_size_bytes.get_value();
    if (std::exchange(link.received_size_bytes, received_size_bytes) != received_size_bytes ||
        received_size_bytes >= link.remote_sent_size_bytes) {
      link.stalled_ticks = {};
    } else if (++link.stalled_ticks > link_stall_timeout) {
      has_stalled_link_ = true;
      return absl::UnavailableError("a data connection made no progress for 2 s");
    }
  }
  ++ticks_since_use_;
  if (std::exchange(one_way_batch_count_, one_way_batch_count) != one_way_batch_count)
    ticks_since_use_ = {};
  ++idle_ticks_;
  if (std::exchange(traffic_size_bytes_, traffic_size_bytes) != traffic_size_bytes)
    idle_ticks_ = {};
  return absl::OkStatus();
}

// Only the initiator of the session connects, so that both directions share one connection and
// replies carry the TCP acknowledgments.
void Session::request_link(LinkId id) {
  const auto [entry, is_new] = links_.try_emplace(id);
  if (!is_new) return;
  resume_monitoring();
  if (address_.empty()) return send_heartbeat();

  std::unique_ptr<Handshake>& handshake = entry->second.handshake;
  handshake =
      std::make_unique<Handshake>(local_, [this, id](absl::StatusOr<AuthenticatedStream> result) {
        if (!result.ok()) return handlers_.on_failed(result.status());
        add_link(id, std::move(result->stream));
      });
  handshake->initiate(address_, long_connect_timeout, remote_.node,
                      {ConnectionKind::Link, id, get_id()});
}

void Session::add_link(LinkId id, std::unique_ptr<Stream> stream) {
  LinkState& link = links_[id];
  link.handshake.reset();
  has_opened_link_ = true;
  handlers_.on_link_opened({remote_.node, get_id(), id, link.counters, std::move(stream)});
}

void Session::update_peer_record() {
  // Until the peer has judged the previous record and accepted the session, that record can be the
  // only evidence of a fork.
  if (!has_received_heartbeat_ && !has_opened_link_) return;
  uint64_t position = control_counters_->remote_log_position.get_value();
  for (const auto& [id, link] : links_) {
    position = std::max(position, link.counters->remote_log_position.get_value());
  }
  local_.update_peer_record({remote_.node, remote_.incarnation, position, remote_.generation});
}

void Session::send_heartbeat() {
  ticks_since_heartbeat_ = {};
  Heartbeat heartbeat{local_interval_, reactor_.get_time().time_since_epoch()};
  for (const auto& [id, link] : links_) {
    heartbeat.sent_sizes_bytes.emplace_back(id, link.counters->sent_size_bytes.get_value());
  }
  heartbeat.clock_deviation_sign = clock_rate_monitor_.get_recent_sign();
  writer_.open_frame();
  writer_.append_bytes(encode(heartbeat));
  writer_.close_frame(local_.create_stamp(reactor_));
  control_.write_frames(writer_.get_frames());
}

absl::Status Session::receive_heartbeat(const Frame& frame) {
  RETURN_IF_ERROR(local_.observe_stamp(reactor_, frame.stamp));
  ASSIGN_OR_RETURN(const Heartbeat heartbeat, decode<Heartbeat>(frame.body));
  silent_ticks_ = {};
  if (!std::exchange(has_received_heartbeat_, true)) update_peer_record();
  remote_interval_ = heartbeat.requested_interval;
  clock_rate_monitor_.observe_times(reactor_.get_time(), MonotonicTime(heartbeat.monotonic_time),
                                    heartbeat.clock_deviation_sign);
  if (!std::exchange(is_accepted_, true)) handlers_.on_accepted();

  const size_t lane_count =
      std::max(remote_.reactor_count, local_.get_runtime().get_reactor_count());
  for (const auto& [id, size_bytes] : heartbeat.sent_sizes_bytes) {
    if (static_cast<size_t>(id.lane) >= lane_count || id.channel_index >= channel_count) {
      return absl::DataLossError("a heartbeat lists an invalid link");
    }
    request_link(id);
    links_[id].remote_sent_size_bytes = size_bytes;
  }
  return absl::OkStatus();
}

}  // namespace hivegraph::rpc
