#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "base/types.h"
#include "server/protocol/reply_writer.h"
#include "trace/profile.h"

namespace hivegraph::server {

using trace::LatencyHistogram;

// Whether the cause of an error is the command or its user, and not the cluster's condition.
constexpr bool is_rejection(ErrorKind kind) {
  using enum ErrorKind;
  return kind != Unavailable && kind != Overloaded && kind != Full && kind != Indeterminate;
}

// The client traffic of one reactor.
struct FrontendStatistics {
  std::vector<LatencyHistogram> command_latencies;             // By index in the command table.
  std::array<uint64_t, error_prefixes.size()> error_counts{};  // By ErrorKind.
  uint64_t slow_request_count = 0;
  uint64_t dropped_connection_count = 0;  // Closed by the node.
  uint64_t memory_wait_count = 0;         // Requests that queued for large memory.
  uint64_t credit_retry_count = 0;        // Reads repeated with a larger credit.
  size_t connection_count = 0;
  size_t request_memory_bytes = 0;  // Requests in progress and unsent replies.
  size_t input_memory_bytes = 0;    // Input buffers, beyond their minimum size.
};

}  // namespace hivegraph::server
