#include "kv/replica/suspension_detector.h"

#include <absl/container/btree_set.h>

#include <algorithm>

#include "base/codec.h"
#include "base/logging.h"

namespace hivegraph::kv {
namespace {

// A call without a payload. The response is the result of get_jump_age().
constexpr rpc::MessageType jump_query_type{120};

constexpr Duration check_interval = 250ms;
constexpr Duration min_jump_duration = 1s;
// After this much cluster time, every earlier write has expired.
constexpr Duration max_write_lifetime = 5s;
// A node that was suspended later than this one has writes with later expiries.
constexpr Duration max_counted_jump_duration = 1h;
constexpr Duration query_timeout = 500ms;
constexpr size_t max_queried_peer_count = 8;

}  // namespace

SuspensionDetector::SuspensionDetector(Reactor& reactor, rpc::Endpoint& endpoint,
                                       const RouteTable& routes, std::function<bool()> is_started,
                                       Callback<> on_decided)
    : reactor_(reactor),
      endpoint_(endpoint),
      routes_(routes),
      on_decided_(std::move(on_decided)),
      timer_(reactor.create_timer([this] { handle_tick(); })) {
  endpoint.set_call_handler(
      jump_query_type, [this, is_started = std::move(is_started)](rpc::Address, std::string_view,
                                                                  rpc::CallResponder respond) {
        check_cluster_time();
        respond(encode(is_started() ? get_jump_age() : Duration::zero()));
      });
  timer_->schedule_after(check_interval);
}

SuspensionDetector::ClockOffsets SuspensionDetector::read_offsets() const {
  const Duration now = reactor_.get_time().time_since_epoch();
  return {reactor_.get_time(), reactor_.get_wall_time().time_since_epoch() - now,
          endpoint_.get_cluster_time().time_since_epoch() - now};
}

bool SuspensionDetector::check_cluster_time() {
  const ClockOffsets previous = std::exchange(offsets_, read_offsets());
  const Duration jump_duration = offsets_.wall_offset - previous.wall_offset;
  if (jump_duration >= min_jump_duration) [[unlikely]] {
    // Based on the time before the jump, so the corrections of several reactors do not add up.
    Jump jump{previous.read_time, reactor_.get_time(), jump_duration, previous.cluster_offset};
    if (last_jump_ && !last_jump_->is_decided) {  // One decision then covers both jumps.
      jump.previous_check_time = last_jump_->previous_check_time;
      jump.duration += last_jump_->duration;
      jump.cluster_offset = std::max(jump.cluster_offset, last_jump_->cluster_offset);
    }
    jump.cluster_offset += std::min(jump_duration, max_counted_jump_duration);
    last_jump_ = jump;
    timer_->schedule_after(Duration::zero());
  }
  return !last_jump_ || last_jump_->is_decided;
}

// Returns the time since the last jump, or the maximum if cluster time cannot lack it.
Duration SuspensionDetector::get_jump_age() const {
  if (!last_jump_ || last_jump_->is_refuted || last_jump_->is_counted) return Duration::max();
  return reactor_.get_time() - last_jump_->detection_time;
}

void SuspensionDetector::handle_tick() {
  const bool is_reliable = check_cluster_time();
  timer_->schedule_after(check_interval);
  if (is_reliable) return;
  // Without a response for a write's lifetime, the earlier writes have expired in either case.
  get_jump_age() < max_write_lifetime ? query_peers() : finish_decision(/*was_suspended=*/false);
}

std::vector<NodeId> SuspensionDetector::choose_peers() {
  absl::btree_set<NodeId> nodes = routes_.list_nodes();
  nodes.erase(endpoint_.get_local_address().node);
  // Only the known peers can refute the jump.
  std::vector<NodeId> peers;
  for (const NodeId node : endpoint_.list_peers_known_before(last_jump_->previous_check_time)) {
    if (nodes.erase(node) != 0) peers.push_back(node);
  }
  peers.insert(peers.end(), nodes.begin(), nodes.end());
  // The peers that are up keep their order, followed by those that are down.
  std::vector<NodeId> down_peers;
  std::erase_if(peers, [&](NodeId node) {
    const bool is_down = endpoint_.is_peer_down(node);
    if (is_down) down_peers.push_back(node);
    return is_down;
  });
  peers.insert(peers.end(), down_peers.begin(), down_peers.end());
  peers.resize(std::min(peers.size(), max_queried_peer_count));
  return peers;
}

void SuspensionDetector::query_peers() {
  struct Round {
    MonotonicTime detection_time;
    MonotonicTime deadline;
    size_t pending_count = 0;
    bool is_confirmed = false;
  };
  const std::vector<NodeId> peers = choose_peers();
  if (peers.empty()) return finish_decision(/*was_suspended=*/true);
  const auto round = std::make_shared<Round>(last_jump_->detection_time,
                                             reactor_.get_time() + query_timeout, peers.size());
  for (const NodeId peer : peers) {
    const auto handle_response = [this, round,
                                  peer](const absl::StatusOr<std::string_view>& response) {
      if (last_jump_->is_decided || last_jump_->detection_time != round->detection_time) return;
      // An earlier release refuses the call. Any response carries the cluster time of its sender.
      // Suspensions can overlap in part, so a jump at any time during the local one counts.
      const bool has_seen_no_jump =
          response.ok()
              ? decode_trusted<Duration>(*response) > last_jump_->duration + max_write_lifetime
              : reactor_.get_time() < round->deadline && !endpoint_.is_peer_down(peer);
      // A process that started during the suspension has a cluster time that can lack all of it.
      const std::vector<NodeId> known_peers =
          endpoint_.list_peers_known_before(last_jump_->previous_check_time);
      last_jump_->is_refuted = has_seen_no_jump && std::ranges::count(known_peers, peer) != 0;
      if (last_jump_->is_refuted) return finish_decision(/*was_suspended=*/false);
      round->is_confirmed |= response.ok();
      if (--round->pending_count == 0 && round->is_confirmed)
        finish_decision(/*was_suspended=*/true);
    };
    endpoint_.call({peer, endpoint_.get_local_address().lane}, jump_query_type, {}, query_timeout,
                   rpc::Channel::Default, handle_response);
  }
}

void SuspensionDetector::finish_decision(bool was_suspended) {
  last_jump_->is_decided = true;
  last_jump_->is_counted = was_suspended;
  if (was_suspended) {
    if (reactor_.get_index() == 0) {
      log_warning("all wall clocks jumped forward, as after a suspension; pending writes expire");
    }
    endpoint_.observe_cluster_time(
        ClusterTime(reactor_.get_time().time_since_epoch() + last_jump_->cluster_offset));
    // A further jump since the last check adds to this one.
    offsets_.cluster_offset = std::max(offsets_.cluster_offset, last_jump_->cluster_offset);
  }
  on_decided_();
}

}  // namespace hivegraph::kv
