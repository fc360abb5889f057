#pragma once

#include <condition_variable>
#include <mutex>
#include <optional>
#include <vector>

#include "base/bytes.h"

namespace hivegraph::bulk {

// A barrier at which the waiting workers take batches from the others. Thread-safe.
class PassBarrier {
 public:
  explicit PassBarrier(size_t worker_count) : worker_count_(worker_count) {}

  // Moves `batch` to a waiting worker, or returns false if there is none.
  bool offer_batch(ByteBuffer& batch) {
    const std::lock_guard lock(mutex_);
    if (batches_.size() == waiting_count_) return false;
    batches_.push_back(std::move(batch));
    changed_.notify_all();
    return true;
  }

  // Returns a batch, after which the caller must call again, or nullopt once all workers wait.
  std::optional<ByteBuffer> wait_for_batch() {
    std::unique_lock lock(mutex_);
    const uint64_t phase = phase_;
    ++waiting_count_;
    end_phase_if_complete();
    changed_.wait(lock, [&] { return phase_ != phase || !batches_.empty(); });
    if (phase_ != phase) return std::nullopt;
    --waiting_count_;
    ByteBuffer batch = std::move(batches_.back());
    batches_.pop_back();
    return batch;
  }

  void remove_worker() {
    const std::lock_guard lock(mutex_);
    --worker_count_;
    end_phase_if_complete();
  }

 private:
  void end_phase_if_complete() {
    if (waiting_count_ < worker_count_ || !batches_.empty()) return;
    waiting_count_ = 0;
    ++phase_;
    changed_.notify_all();
  }

  std::mutex mutex_;
  std::condition_variable changed_;
  size_t worker_count_;
  size_t waiting_count_ = 0;
  uint64_t phase_ = 0;
  std::vector<ByteBuffer> batches_;  // At most one for each waiting worker.
};

}  // namespace hivegraph::bulk
