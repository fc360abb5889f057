#pragma once

#include <string>
#include "base/codec.h"
#include "cluster/coroutines.h"
#include "rpc/transport.h"

namespace hivegraph::cluster {

template <typename Request, typename Response>
struct PeerMethod {
  rpc::MessageType type;
  Duration timeout;
};

// Typed calls between the first reactors of nodes.
struct PeerClient {
  Reactor& reactor;
  rpc::Transport& transport;
  rpc::Endpoint& endpoint;

  ResultTask<rpc::PeerIdentity> identify_peer(std::string address);

  template <typename Request, typename Response>
  ResultTask<Response> call_peer(NodeId node, PeerMethod<Request, Response> method,
                                 const std::type_identity_t<Request>& request) {
    return decode_response<Response>(send_call(node, method.type, encode(request), method.timeout));
  }

  // `handler` takes the caller's NodeId and a Request, and returns a ResultTask<Response>.
  template <typename Request, typename Response, typename Handler>
  void set_handler(PeerMethod<Request, Response> method, Handler handler) {
    endpoint.set_call_handler(method.type, [handler](rpc::Address source, std::string_view bytes,
                                                     rpc::CallResponder respond) {
      absl::StatusOr<Request> request = decode<Request>(bytes);
      if (!request.ok()) return respond(request.status());
      spawn_task(handler(source.node, *std::move(request)),
                 [respond = std::move(respond)](const absl::StatusOr<Response>& response) mutable {
                   if (!response.ok()) return respond(response.status());
                   respond(encode(*response));
                 });
    });
  }

 private:
  template <typename Response>
  static ResultTask<Response> decode_response(ResultTask<std::string> call) {
    CO_ASSIGN_OR_RETURN(const std::string response, co_await call);
    co_return decode<Response>(response);
  }

  ResultTask<std::string> send_call(NodeId node, rpc::MessageType type, std::string request,
                                    Duration timeout);
};

}  // namespace hivegraph::cluster
