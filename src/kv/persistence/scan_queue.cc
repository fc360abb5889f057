#include "kv/persistence/scan_queue.h"

namespace hivegraph::kv {
namespace {

// The coroutine frames and callbacks of a waiting scan.
constexpr size_t waiter_overhead_bytes = kibibyte;

}  // namespace

Task<bool> ScanQueue::admit_scan(size_t request_size_bytes, MonotonicTime deadline) {
  if (waiters_.empty() && running_count_ < max_running_count_) {
    ++running_count_;
    co_return true;
  }
  if (queued_bytes_ > max_queued_bytes_) co_return false;
  co_return co_await await_callback<bool>([&](auto on_decided) {
    const MonotonicTime now = reactor_.get_time();
    waiters_.push_back({request_size_bytes + waiter_overhead_bytes, now + ((deadline - now) / 2),
                        std::move(on_decided)});
    queued_bytes_ += waiters_.back().size_bytes;
  });
}

void ScanQueue::finish_scan() {
  --running_count_;
  // An admitted scan can finish at once, which must not recurse.
  if (std::exchange(is_admitting_, true)) return;
  admit_waiters();
  is_admitting_ = false;
}

void ScanQueue::admit_waiters() {
  while (!waiters_.empty() && running_count_ < max_running_count_) {
    Waiter waiter = std::move(waiters_.front());
    waiters_.pop_front();
    queued_bytes_ -= waiter.size_bytes;
    const bool is_admitted = reactor_.get_time() <= waiter.refusal_time;
    running_count_ += is_admitted ? 1 : 0;
    waiter.on_decided(is_admitted);
  }
}

}  // namespace hivegraph::kv
