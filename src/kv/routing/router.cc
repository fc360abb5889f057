#include "kv/routing/router.h"

#include <limits>

#include "base/codec.h"
#include "kv/routing/protocol.h"
#include "runtime/interactive_load.h"

namespace hivegraph::kv {
namespace {

constexpr uint64_t attempt_increment = uint64_t{1} << 24;
constexpr size_t max_undelivered_size_bytes = 32 * kibibyte;
constexpr size_t reply_group_size = 32;
constexpr size_t callback_prefetch_distance = 3;
// A new request writes this much of its element, and its reply reads that much.
constexpr size_t request_prefetch_bytes = 3 * cache_line_size_bytes;
constexpr size_t reply_prefetch_bytes = 2 * cache_line_size_bytes;
// With more routes, a lookup misses the CPU cache, so a request is sent only after the next few.
constexpr size_t max_cached_route_count = 64;
constexpr size_t route_prefetch_distance = 3;
constexpr Duration min_expiry_interval = 10ms;
constexpr Duration retry_interval = 50ms;
constexpr Duration min_refresh_interval = 250ms;
constexpr Duration max_refusal_backoff = 20ms;
// Closer to its deadline a refused request is not resent, which would risk an unknown outcome.
constexpr Duration min_refusal_retry_timeout = 500ms;
// A proxy gives up first, so that the sender learns whether a write may have been applied.
// The margins of two proxies together must not exceed 1% of the request's timeout.
constexpr int timeout_to_proxy_margin_ratio = 200;
// A router with more pending requests refuses to act as a proxy.
constexpr size_t max_proxy_request_count = 65'536;
// One proxy of the grid, and one that bypasses a broken link.
constexpr uint8_t max_proxy_count = 2;
constexpr Duration congestion_watch_duration = 500ms;

uint16_t get_timeout_ms(Duration timeout) {
  return static_cast<uint16_t>(
      std::clamp<int64_t>(timeout / 1ms + 1, 0, std::numeric_limits<uint16_t>::max()));
}

}  // namespace

trace::AttemptTracer::Request Router::PendingRequest::get_traced_request() const {
  return {static_cast<uint32_t>(attempt_id % attempt_increment), start_time, node};
}

Router::Router(Reactor& reactor, rpc::Endpoint& endpoint)
    : reactor_(reactor),
      endpoint_(endpoint),
      leader_finder_(reactor, endpoint, routes_, std::bind_front(&Router::resume_request, this),
                     [this](NodeId node, ShardId shard) {
                       if (!is_direct_peer(node)) resend_requests(node, shard);
                     }),
      epoch_prober_(reactor, endpoint, routes_),
      on_reply_released_(std::bind_front(&Router::release_reply, this)),
      retry_timer_(reactor.create_timer([this] {
        for (const uint64_t id : std::exchange(retry_attempt_ids_, {})) resume_request(id);
      })),
      expiry_timer_(reactor.create_timer([this] { expire_requests(); })) {
  limiter_timer_->schedule_after(DestinationLimiter::baseline_interval);
  endpoint.set_message_handler(
      message_types::reply, [this](rpc::Address, std::string_view bytes) { receive_reply(bytes); });
  endpoint.set_message_handler(
      message_types::error, [this](rpc::Address, std::string_view bytes) { receive_error(bytes); });
  endpoint.set_message_handler(
      message_types::redirect,
      [this](rpc::Address, std::string_view bytes) { receive_redirect(bytes); });
  endpoint.set_message_handler(message_types::serving_stopped,
                               [this](rpc::Address source, std::string_view bytes) {
                                 resend_requests(source.node, decode_trusted<ShardId>(bytes));
                               });
  endpoint.set_message_handler(message_types::proxy_request,
                               std::bind_front(&Router::receive_proxy_request, this));
  endpoint.add_peer_listener([this](NodeId node, rpc::PeerEvent event) {
    if (event == rpc::PeerEvent::Down) resend_requests(node, ShardId{});
  });
}

void Router::send_request(std::string_view key, std::string_view payload,
                          const RequestOptions& options, ResponseCallback on_response) {
  routed_interactive_request_count += options.priority == Priority::Interactive ? 1 : 0;
  PendingRequest& request = add_request(key, payload, options, std::move(on_response));
  if (routes_.get_interval_count() <= max_cached_route_count && unsent_attempt_ids_.empty()) {
    // Reading the copy of the key instead would wait until its cache line has been loaded.
    return start_attempt(request, routes_.find_target(key), /*was_redirected=*/false);
  }
  routes_.prefetch_target(key);
  if (unsent_attempt_ids_.empty()) {
    reactor_.defer(Phase::Process, [this] { start_unsent_requests(/*remaining_count=*/0); });
  }
  unsent_attempt_ids_.push_back(request.attempt_id);
  start_unsent_requests(route_prefetch_distance);
}

void Router::start_unsent_requests(size_t remaining_count) {
  for (; unsent_attempt_ids_.size() > remaining_count; unsent_attempt_ids_.pop_front()) {
    resume_request(unsent_attempt_ids_.front());
  }
}

Router::PendingRequest& Router::add_request(std::string_view key, std::string_view payload,
                                            const RequestOptions& options,
                                            ResponseCallback on_response) {
  if (free_indexes_.empty()) {
    free_indexes_.push_back(static_cast<uint32_t>(requests_.size()));
    // The random start keeps a reply to this node's previous process from matching.
    requests_.push_back(
        {.attempt_id = reactor_.generate_random() * attempt_increment + requests_.size()});
    tickets_.emplace_back();
    HIVEGRAPH_CHECK(requests_.size() <= attempt_increment, "too many pending requests");
  }
  PendingRequest& request = requests_[free_indexes_.back()];
  tracer_.start_request(free_indexes_.back());
  free_indexes_.pop_back();
  prefetch_free_object(
      free_indexes_, [this](uint32_t index) { return &requests_[index]; }, request_prefetch_bytes);
  request.on_response = std::move(on_response);
  request.key_and_payload.resize(key.size() + payload.size());
  request.is_large = request.key_and_payload.size() > inline_request_size_bytes;
  store_bytes(store_bytes(request.key_and_payload.data(), key), payload);
  request.options = options;
  request.start_time = reactor_.get_time();
  request.key_size_bytes = static_cast<uint16_t>(key.size());
  request.has_unanswered_attempt = false;
  request.proxy_count = 0;
  request.may_use_grid = true;
  request.is_abandoned = false;
  schedule_expiry(options.deadline);
  return request;
}

Router::PendingRequest* Router::find_request(uint64_t attempt_id) {
  const size_t index = attempt_id % attempt_increment;
  if (index >= requests_.size() || requests_[index].attempt_id != attempt_id) return nullptr;
  return &requests_[index];
}

void Router::start_attempt(PendingRequest& request, bool was_redirected) {
  start_attempt(request, routes_.find_target(request.get_key()), was_redirected);
}

void Router::start_attempt(PendingRequest& request, RouteTarget target, bool was_redirected) {
  const auto [shard, leader, lane, followers] = target;
  tracer_.end_attempt(request.get_traced_request(), reactor_.get_time());
  const bool is_refused = was_redirected && leader == request.node && shard == request.shard;
  request.attempt_id += attempt_increment;
  request.shard = shard;
  request.has_ticket = false;
  // A leader that started during a suspension of this node would not see that the write has
  // expired.
  if (request.options.kind == RequestKind::Write && !check_cluster_time_()) [[unlikely]] {
    return schedule_retry(request);
  }
  if (shard != ShardId{}) {
    if (const NodeId proxy = select_proxy(request, leader); proxy != NodeId{}) {
      return send_attempt(request, {proxy, lane}, message_types::proxy_request);
    }
  }
  if (leader == NodeId{} || is_refused || leader_finder_.is_searching(shard) ||
      endpoint_.is_peer_down(leader)) [[unlikely]] {
    request.node = NodeId{};
    tracer_.set_awaited_leader(request.get_traced_request(), leader);
    if (leader_finder_.wait_for_leader(shard, request.get_key(), request.attempt_id,
                                       request.start_time)) {
      return;
    }
    if (request.has_unknown_outcome()) return schedule_retry(request);
    request.options.deadline = reactor_.get_time();
    return schedule_expiry(request.options.deadline + 1ms);
  }
  if (!is_direct_peer(leader)) [[unlikely]] {
    verify_leader(*routes_.find_route(request.get_key()));
  }
  send_attempt(request, {leader, lane}, message_types::request, select_vote_epoch(request, target));
}

// A leader outside the local row and column is not watched, so it may have been silent for long.
void Router::verify_leader(const Route& route) {
  if (reactor_.get_time() >= query_interval_end_time_) {
    query_interval_end_time_ = reactor_.get_time() + min_refresh_interval;
    queried_shards_.clear();
  }
  if (!queried_shards_.insert(route.descriptor.id).second) return;
  for (const raft::Member& member : route.descriptor.configuration.members) {
    if (member.peer.node != route.leader) leader_finder_.query_node(member.peer.node, route);
  }
}

uint64_t Router::select_vote_epoch(PendingRequest& request, const RouteTarget& target) {
  if (request.options.kind != RequestKind::Read) return 0;
  if (const uint64_t local_epoch = epoch_prober_.find_local_epoch(target)) return local_epoch;
  // A local leader is as fast with a probe of its own, and holds the request instead of the reply.
  if (request.options.priority != Priority::Interactive || request.has_unanswered_attempt ||
      target.leader == endpoint_.get_local_address().node) {
    return 0;
  }
  const std::optional<EpochProber::Ticket> ticket = epoch_prober_.request_ticket(target, &grid_);
  if (!ticket) return 0;
  request.has_ticket = true;
  tickets_[request.attempt_id % attempt_increment] = *ticket;
  return ticket->vote_epoch;
}

void Router::resume_request(uint64_t attempt_id) {
  if (PendingRequest* request = find_request(attempt_id)) start_attempt(*request);
}

NodeId Router::select_proxy(const PendingRequest& request, NodeId leader) {
  const uint8_t proxy_count = request.proxy_count;
  if (leader == NodeId{}) leader = routes_.find_route(request.get_key())->get_probable_leader();
  if (const NodeGrid::Proxies* proxies = grid_.find_proxies(leader);
      proxies && request.may_use_grid && proxy_count == 0 &&
      request.options.kind != RequestKind::Admin) {
    for (const NodeId proxy : *proxies) {
      if (!endpoint_.is_peer_down(proxy)) return proxy;
    }
  }
  const ShardId shard = request.shard;
  if (leader_finder_.is_searching(shard) && proxy_count < max_proxy_count) [[unlikely]] {
    return leader_finder_.find_proxy(shard);
  }
  return NodeId{};
}

void Router::send_attempt(PendingRequest& request, rpc::Address receiver, rpc::MessageType type,
                          uint64_t vote_epoch) {
  request.node = receiver.node;
  const RequestHeader header{
      .attempt_id = request.attempt_id,
      .shard = request.shard,
      .key_size_bytes = request.key_size_bytes,
      .timeout_ms = get_timeout_ms(request.options.deadline - reactor_.get_time()),
      .kind = request.options.kind,
      .priority = request.options.priority,
      .is_retry = request.has_unanswered_attempt,
      .proxy_count = request.proxy_count,
      .vote_epoch = vote_epoch};
  char* message =
      endpoint_.allocate_message(receiver, type, sizeof(header) + request.key_and_payload.size());
  std::ranges::copy(request.key_and_payload, store_value(message, header));
}

// A request that had to find each silent proxy by itself would spend a second on each.
void Router::set_grid(NodeGrid grid) {
  for (const NodeId node : grid.get_neighbors()) endpoint_.watch_peer(node);
  for (const NodeId node : grid_.get_neighbors()) endpoint_.unwatch_peer(node);
  grid_ = std::move(grid);
}

void Router::refresh_route(const Route& route) {
  const NodeId leader = route.get_probable_leader();
  const bool is_leader_down = endpoint_.is_peer_down(leader);
  if (!is_leader_down) {
    // One route suffices to find out whether its leader is up.
    MonotonicTime& next_time = next_refresh_times_[leader];
    if (reactor_.get_time() < next_time) return;
    next_time = reactor_.get_time() + min_refresh_interval;
    // A live leader can have transferred any of its shards, so all routes also take turns.
    const Route* next_route = routes_.find_route(next_refresh_key_);
    if (next_route == nullptr) next_route = &route;
    next_refresh_key_ = next_route->descriptor.range.end;
    if (next_route != &route) query_route(*next_route);
  }
  query_route(route);
}

void Router::query_route(const Route& route) {
  const NodeId leader = route.get_probable_leader();
  const bool is_leader_down = endpoint_.is_peer_down(leader);
  for (const raft::Member& member : route.descriptor.configuration.members) {
    const NodeId node = member.peer.node;
    if (is_leader_down || (is_direct_peer(node) && (node == leader || !is_direct_peer(leader)))) {
      leader_finder_.query_node(node, route);
    }
  }
}

absl::Status Router::check_disk_space(std::string_view key) {
  const Route* route = has_full_nodes() ? routes_.find_route(key) : nullptr;
  if (route == nullptr) return absl::OkStatus();
  for (const raft::Member& member : route->descriptor.configuration.members) {
    const auto node = full_nodes_.find(member.peer.node);
    if (node == full_nodes_.end() || endpoint_.is_peer_down(node->first)) continue;
    // Only a message shows whether the node is still up, and a refused write sends none.
    leader_finder_.query_node(node->first, *route);
    return absl::OutOfRangeError(
        fmt::format("node {}, which has a replica of shard {}, is short of disk space",
                    node->second, route->descriptor.id));
  }
  return absl::OkStatus();
}

bool Router::watch_congestion(bool is_lagging) {
  has_lagging_client_ |= is_lagging;
  congestion_watch_end_time_ = reactor_.get_time() + congestion_watch_duration;
  if (!std::exchange(is_watching_congestion_, true)) limiter_timer_->schedule_after(0ns);
  return limiter_.has_reduced_share();
}

double Router::get_admitted_share(std::string_view key, RequestKind kind) {
  const RouteTarget target = routes_.find_target(key);
  const double share = limiter_.get_limit(target.leader, target.shard).share;
  if (share == 1 || leader_finder_.is_searching(target.shard) ||
      endpoint_.is_peer_down(target.leader)) {
    return 1;
  }
  // A write costs more than a read, and cannot be abandoned, so mainly reads probe a slow leader.
  return kind == RequestKind::Write ? share * share : share;
}

// Only a request that one leader answers promptly by itself shows that leader's queue. A client's
// edge write waits for two, but its Critical steps are sent to one each.
RouterSample Router::sample_requests() const {
  RouterSample sample;
  const MonotonicTime now = reactor_.get_time();
  for (const PendingRequest& request : requests_) {
    const RequestOptions& options = request.options;
    const bool is_read =
        options.kind == RequestKind::Read && options.priority == Priority::Interactive;
    const bool is_step =
        options.kind == RequestKind::Write && options.priority == Priority::Critical;
    if (request.node == NodeId{} || !(is_read || is_step)) continue;
    // A direct receiver counts even if it no longer leads, or its queue would pass to its
    // successor.
    const NodeId leader = routes_.find_target(request.get_key()).leader;
    sample[is_direct_peer(leader) ? request.node : leader][request.shard].push_back(
        now - request.start_time);
  }
  return sample;
}

bool Router::is_destination_limited(const PendingRequest& request) const {
  return request.options.priority == Priority::Interactive && limiter_.has_reduced_share() &&
         limiter_.get_limit(routes_.find_target(request.get_key()).leader, request.shard).share < 1;
}

// Such a read stays pending without its caller, because it still shows the destination's queue.
void Router::abandon_old_reads() {
  const MonotonicTime now = reactor_.get_time();
  const absl::Status error = absl::ResourceExhaustedError("the leader of a shard is congested");
  // NOLINTNEXTLINE(modernize-loop-convert): a callback can reallocate `requests_`.
  for (size_t index = 0, count = requests_.size(); index < count; ++index) {
    PendingRequest& request = requests_[index];
    if (request.node == NodeId{} || request.is_abandoned || request.proxy_count != 0 ||
        request.options.kind != RequestKind::Read ||
        request.options.priority != Priority::Interactive ||
        now - request.start_time < DestinationLimiter::control_interval) {
      continue;
    }
    const RouteTarget target = routes_.find_target(request.get_key());
    if (now - request.start_time <= limiter_.get_limit(target.leader, target.shard).max_read_age) {
      continue;
    }
    request.is_abandoned = true;
    request.options.callback_objects = {};
    const trace::Trace trace = tracer_.finish_with_error(request.get_traced_request(), now);
    const trace::ResponseScope scope(trace);
    std::exchange(request.on_response, [](const absl::StatusOr<std::string_view>&) {})(error);
  }
}

void Router::update_limiter() {
  is_watching_congestion_ = reactor_.get_time() < congestion_watch_end_time_;
  if (is_watching_congestion_) {
    limiter_.update_shares(sample_requests(), std::exchange(has_lagging_client_, false));
    limiter_timer_->schedule_after(DestinationLimiter::control_interval);
    if (limiter_.has_reduced_share()) abandon_old_reads();
  } else {
    limiter_.update_baseline(sample_requests());
    limiter_timer_->schedule_after(DestinationLimiter::baseline_interval);
  }
}

void Router::receive_proxy_request(rpc::Address source, std::string_view message) {
  const ReceivedRequest received = parse_request(source, message, reactor_.get_time());
  const Request& original = received.request;
  auto respond = [this, responder = original.responder](
                     const absl::StatusOr<std::string_view>& response) mutable {
    responder.trace.append_response(reactor_.get_time());
    if (!response.ok()) return send_error(endpoint_, responder, response.status());
    store_bytes(allocate_reply(endpoint_, responder, response->size()), *response);
  };
  if (original.priority != Priority::Critical &&
      get_pending_request_count() >= max_proxy_request_count) {
    return respond(absl::ResourceExhaustedError("a proxy has too many pending requests"));
  }
  const Duration margin =
      (received.deadline - received.arrival_time) / timeout_to_proxy_margin_ratio;
  PendingRequest& request =
      add_request(original.key, original.payload,
                  {received.kind, original.priority, received.deadline - margin}, respond);
  request.has_unanswered_attempt = original.is_retry;
  request.proxy_count = received.proxy_count + 1;
  start_attempt(request);
}

void Router::complete_request(PendingRequest& request, const absl::Status& error) {
  complete_request(request, error,
                   tracer_.finish_with_error(request.get_traced_request(), reactor_.get_time()));
}

void Router::complete_request(PendingRequest& request,
                              const absl::StatusOr<std::string_view>& response,
                              const trace::Trace& trace) {
  // The callback can send requests, which reuse this element or reallocate `requests_`.
  ResponseCallback on_response = std::exchange(request.on_response, nullptr);
  request.attempt_id += attempt_increment;
  request.node = NodeId{};
  if (request.is_large) request.key_and_payload.clear();
  free_indexes_.push_back(static_cast<uint32_t>(request.attempt_id % attempt_increment));
  const trace::ResponseScope scope(trace);
  on_response(response);
}

void Router::receive_error(std::string_view message) {
  const auto reply = decode_trusted<ErrorReply>(message);
  PendingRequest* request = find_request(reply.attempt_id);
  if (request == nullptr) return;
  const absl::Status error(reply.code, reply.message);
  request->has_unanswered_attempt |= absl::IsUnknown(error);  // An attempt of a proxy.
  // A proxy may be the only node that cannot reach the shard, as after its own partition.
  if (absl::IsUnavailable(error) && request->options.kind != RequestKind::Admin &&
      request->proxy_count == 0 &&
      !is_direct_peer(routes_.find_route(request->get_key())->get_probable_leader()) &&
      request->options.deadline - reactor_.get_time() > min_refusal_retry_timeout &&
      std::exchange(request->may_use_grid, false)) {
    return start_attempt(*request);
  }
  if (request->has_unknown_outcome() &&
      (absl::IsUnknown(error) || absl::IsUnavailable(error) || absl::IsResourceExhausted(error))) {
    return schedule_retry(*request);
  }
  // The entry node has reserved memory for a client's request, so it waits here for the shard.
  if (absl::IsResourceExhausted(error) && request->options.kind != RequestKind::Admin &&
      request->options.priority != Priority::Critical && request->proxy_count == 0 &&
      request->options.deadline - reactor_.get_time() > min_refusal_retry_timeout &&
      !is_destination_limited(*request)) {
    if (request->options.priority == Priority::Interactive && !retry_timer_->is_scheduled()) {
      retry_timer_->schedule_after(
          Duration(reactor_.generate_random() % max_refusal_backoff.count()));
    }
    return schedule_retry(*request);
  }
  complete_request(*request, error);
}

void Router::schedule_retry(PendingRequest& request) {
  tracer_.end_attempt(request.get_traced_request(), reactor_.get_time());
  request.attempt_id += attempt_increment;
  request.node = NodeId{};
  retry_attempt_ids_.push_back(request.attempt_id);
  if (!retry_timer_->is_scheduled()) retry_timer_->schedule_after(retry_interval);
}

// A request's state has left the processor's cache by the time of its reply. Delivering the replies
// of a reactor iteration together lets the misses of one overlap with the work on others.
void Router::receive_reply(std::string_view message) {
  if (received_replies_.empty()) reactor_.defer(Phase::Process, [this] { deliver_replies(); });
  received_replies_.append_string(message);
  if (received_replies_.size() > max_undelivered_size_bytes) deliver_replies();
}

void Router::deliver_replies() {
  for (ByteReader input(received_replies_.view()); !input.empty();) {
    std::array<std::string_view, reply_group_size> replies;
    size_t count = 0;
    while (count < replies.size() && !input.empty()) replies[count++] = input.read_string();
    deliver_reply_group(std::span(replies).first(count));
  }
  received_replies_.clear();
  if (received_replies_.capacity() > 4 * max_undelivered_size_bytes) received_replies_ = {};
}

void Router::deliver_reply_group(std::span<const std::string_view> replies) {
  const auto get_attempt_id = [](std::string_view reply) {
    return ByteReader(reply).read_value<uint64_t>();
  };
  for (const std::string_view reply : replies) {
    const size_t index = get_attempt_id(reply) % attempt_increment;
    if (index >= tickets_.size()) continue;
    prefetch_bytes(&requests_[index], reply_prefetch_bytes);
    __builtin_prefetch(&tickets_[index]);
  }
  for (const std::string_view reply : replies) {
    if (const PendingRequest* request = find_request(get_attempt_id(reply))) {
      request->options.callback_objects.prefetch_first_lines();
    }
  }
  for (size_t index = 0, prefetched_count = 0; index < replies.size(); ++index) {
    for (; prefetched_count < std::min(index + callback_prefetch_distance, replies.size());
         ++prefetched_count) {
      if (const PendingRequest* request = find_request(get_attempt_id(replies[prefetched_count]))) {
        request->options.callback_objects.prefetch_objects();
      }
    }
    deliver_reply(replies[index]);
  }
}

void Router::deliver_reply(std::string_view message) {
  ByteReader reply(message);
  PendingRequest* request = find_request(reply.read_value<uint64_t>());
  if (request == nullptr) return;
  const EpochProber::Ticket& ticket = tickets_[request->attempt_id % attempt_increment];
  if (!request->has_ticket || epoch_prober_.is_verified(ticket)) {
    const trace::Trace trace =
        tracer_.finish_with_reply(request->get_traced_request(), reply, reactor_.get_time());
    complete_request(*request, reply.get_remaining(), trace);
  } else if (char* output = epoch_prober_.hold_message(ticket, sizeof(int64_t) + message.size(),
                                                       on_reply_released_)) {
    store_bytes(store_value(output, reactor_.get_time().time_since_epoch().count()), message);
  } else {
    request->has_unanswered_attempt = true;
    start_attempt(*request);
  }
}

// `message` is the time of the reply's arrival, and the reply.
void Router::release_reply(std::string_view message, uint64_t verified_epoch) {
  ByteReader reply(message);
  const MonotonicTime receive_time{Duration(reply.read_value<int64_t>())};
  PendingRequest* request = find_request(reply.read_value<uint64_t>());
  if (request == nullptr) return;
  const trace::AttemptTracer::Request traced = request->get_traced_request();
  trace::Trace trace = tracer_.finish_with_reply(traced, reply, receive_time);
  trace.end_stage(trace::Stage::Confirmation, reactor_.get_time(),
                  routes_.get_node(tickets_[traced.index].node_index));
  if (verified_epoch != 0) return complete_request(*request, reply.get_remaining(), trace);
  tracer_.continue_trace(traced.index, trace);
  request->has_unanswered_attempt = true;
  start_attempt(*request);
}

void Router::receive_redirect(std::string_view message) {
  const auto redirect = decode_trusted<Redirect>(message);
  if (redirect.route) routes_.update_route(*redirect.route);
  if (PendingRequest* request = find_request(redirect.attempt_id)) {
    // A resigning leader also redirects the administrative requests that it has started.
    request->has_unanswered_attempt |= request->options.kind == RequestKind::Admin;
    start_attempt(*request, /*was_redirected=*/true);
  }
}

void Router::resend_requests(NodeId node, ShardId shard) {
  deliver_replies();
  for (PendingRequest& request : requests_) {
    if (request.node != node) continue;
    // A leader answers its administrative requests even after it has stopped serving.
    if (shard != ShardId{} &&
        (request.shard != shard || request.options.kind == RequestKind::Admin)) {
      continue;
    }
    request.has_unanswered_attempt = true;
    start_attempt(request);
  }
}

void Router::schedule_expiry(MonotonicTime deadline) {
  if (deadline >= next_expiry_time_) [[likely]]
    return;
  next_expiry_time_ = deadline;
  expiry_timer_->schedule_at(deadline);
}

void Router::expire_requests() {
  const MonotonicTime now = reactor_.get_time();
  next_expiry_time_ = MonotonicTime::max();
  const size_t request_count = requests_.size();
  for (size_t index = 0; index < request_count; ++index) {
    PendingRequest& request = requests_[index];
    if (!request.on_response) continue;
    if (request.options.deadline > now) {
      schedule_expiry(std::max(request.options.deadline, now + min_expiry_interval));
      continue;
    }
    const bool is_sent = request.node != NodeId{};
    request.has_unanswered_attempt |= is_sent;
    const bool has_no_leader = !is_sent && leader_finder_.is_searching(request.shard);
    const std::string message = fmt::format(
        "shard {} {}", request.shard,
        has_no_leader ? "has no reachable leader" : "did not answer before the deadline");
    complete_request(request, request.has_unknown_outcome() ? absl::UnknownError(message)
                                                            : absl::UnavailableError(message));
  }
}

}  // namespace hivegraph::kv
