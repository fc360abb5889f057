#include "kv/replica/transfer_pacer.h"

namespace hivegraph::kv {
namespace {

constexpr Duration min_window_duration = 20ms;

}  // namespace

bool TransferPacer::is_busy() {
  const MonotonicTime now = reactor_.get_time();
  if (const Duration elapsed = now - window_start_time_; elapsed >= min_window_duration) {
    is_busy_ = std::exchange(request_count_, 0) >=
               min_busy_requests_per_second * std::chrono::duration<double>(elapsed).count();
    window_start_time_ = now;
  }
  return is_busy_;
}

Task<> TransferPacer::reserve_bytes(size_t size_bytes) {
  const MonotonicTime now = reactor_.get_time();
  const Duration delay = std::max(next_transfer_time_, now) - now;
  const Duration cost = Duration(1s) * static_cast<int64_t>(size_bytes) / bytes_per_second_;
  next_transfer_time_ = now + delay + cost * (is_busy() ? busy_rate_divisor : 1);
  if (delay > 0s) co_await sleep_for(reactor_, delay);
}

}  // namespace hivegraph::kv
