// The messages between routers and stores.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "kv/descriptor.h"
#include "kv/request.h"

namespace hivegraph::kv {

namespace message_types {
inline constexpr rpc::MessageType request{16};          // RequestHeader, key, payload
inline constexpr rpc::MessageType reply{17};            // Attempt ID, trace, payload
inline constexpr rpc::MessageType error{18};            // ErrorReply
inline constexpr rpc::MessageType redirect{19};         // Redirect
inline constexpr rpc::MessageType serving_stopped{20};  // ShardId
inline constexpr rpc::MessageType leader_query{21};     // LeaderQuery
inline constexpr rpc::MessageType leader_report{22};    // LeaderReport
// Like `request`, but for the router of the receiver, which sends it on and returns the response.
inline constexpr rpc::MessageType proxy_request{23};
}  // namespace message_types

struct RequestHeader {
  uint64_t attempt_id;
  ShardId shard;
  uint16_t key_size_bytes;
  uint16_t timeout_ms;
  RequestKind kind;
  Priority priority;
  bool is_retry;
  uint8_t proxy_count = 0;  // The proxies that the request has passed.
  // Of a follower, for a read. Unless it is zero, the router observes it after the read began.
  uint64_t vote_epoch = 0;
};

// A request message and its envelope. The views point into the message.
struct ReceivedRequest {
  Request request;
  ShardId shard;
  RequestKind kind;
  uint8_t proxy_count;
  uint64_t vote_epoch;
  MonotonicTime arrival_time;
  MonotonicTime deadline;
  std::string_view message;
};

inline ReceivedRequest parse_request(rpc::Address source, std::string_view message,
                                     MonotonicTime arrival_time) {
  ByteReader reader(message);
  const auto header = reader.read_value<RequestHeader>();
  const std::string_view key = reader.read_bytes(header.key_size_bytes);
  return {.request = {.key = key,
                      .payload = reader.get_remaining(),
                      .responder = {source, header.attempt_id, trace::Trace(arrival_time)},
                      .priority = header.priority,
                      .is_retry = header.is_retry},
          .shard = header.shard,
          .kind = header.kind,
          .proxy_count = header.proxy_count,
          .vote_epoch = header.vote_epoch,
          .arrival_time = arrival_time,
          .deadline = arrival_time + std::chrono::milliseconds(header.timeout_ms),
          .message = message};
}

struct ErrorReply {
  uint64_t attempt_id = 0;
  absl::StatusCode code = absl::StatusCode::kInternal;
  std::string message;
};

// The attempt had no effect. `route` is the sender's best hint for the request's key.
struct Redirect {
  uint64_t attempt_id = 0;
  std::optional<Route> route;
};

struct LeaderQuery {
  ShardId shard{};
  std::string key;
};

struct LeaderReport {
  ShardId shard{};
  bool is_leader = false;
  std::optional<Route> route;  // For the query's key.
  bool can_proxy = false;      // `route` names another node as leader, which the sender reaches.
};

// The time from the end of the responder's trace to `now` counts as its Queue stage.
inline char* allocate_reply(rpc::Endpoint& endpoint, const Responder& responder, size_t size_bytes,
                            std::optional<MonotonicTime> now = std::nullopt) {
  // Shorter replies, which include those to writes, stay ahead of a later `serving_stopped`.
  constexpr size_t min_unordered_size_bytes = 16 * kibibyte;
  const trace::Trace& trace = responder.trace;
  const uint32_t queue_us = now ? trace::Timestamp(*now).get_us_since(trace.get_end_time()) : 0;
  size_bytes += sizeof(responder.attempt_id) + trace.get_encoded_size_bytes();
  char* output =
      size_bytes < min_unordered_size_bytes
          ? endpoint.allocate_message(responder.address, message_types::reply, size_bytes)
          : endpoint.allocate_unordered_message(responder.address, message_types::reply,
                                                size_bytes);
  return trace.encode(store_value(output, responder.attempt_id), queue_us);
}

void send_error(rpc::Endpoint& endpoint, const Responder& responder, const absl::Status& error);

}  // namespace hivegraph::kv
