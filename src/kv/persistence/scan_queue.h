#pragma once

#include <deque>

#include "runtime/task.h"

namespace hivegraph::kv {

// Bounds the key scans of one reactor. A running scan holds its result, and a waiting one only its
// request.
class ScanQueue {
 public:
  ScanQueue(Reactor& reactor, size_t max_running_count, size_t max_queued_bytes)
      : reactor_(reactor),
        max_running_count_(max_running_count),
        max_queued_bytes_(max_queued_bytes) {}

  // Returns true once the scan may run; the caller must then call finish_scan(). Returns false if
  // the queue is full, or the scan has waited for half of the time until its `deadline`. Under
  // overload, the admitted scans would otherwise all finish too late.
  Task<bool> admit_scan(size_t request_size_bytes, MonotonicTime deadline);
  void finish_scan();

 private:
  struct Waiter {
    size_t size_bytes;
    MonotonicTime refusal_time;
    Callback<bool> on_decided;
  };

  void admit_waiters();

  Reactor& reactor_;
  const size_t max_running_count_;
  const size_t max_queued_bytes_;
  size_t running_count_ = 0;
  size_t queued_bytes_ = 0;
  bool is_admitting_ = false;
  std::deque<Waiter> waiters_;
};

}  // namespace hivegraph::kv
