#pragma once

#include <absl/container/inlined_vector.h>

#include <array>
#include <functional>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "base/inlined_queue.h"
#include "base/prefetch.h"
#include "kv/request.h"
#include "kv/routing/callback_objects.h"
#include "kv/routing/destination_limiter.h"
#include "kv/routing/epoch_prober.h"
#include "kv/routing/leader_finder.h"
#include "kv/routing/node_grid.h"
#include "kv/routing/route_table.h"
#include "rpc/endpoint.h"
#include "runtime/reactor.h"
#include "trace/attempt_tracer.h"

namespace hivegraph::kv {

struct RequestOptions {
  RequestKind kind = RequestKind::Read;
  Priority priority = Priority::Interactive;
  MonotonicTime deadline;
  CallbackObjects callback_objects{};
};

// The payload is valid during the call. An error is the state machine's own, or Unavailable or
// ResourceExhausted. A write with an unanswered attempt is resent instead, and fails with Unknown
// only at its deadline, so that the attempt cannot apply after the caller's next write.
using ResponseCallback = Callback<const absl::StatusOr<std::string_view>&>;

// Delivers requests from one reactor to the leaders of the shards that own their keys. It follows
// redirects and resends after leader changes, splits, merges and lost connections, so a request can
// be delivered more than once. Once a shard has been unreachable for 5 s, its requests fail at once
// until a background probe succeeds. A broken link to a leader is bypassed through another replica.
// Not thread-safe.
class Router {
 public:
  Router(Reactor& reactor, rpc::Endpoint& endpoint);

  // Copies `key` and `payload`. `on_response` runs exactly once, never inside this call, and at
  // most 20 ms after the deadline.
  void send_request(std::string_view key, std::string_view payload, const RequestOptions& options,
                    ResponseCallback on_response);

  // Adds a hint. Redirects and local replicas add theirs unprompted.
  void update_route(const Route& route) { routes_.update_route(route); }
  void update_route(const SharedRoute& route) { routes_.update_route(route); }
  // See LeaderFinder.
  void set_unreachable_listener(Callback<const ShardDescriptor&> listener) {
    leader_finder_.set_unreachable_listener(std::move(listener));
  }
  // No write is sent while `check` returns false. See SuspensionDetector.
  void set_cluster_time_check(std::function<bool()> check) {
    check_cluster_time_ = std::move(check);
  }
  // Starts to correct `route` if its leader is down, for a caller that sends it no request.
  // Repeated calls also correct the routes whose leaders have changed, a few in each second.
  void refresh_route(const Route& route);
  const RouteTable& get_routes() const { return routes_; }
  EpochProber& get_epoch_prober() { return epoch_prober_; }

  // Reads and writes for a leader outside the local row and column of `grid` pass through a proxy.
  void set_grid(NodeGrid grid);
  bool is_direct_peer(NodeId node) const { return grid_.find_proxies(node) == nullptr; }

  // The number of routers in the cluster, this one included.
  size_t get_router_count() const { return router_count_; }
  void set_router_count(size_t count) { router_count_ = std::max<size_t>(count, 1); }

  // The client addresses of the nodes that are short of disk space.
  using FullNodes = absl::btree_map<NodeId, std::string>;
  void set_full_nodes(FullNodes nodes) { full_nodes_ = std::move(nodes); }
  bool has_full_nodes() const { return !full_nodes_.empty(); }
  // Returns OutOfRange if such a node is up and has a replica of `key`. Call it before sending a
  // write that can add data.
  absl::Status check_disk_space(std::string_view key);

  // Call it for each command that the caller is willing to refuse. The shares of DestinationLimiter
  // are kept current while the calls continue, and old reads of a destination with a share below 1
  // fail with ResourceExhausted, as do the requests that it refuses. Returns whether there is such
  // a destination. For `is_lagging`, see DestinationLimiter::update_shares().
  bool watch_congestion(bool is_lagging);
  // Returns the share of such commands that the leader of `key` can take. It is 1 while the shard
  // has no reachable leader, because its requests then wait here and load no node.
  double get_admitted_share(std::string_view key, RequestKind kind);

  // See DestinationLimiter::get_baseline().
  Duration get_usual_request_age() const { return limiter_.get_baseline(); }

  size_t get_pending_request_count() const { return requests_.size() - free_indexes_.size(); }

 private:
  // It holds each step of an edge write. A read uses only the first cache line of these bytes.
  static constexpr size_t inline_request_size_bytes = 184;

