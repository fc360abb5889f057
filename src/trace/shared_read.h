// Traces reads that share a fetch, on one reactor or through a relay.
#pragma once

#include <string>

#include "trace/trace.h"

namespace hivegraph::trace {

// A read waits for the rest of the fetch in flight, and then for the next one, which it shares.
class SharedReadTracer {
 public:
  // Call it in the callback of each fetch. Returns the trace for its reads, which covers the
  // previous fetch too. Each read scales it to its own duration.
  Trace finish_fetch(MonotonicTime now) {
    const Trace* response = ResponseScope::find_response();
    Trace trace = std::exchange(previous_, response ? *response : Trace(now));
    if (trace.get_total_us() == 0) return previous_;
    trace.append_response(now);
    return trace;
  }

 private:
  Trace previous_;
};

// Call it in the callback of the relay's fetch, for a request that arrived at `start_time`.
inline std::string encode_relayed_reply(std::string_view payload, MonotonicTime start_time,
                                        MonotonicTime now) {
  Trace trace(start_time);
  trace.append_response(now);
  std::string reply(trace.get_encoded_size_bytes() + payload.size(), 0);
  store_bytes(trace.encode(reply.data()), payload);
  return reply;
}

}  // namespace hivegraph::trace
