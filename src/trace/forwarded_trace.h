// Carries a trace one way, from the first leader of a write to the second one, which replies to the
// entry node. No node sees both ends of that hop, so it is measured in cluster time. Each frame
// raises the receiver's cluster time to the sender's, so the error is at most the one-way delay of
// an idle network. It only moves time between SecondHop and Hop.
#pragma once

#include "trace/trace.h"

namespace hivegraph::trace {

inline void append_forwarded_trace(ByteBuffer& output, Trace trace, NodeId local_node,
                                   MonotonicTime now, ClusterTime cluster_time) {
  trace.append_response(now, Stage::SecondHop);
  trace.set_local_node(local_node);
  output.append_value(Timestamp(cluster_time));
  trace.encode(output.extend(trace.get_encoded_size_bytes()));
}

// The result ends at `now`.
inline Trace read_forwarded_trace(ByteReader& input, MonotonicTime now, ClusterTime cluster_time) {
  const uint32_t hop_us = Timestamp(cluster_time).get_us_since(input.read_value<Timestamp>());
  Trace earlier;
  earlier.decode(input, NodeId{});
  Trace trace(now - (earlier.get_total_us() * 1us) - (hop_us * 1us));
  trace.append_trace(earlier, now - (hop_us * 1us), Stage::SecondHop, NodeId{});
  // As for any hop, this includes a stall of the receiver, which only a late timer would reveal.
  trace.add_wait({NodeId{}, hop_us, Stage::SecondHop});
  return trace;
}

}  // namespace hivegraph::trace
