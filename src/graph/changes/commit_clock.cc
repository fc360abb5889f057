#include "graph/changes/commit_clock.h"

#include <algorithm>

#include "base/codec.h"

namespace hivegraph::graph {
namespace {

// A call without a payload. The response is the receiver's wall time.
constexpr rpc::MessageType wall_time_query_type{97};

constexpr Duration max_deviation = 1s;
constexpr Duration query_interval = 1s;
// The first median should precede the first election after a start.
constexpr Duration first_query_interval = 50ms;
constexpr Duration idle_interval = 250ms;
constexpr Duration query_timeout = 500ms;
constexpr size_t max_queried_peer_count = 4;

}  // namespace

CommitClock::CommitClock(ReactorContext& context, const size_t& recording_replica_count)
    : context_(context),
      recording_replica_count_(recording_replica_count),
      timer_(context.reactor.create_timer([this] { query_peers(); })) {
  context.endpoint.set_call_handler(
      wall_time_query_type,
      [&reactor = context.reactor](rpc::Address, std::string_view, rpc::CallResponder respond) {
        respond(encode(reactor.get_wall_time()));
      });
  timer_->schedule_after(first_query_interval);
}

Duration CommitClock::get_offset(WallTime time) const {
  return time.time_since_epoch() - context_.reactor.get_time().time_since_epoch();
}

uint64_t CommitClock::get_time_ms() {
  WallTime time = context_.reactor.get_wall_time();
  const Duration offset = get_offset(time);
  if (median_offset_ && abs(offset - *median_offset_) > max_deviation) [[unlikely]] {
    time += *median_offset_ - offset;
    // All clocks can have jumped, as after a suspension.
    if (abs(offset - queried_local_offset_) > max_deviation) timer_->schedule_after(0s);
  }
  return std::max<int64_t>(time.time_since_epoch() / 1ms, 0);
}

// The same ones each time, so that a large cluster needs few further connections.
std::vector<NodeId> CommitClock::choose_peers() const {
  const NodeId local_node = context_.endpoint.get_local_address().node;
  absl::btree_set<NodeId> nodes = context_.router.get_routes().list_nodes();
  nodes.erase(local_node);
  std::vector<NodeId> candidates(nodes.begin(), nodes.end());
  std::ranges::rotate(candidates, std::ranges::upper_bound(candidates, local_node));
  std::vector<NodeId> peers;
  for (const NodeId node : candidates) {
    if (peers.size() < max_queried_peer_count && !context_.endpoint.is_peer_down(node)) {
      peers.push_back(node);
    }
  }
  return peers;
}

void CommitClock::query_peers() {
  if (recording_replica_count_ == 0) {
    median_offset_.reset();
    return timer_->schedule_after(idle_interval);
  }
  timer_->schedule_after(median_offset_ ? query_interval : first_query_interval);
  if (pending_reply_count_ > 0) return;
  queried_local_offset_ = get_offset(context_.reactor.get_wall_time());
  const std::vector<NodeId> peers = choose_peers();
  pending_reply_count_ = peers.size();
  peer_offsets_.clear();
  // A cluster of one node has no other clock.
  if (peers.empty() && context_.router.get_routes().list_nodes().size() == 1) {
    median_offset_ = queried_local_offset_;
  }
  for (const NodeId peer : peers) {
    context_.endpoint.call(
        {peer, context_.endpoint.get_local_address().lane}, wall_time_query_type, {}, query_timeout,
        rpc::Channel::Default,
        lifetime_.guard_callback([this](const absl::StatusOr<std::string_view>& reply) {
          if (reply.ok()) peer_offsets_.push_back(get_offset(decode_trusted<WallTime>(*reply)));
          --pending_reply_count_;
          update_median();
        }));
  }
}

// Of two middle clocks it takes the earlier, whose error ends with its cause.
void CommitClock::update_median() {
  if (peer_offsets_.empty() || (pending_reply_count_ > 0 && median_offset_)) return;
  std::vector<Duration> offsets = peer_offsets_;
  offsets.push_back(get_offset(context_.reactor.get_wall_time()));
  std::ranges::sort(offsets);
  median_offset_ = offsets[(offsets.size() - 1) / 2];
}

}  // namespace hivegraph::graph
