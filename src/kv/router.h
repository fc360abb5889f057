#pragma once

#include <string_view>

#include "kv/request.h"
#include "kv/route_table.h"
#include "rpc/endpoint.h"
#include "runtime/reactor.h"

namespace hivegraph::kv {

struct RequestOptions {
  RequestKind kind = RequestKind::Read;
  Priority priority = Priority::Interactive;
  MonotonicTime deadline;
};

// The payload is valid during the call. An error is the state machine's own, or Unavailable or
// ResourceExhausted. For a write with an unanswered attempt, those two become Unknown.
using ResponseCallback = Callback<const absl::StatusOr<std::string_view>&>;

// Delivers requests from one reactor to the leaders of the shards that own their keys. It follows
// redirects and resends after leader changes, splits, merges and lost connections, so a request can
// be delivered more than once. Once a shard has been unreachable for 5 s, its requests fail at once
// until a background probe succeeds. Not thread-safe.
class Router {
 public:
  Router(Reactor& reactor, rpc::Endpoint& endpoint);

  // Copies `key` and `payload`. `on_response` runs exactly once, never inside this call, and at
  // most 20 ms after the deadline.
  void send_request(std::string_view key, std::string_view payload, const RequestOptions& options,
                    ResponseCallback on_response);

  // Adds a hint. Redirects and local replicas add theirs unprompted.
  void update_route(const Route& route);
  const RouteTable& get_routes() const;

  size_t get_pending_request_count() const;
};

}  // namespace hivegraph::kv
