#include "kv/routing/protocol.h"

#include "base/codec.h"

namespace hivegraph::kv {

void send_error(rpc::Endpoint& endpoint, const Responder& responder, const absl::Status& error) {
  endpoint.send_message(
      responder.address, message_types::error,
      encode(ErrorReply{responder.attempt_id, error.code(), std::string(error.message())}));
}

}  // namespace hivegraph::kv
