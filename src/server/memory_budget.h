#pragma once

#include <cstddef>

namespace hivegraph::server {

inline constexpr size_t min_memory_mib = 128;
inline constexpr size_t min_memory_mib_per_reactor = 32;

// The limits of the parts of a node. They are rarely all reached, so the slice stores hold
// whatever memory is unused (see MemoryController).
struct MemoryBudget {
  size_t store_bytes = 0;  // The initial limit of the slice stores.
  size_t write_state_bytes = 0;
  size_t raft_log_bytes = 0;
  size_t transport_bytes = 0;
  size_t client_bytes = 0;  // Requests and replies. Input buffers normally take half as much again.
  size_t max_connection_count = 0;
};

// `memory_mib` must satisfy both minimums above.
MemoryBudget divide_memory(size_t memory_mib, size_t reactor_count, bool uses_tls);

}  // namespace hivegraph::server
