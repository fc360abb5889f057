// Separate from socket_stream.cc because <linux/tcp.h> conflicts with <netinet/tcp.h>.
#pragma once

#include "base/types.h"

namespace hivegraph {

// Returns zero if the kernel has no sample for the TCP socket `descriptor`.
Duration read_min_round_trip_time(int descriptor);
// Returns the time since the TCP socket `descriptor` last received data or an acknowledgment.
Duration read_receive_idle_time(int descriptor);
// Returns whether the TCP socket `descriptor` is repeating data or a probe that got no answer.
bool is_retransmitting(int descriptor);

}  // namespace hivegraph
