#pragma once

#include <array>
#include <memory>
#include <span>
#include <string_view>

#include "server/frontend/memory_pool.h"

namespace hivegraph::server {

// The bytes that a connection has received and not yet parsed. A read in progress pins the buffer,
// so its capacity follows the size of recent reads.
class InputBuffer {
 public:
  static constexpr size_t min_capacity_bytes = 512;

  // A capacity above the minimum is taken from `pool`.
  explicit InputBuffer(MemoryPool& pool) : memory_(pool) {}

  const MemoryPool::Account& get_memory() const { return memory_; }
  bool is_full() const { return end_ == capacity_; }
  std::string_view get_unparsed() const {
    return {(heap_data_ ? heap_data_.get() : inline_data_.data()) + begin_, end_ - begin_};
  }
  void consume_bytes(size_t size_bytes) { begin_ += size_bytes; }

  // Returns the space for the next read. `command_size_bytes` is a lower bound for the incomplete
  // command, and `max_read_bytes` limits the capacity unless that command needs more. The result is
  // empty if the memory for the command is not available.
  std::span<char> prepare_read(size_t command_size_bytes, size_t max_read_bytes);
  void commit_read(size_t size_bytes) { end_ += last_read_bytes_ = size_bytes; }
  // Follows an empty result of prepare_read(), which succeeds once `on_done` has run.
  void wait_for_capacity(size_t command_size_bytes, Callback<> on_done);

 private:
  char* get_data() { return heap_data_ ? heap_data_.get() : inline_data_.data(); }
  size_t compute_grown_capacity(size_t command_size_bytes) const;
  size_t choose_capacity(size_t max_read_bytes) const;
  bool try_resize(size_t capacity_bytes);
  void reallocate_data(size_t capacity_bytes);

  MemoryPool::Account memory_;
  std::unique_ptr<char[]> heap_data_;
  uint32_t capacity_ = min_capacity_bytes;
  uint32_t begin_ = 0;
  uint32_t end_ = 0;
  uint32_t last_read_bytes_ = 0;
  std::array<char, min_capacity_bytes> inline_data_{};
};

}  // namespace hivegraph::server