  struct alignas(cache_line_size_bytes) PendingRequest {
    ResponseCallback on_response;  // Null if the element is free.
    // The index in `requests_` in the low bits; the high bits rise with each attempt.
    uint64_t attempt_id = 0;
    RequestOptions options;
    MonotonicTime start_time;
    NodeId node{};  // The receiver of the current attempt, or zero if it has not been sent.
    ShardId shard{};
    uint16_t key_size_bytes = 0;
    bool has_unanswered_attempt = false;
    uint8_t proxy_count = 0;  // The proxies that it has passed, this router included.
    bool has_ticket = false;  // The reply of the current attempt counts only once that is verified.
    bool is_abandoned = false;  // Its caller has had an error; see abandon_old_reads().
    bool may_use_grid = true;   // False once a proxy of the grid has failed it.
    bool is_large = false;      // `key_and_payload` has an allocation.
    // Last, because a reply does not need it.
    absl::InlinedVector<char, inline_request_size_bytes> key_and_payload;

    std::string_view get_key() const { return {key_and_payload.data(), key_size_bytes}; }
    trace::AttemptTracer::Request get_traced_request() const;
    bool has_unknown_outcome() const {
      return options.kind == RequestKind::Write && has_unanswered_attempt;
    }
  };
  static_assert(sizeof(PendingRequest) == 5 * cache_line_size_bytes);

  PendingRequest& add_request(std::string_view key, std::string_view payload,
                              const RequestOptions& options, ResponseCallback on_response);
  PendingRequest* find_request(uint64_t attempt_id);
  // `was_redirected` keeps the request from returning to its last receiver without a search.
  void start_attempt(PendingRequest& request, bool was_redirected = false);
  void start_attempt(PendingRequest& request, RouteTarget target, bool was_redirected);
  void verify_leader(const Route& route);
  void start_unsent_requests(size_t remaining_count);
  void resume_request(uint64_t attempt_id);
  // Returns zero if the request should go directly to the leader of `route`.
  NodeId select_proxy(const PendingRequest& request, NodeId leader);
  // Returns the vote epoch of a follower that this router will have observed before it accepts the
  // reply, or zero.
  uint64_t select_vote_epoch(PendingRequest& request, const RouteTarget& target);
  void send_attempt(PendingRequest& request, rpc::Address receiver, rpc::MessageType type,
                    uint64_t vote_epoch = 0);
  void receive_proxy_request(rpc::Address source, std::string_view message);
  void complete_request(PendingRequest& request, const absl::Status& error);
  void complete_request(PendingRequest& request, const absl::StatusOr<std::string_view>& response,
                        const trace::Trace& trace);
  void receive_error(std::string_view message);
  void schedule_retry(PendingRequest& request);
  void receive_reply(std::string_view message);
  void deliver_replies();
  void deliver_reply_group(std::span<const std::string_view> replies);
  void deliver_reply(std::string_view message);
  void release_reply(std::string_view message, uint64_t verified_epoch);
  void receive_redirect(std::string_view message);
  // Resends the requests whose current attempt went to `node`, for any shard if `shard` is zero.
  void resend_requests(NodeId node, ShardId shard);
  void schedule_expiry(MonotonicTime deadline);
  void expire_requests();
  RouterSample sample_requests() const;
  bool is_destination_limited(const PendingRequest& request) const;
  void abandon_old_reads();
  void update_limiter();
  void query_route(const Route& route);

  Reactor& reactor_;
  rpc::Endpoint& endpoint_;
  RouteTable routes_;
  NodeGrid grid_;
  size_t router_count_ = 1;
  FullNodes full_nodes_;
  std::function<bool()> check_cluster_time_ = [] { return true; };
  absl::btree_set<ShardId> queried_shards_;  // By verify_leader(), until the following time.
  MonotonicTime query_interval_end_time_;
  absl::btree_map<NodeId, MonotonicTime> next_refresh_times_;  // By leader.
  std::string next_refresh_key_;
  LeaderFinder leader_finder_;
  EpochProber epoch_prober_;
  EpochProber::ReleaseHandler on_reply_released_;
  std::vector<PendingRequest> requests_;
  std::vector<EpochProber::Ticket> tickets_;  // With the indexes of `requests_`.
  std::vector<uint32_t> free_indexes_;
  trace::AttemptTracer tracer_;
  InlinedQueue<uint64_t, 4> unsent_attempt_ids_;
  ByteBuffer received_replies_;  // Length-prefixed messages.
  std::vector<uint64_t> retry_attempt_ids_;
  std::unique_ptr<Timer> retry_timer_;
  std::unique_ptr<Timer> expiry_timer_;
  MonotonicTime next_expiry_time_ = MonotonicTime::max();
  DestinationLimiter limiter_;
  std::unique_ptr<Timer> limiter_timer_ = reactor_.create_timer([this] { update_limiter(); });
  MonotonicTime congestion_watch_end_time_;
  bool is_watching_congestion_ = false;
  bool has_lagging_client_ = false;  // Since the last update of the shares.
};

}  // namespace hivegraph::kv
