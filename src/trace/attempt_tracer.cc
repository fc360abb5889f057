#include "trace/attempt_tracer.h"

namespace hivegraph::trace {
namespace {

// A background loop that sends each request from the previous callback would overflow its trace.
constexpr uint32_t max_continued_us = 60s / 1us;

}  // namespace

AttemptTracer::History& AttemptTracer::get_history(const Request& request) {
  return histories_.try_emplace(request.index, Trace(request.start_time)).first->second;
}

void AttemptTracer::record_attempt(const Request& request, MonotonicTime now) {
  History& history = get_history(request);
  const bool is_sent = request.receiver != NodeId{};
  if (is_sent) history.awaited_node = request.receiver;
  history.trace.end_stage(is_sent ? Stage::Hop : Stage::Routing, now, history.awaited_node);
}

void AttemptTracer::set_awaited_leader(const Request& request, NodeId leader) {
  if (leader != NodeId{}) get_history(request).awaited_node = leader;
}

void AttemptTracer::continue_trace(uint32_t index, const Trace& trace) {
  if (trace.get_total_us() <= max_continued_us) histories_[index] = {trace};
}

Trace AttemptTracer::take_trace(const Request& request) {
  if (!histories_.empty()) {
    if (auto entry = histories_.extract(request.index)) return entry.mapped().trace;
  }
  return Trace(request.start_time);
}

Trace AttemptTracer::finish_with_reply(const Request& request, ByteReader& reply,
                                       MonotonicTime receive_time) {
  Trace trace = take_trace(request);
  trace.append_reply(reply, receive_time, request.receiver);
  return trace;
}

Trace AttemptTracer::finish_with_error(const Request& request, MonotonicTime now) {
  record_attempt(request, now);
  return take_trace(request);
}

}  // namespace hivegraph::trace
