#pragma once

#include <absl/container/flat_hash_map.h>

#include "trace/trace.h"

namespace hivegraph::trace {

// The traces of a router's pending requests. A request that is sent at once and answered by its
// first attempt needs no state here.
class AttemptTracer {
 public:
  struct Request {
    uint32_t index;  // Unique among the pending requests.
    MonotonicTime start_time;
    NodeId receiver;  // Of the current attempt, or zero if that has not been sent.
  };

  // A request that is sent by the callback of a response continues that response's trace.
  void start_request(uint32_t index) {
    if (const Trace* response = ResponseScope::find_response()) continue_trace(index, *response);
  }
  // Call it when an attempt is abandoned, and when a wait between two attempts ends.
  void end_attempt(const Request& request, MonotonicTime now) {
    if (request.receiver != NodeId{} || now - request.start_time >= min_routing_duration) {
      record_attempt(request, now);
    }
  }
  // The request waits, unsent, because `leader` is down or has refused it.
  void set_awaited_leader(const Request& request, NodeId leader);

  // Each of these two ends the request's trace and returns it. finish_with_reply() consumes the
  // trace that `reply` starts with.
  Trace finish_with_reply(const Request& request, ByteReader& reply, MonotonicTime receive_time);
  Trace finish_with_error(const Request& request, MonotonicTime now);
  // Resumes a finished trace, for another attempt.
  void continue_trace(uint32_t index, const Trace& trace);

 private:
  // A shorter wait before the first attempt counts toward its Hop.
  static constexpr Duration min_routing_duration = 1ms;

  struct History {
    Trace trace;
    NodeId awaited_node{};  // The cause of the waits between attempts.
  };

  History& get_history(const Request& request);
  void record_attempt(const Request& request, MonotonicTime now);
  Trace take_trace(const Request& request);

  absl::flat_hash_map<uint32_t, History> histories_;
};

}  // namespace hivegraph::trace
