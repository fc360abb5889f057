#pragma once

#include "runtime/task.h"

namespace hivegraph::kv {

// Limits the rate at which one reactor sends snapshots and warms its cache. These take processor
// time and new memory, so the limit is lower while the reactor is busy. See journal/failover.md.
class TransferPacer {
 public:
  // About a fifth of what a reactor's leaders can serve.
  static constexpr uint64_t min_busy_requests_per_second = 20'000;
  static constexpr int busy_rate_divisor = 4;
  static constexpr double busy_urgency = 0.5;

  TransferPacer(Reactor& reactor, size_t bytes_per_second)
      : reactor_(reactor), bytes_per_second_(static_cast<int64_t>(bytes_per_second)) {}

  void record_request() { ++request_count_; }
  // Judges by the requests since an earlier call.
  bool is_busy();
  // For the background jobs that a transfer waits for.
  double get_urgency() { return is_busy() ? busy_urgency : 1; }
  // Waits until `size_bytes` may be transferred.
  Task<> reserve_bytes(size_t size_bytes);

 private:
  Reactor& reactor_;
  const int64_t bytes_per_second_;
  MonotonicTime next_transfer_time_;
  MonotonicTime window_start_time_;
  uint64_t request_count_ = 0;  // Since `window_start_time_`.
  bool is_busy_ = false;
};

}  // namespace hivegraph::kv
