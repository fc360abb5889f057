#pragma once

#include <absl/container/btree_map.h>

#include <memory>

#include "rpc/endpoint.h"
#include "runtime/reactor.h"

namespace hivegraph::rpc {

// Precedes the payload of a request and of its response.
struct CallHeader {
  uint64_t call_id = 0;
  uint32_t is_bulk = 0;
  absl::StatusCode status_code = absl::StatusCode::kOk;  // If not OK, the payload is the message.
};

// The calls that one endpoint has sent and that await a response. Each watches its destination.
class CallTable {
 public:
  using Response = absl::StatusOr<std::string_view>;

  CallTable(Reactor& reactor, Endpoint& endpoint);

  // Returns the ID of the call.
  uint64_t add_call(NodeId node, Duration timeout, Callback<Response> on_response);
  // Ignores a call that has already completed.
  void complete_call(uint64_t call_id, Response response);
  void fail_calls(NodeId node);

  static absl::Status create_peer_down_error(NodeId node);

 private:
  struct Call {
    NodeId node{};
    std::unique_ptr<Timer> timer;
    Callback<Response> on_response;
  };

  Reactor& reactor_;
  Endpoint& endpoint_;
  // Starts at a random value, because a late response can reach the caller's next incarnation.
  uint64_t next_call_id_;
  absl::btree_map<uint64_t, Call> calls_;
};

}  // namespace hivegraph::rpc
