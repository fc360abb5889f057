#pragma once

#include <absl/container/inlined_vector.h>

#include <memory>

#include "base/inlined_queue.h"
#include "server/frontend/request.h"
#include "server/frontend/request_pool.h"

namespace hivegraph::server {

// The requests of one connection in the order of their arrival, and their replies until they have
// been written. A small reply is copied into a batch; a large one is never copied. The replies
// count toward the two accounts.
class ReplyQueue {
 public:
  ReplyQueue(ClientBudget& budget, MemoryPool::Account& small_memory,
             MemoryPool::Account& large_memory)
      : budget_(budget),
        small_memory_(small_memory),
        large_memory_(large_memory),
        arena_(budget.small_buffers) {}

  // Requests stay until collect_replies() has taken their reply. Index 0 is the oldest.
  size_t get_request_count() const { return requests_.size(); }
  Request& get_request(size_t index) const { return *requests_[index]; }
  void append_request(std::unique_ptr<Request> request) { requests_.push_back(std::move(request)); }
  // Appends the reply to a refused command, which needs no Request. Requires an earlier request.
  void append_refusal();

  // Returns the buffer to which the caller appends one reply, before it calls finish_reply().
  ByteBuffer& start_reply(StoredReply& reply, bool can_be_large);
  void finish_reply(StoredReply& reply);

  // Moves the replies of the oldest complete requests to the output, and those requests to `pool`.
  // Requires a request.
  void collect_replies(RequestPool& pool);

  bool has_output() const { return !output_.empty(); }
  size_t get_output_size_bytes() const { return output_bytes_; }
  bool is_writing() const { return write_size_bytes_ != 0; }
  // Returns the next bytes to write, which are valid until finish_write() or discard_output().
  std::string_view start_write();
  void finish_write();
  void discard_output();

  void shrink_to_fit() { requests_.shrink_to_fit(); }

 private:
  struct OutputBuffer {
    ByteBuffer bytes;
    bool is_large = false;
  };

  void prefetch_replies(size_t request_index) const;
  void append_output(std::string_view bytes);
  void release_first_buffer();

  ClientBudget& budget_;
  MemoryPool::Account& small_memory_;
  MemoryPool::Account& large_memory_;
  absl::InlinedVector<std::unique_ptr<Request>, 2> requests_;
  ReplyArena arena_;
  InlinedQueue<OutputBuffer, 1> output_;
  uint32_t output_bytes_ = 0;
  uint32_t write_offset_ = 0;  // In the first buffer.
  uint32_t write_size_bytes_ = 0;
};

}  // namespace hivegraph::server
