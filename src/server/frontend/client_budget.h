// The resources that the client connections of a node and of a reactor compete for.
#pragma once

#include <atomic>

#include "server/frontend/buffer_pool.h"
#include "server/frontend/fair_share.h"
#include "server/frontend/load_shedder.h"
#include "server/frontend/memory_pool.h"

namespace hivegraph::server {

// A request or reply of up to this size is small.
inline constexpr size_t max_small_size_bytes = 16 * kibibyte;

// Shared by the frontends of a node. Thread-safe.
struct NodeClientState {
  std::atomic<uint64_t> accepted_count = 0;
  std::atomic<uint64_t> slow_request_count = 0;
  SheddingCounts shedding_counts;
  // Separate, because a command holds its input while it waits for the memory of its request.
  OverdraftPermit input_overdraft;
  OverdraftPermit request_overdraft;
};

struct ClientBudget {
  ClientBudget(Reactor& reactor, size_t memory_bytes, NodeClientState& node)
      : small_memory(reactor, memory_bytes),
        large_memory(reactor, memory_bytes / 2, &node.request_overdraft),
        input_memory(reactor, memory_bytes / 2, &node.input_overdraft),
        small_buffers(std::max(mebibyte, memory_bytes / 8)),
        large_buffers(memory_bytes / 8) {}

  // Requests in progress and unsent replies. Large ones can never delay small ones.
  MemoryPool small_memory;
  MemoryPool large_memory;
  MemoryPool input_memory;  // Input buffers, beyond their minimum capacity.
  // These cover the replies that a short stall accumulates, for which new pages would prolong it.
  BufferPool small_buffers;
  BufferPool large_buffers;
  size_t window_bytes = 0;           // The sum over the connections.
  size_t window_scale = 1;           // Multiplies the limits of the windows.
  size_t deep_window_count = 0;      // The connections that fill at least a shallow window.
  size_t running_request_count = 0;  // In progress, and not waiting for an earlier one.
  ReactorShedder shedder;
  FairShare fair_share;
};

}  // namespace hivegraph::server
