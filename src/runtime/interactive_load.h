// Tells the lower layers whether clients are waiting for the calling reactor.
#pragma once

#include <cstdint>

namespace hivegraph {

// The interactive requests that this thread has sent or received. It may affect only performance,
// because the nodes of a simulation share it.
inline constinit thread_local uint64_t routed_interactive_request_count = 0;

}  // namespace hivegraph
