#pragma once

#include <array>

#include "server/frontend/buffer_pool.h"

namespace hivegraph::server {

// Holds a connection's replies, contiguously in the order of completion, until they can be sent in
// the order of their requests. New replies go to one buffer while the other drains.
class ReplyArena {
 public:
  struct Handle {
    uint32_t offset = 0;
    uint32_t size_bytes = 0;
    uint8_t buffer_index = 0;
  };

  explicit ReplyArena(BufferPool& pool) : pool_(pool) {}

  // Includes released replies whose buffer is still in use.
  size_t get_size_bytes() const { return buffers_[0].size() + buffers_[1].size(); }

  // Returns the buffer to which the caller appends one reply, before it calls finish_reply().
  ByteBuffer& start_reply(Handle& reply) {
    if (reply_counts_[1 - active_index_] == 0) active_index_ = 1 - active_index_;
    ByteBuffer& buffer = buffers_[active_index_];
    if (reply_counts_[active_index_]++ == 0) buffer = pool_.acquire_buffer();
    reply = {.offset = static_cast<uint32_t>(buffer.size()), .buffer_index = active_index_};
    return buffer;
  }

  void finish_reply(Handle& reply) {
    reply.size_bytes = buffers_[reply.buffer_index].size() - reply.offset;
  }

  std::string_view get_reply(const Handle& reply) const {
    return buffers_[reply.buffer_index].view().substr(reply.offset, reply.size_bytes);
  }

  void release_reply(const Handle& reply) {
    if (--reply_counts_[reply.buffer_index] == 0)
      pool_.release_buffer(buffers_[reply.buffer_index]);
  }

 private:
  BufferPool& pool_;
  std::array<ByteBuffer, 2> buffers_;
  std::array<uint32_t, 2> reply_counts_{};
  uint8_t active_index_ = 0;
};

}  // namespace hivegraph::server
