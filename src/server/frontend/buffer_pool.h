#pragma once

#include <vector>

#include "base/bytes.h"
#include "base/types.h"

namespace hivegraph::server {

// Reuses the most recently released buffer, which is the likeliest to be in the processor's cache.
class BufferPool {
 public:
  explicit BufferPool(size_t max_capacity_bytes) : max_capacity_bytes_(max_capacity_bytes) {}

  // Returns an empty buffer.
  ByteBuffer acquire_buffer() {
    if (buffers_.empty()) return {};
    ByteBuffer buffer = std::move(buffers_.back());
    buffers_.pop_back();
    capacity_bytes_ -= buffer.capacity();
    return buffer;
  }

  // Leaves `buffer` empty and without memory.
  void release_buffer(ByteBuffer& buffer) {
    ByteBuffer released = std::exchange(buffer, {});
    if (released.capacity() == 0 || capacity_bytes_ + released.capacity() > max_capacity_bytes_)
      return;
    released.clear();
    capacity_bytes_ += released.capacity();
    buffers_.push_back(std::move(released));
  }

 private:
  const size_t max_capacity_bytes_;
  std::vector<ByteBuffer> buffers_;
  size_t capacity_bytes_ = 0;
};

}  // namespace hivegraph::server
