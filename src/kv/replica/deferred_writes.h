#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "kv/replica/load_waiters.h"

namespace hivegraph::kv {

// The writes that a serving leader cannot observe yet. See Shard::defer_write().
class DeferredWrites {
 public:
  size_t get_size_bytes() const { return size_bytes_; }

  // With `no_load`, the write waits for wake_writes().
  void add_write(LoadId load, size_t size_bytes, Callback<> retry) {
    size_bytes_ += size_bytes;
    (load == no_load ? waiting_writes_ : loading_writes_[load])
        .push_back({size_bytes, std::move(retry)});
  }

  void resume_writes(LoadId load) {
    if (auto writes = loading_writes_.extract(load)) retry_writes(std::move(writes.mapped()));
  }

  // Returns whether retry_woken_writes() has work.
  bool wake_writes() { return is_woken_ = !waiting_writes_.empty(); }
  void retry_woken_writes() {
    if (std::exchange(is_woken_, false)) retry_writes(std::exchange(waiting_writes_, {}));
  }

 private:
  struct Write {
    size_t size_bytes;
    Callback<> retry;
  };

  // In the order of their arrival.
  void retry_writes(std::vector<Write> writes) {
    for (Write& write : writes) {
      size_bytes_ -= write.size_bytes;
      write.retry();
    }
  }

  absl::flat_hash_map<LoadId, std::vector<Write>> loading_writes_;
  std::vector<Write> waiting_writes_;
  size_t size_bytes_ = 0;
  bool is_woken_ = false;
};

}  // namespace hivegraph::kv
