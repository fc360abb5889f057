#pragma once

#include <vector>

#include "base/lifetime.h"
#include "slices/shard_rows.h"

namespace hivegraph::kv {

// The writes that a serving leader cannot observe yet. See Shard::defer_write().
class DeferredWrites {
 public:
  size_t get_size_bytes() const { return size_bytes_; }

  // If a read of `rows` has just missed, the write waits for that load, or else for wake_writes().
  void add_write(slices::ShardRows& rows, size_t size_bytes, Callback<> retry) {
    size_bytes_ += size_bytes;
    Write write{size_bytes, std::move(retry)};
    if (!rows.take_miss()) return waiting_writes_.push_back(std::move(write));
    rows.wait_for_load(lifetime_.guard_callback(
        [this, write = std::move(write)]() mutable { retry_write(write); }));
  }

  // Returns whether retry_woken_writes() has work.
  bool wake_writes() { return is_woken_ = !waiting_writes_.empty(); }
  // In the order of their arrival.
  void retry_woken_writes() {
    if (!std::exchange(is_woken_, false)) return;
    for (Write& write : std::exchange(waiting_writes_, {})) retry_write(write);
  }

 private:
  struct Write {
    size_t size_bytes;
    Callback<> retry;
  };

  void retry_write(Write& write) {
    size_bytes_ -= write.size_bytes;
    write.retry();
  }

  std::vector<Write> waiting_writes_;
  size_t size_bytes_ = 0;
  bool is_woken_ = false;
  Lifetime lifetime_;
};

}  // namespace hivegraph::kv
