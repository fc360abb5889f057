#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <numeric>
#include <vector>

#include "base/types.h"
#include "server/protocol/reply_writer.h"

namespace hivegraph::server {

// Each bucket's upper bound is twice that of the previous one. The last bucket has none.
struct LatencyHistogram {
  static constexpr Duration first_bound = 125us;
  static constexpr size_t bucket_count = 17;

  std::array<uint64_t, bucket_count> counts{};
  double sum_seconds = 0;

  static double get_bound_seconds(size_t bucket_index) {
    return std::chrono::duration<double>(first_bound * (1 << bucket_index)).count();
  }

  void record_latency(Duration latency) {
    const size_t index = std::bit_width(static_cast<uint64_t>(latency / first_bound));
    ++counts[std::min(index, bucket_count - 1)];
    sum_seconds += static_cast<double>(latency.count()) * 1e-9;
  }

  uint64_t get_total_count() const { return std::reduce(counts.begin(), counts.end()); }

  LatencyHistogram& operator+=(const LatencyHistogram& other) {
    std::ranges::transform(counts, other.counts, counts.begin(), std::plus());
    sum_seconds += other.sum_seconds;
    return *this;
  }
};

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
