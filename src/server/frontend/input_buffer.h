#pragma once

#include <array>
#include <memory>
#include <span>
#include <string_view>

#include "base/inlined_queue.h"
#include "rpc/uptime.h"
#include "server/frontend/memory_pool.h"

namespace hivegraph::server {

// When a command times out, if it is a read and if it is a write.
struct CommandDeadlines {
  MonotonicTime read;
  rpc::Uptime write;
  MonotonicTime receive_time;  // When the node read the command. Its latency counts from then.
};

// The bytes that a connection has received and not yet parsed, with their deadlines. An idle
// connection keeps its buffer, so the capacity follows the size of recent reads.
class InputBuffer {
 public:
  static constexpr size_t min_capacity_bytes = 512;

  // A capacity above the minimum is taken from `pool`.
  explicit InputBuffer(MemoryPool& pool) : memory_(pool) {}

  const MemoryPool::Account& get_memory() const { return memory_; }
  size_t get_free_bytes() const { return capacity_ - end_; }
  bool is_full() const { return end_ == capacity_; }
  std::string_view get_unparsed() const {
    return {(heap_data_ ? heap_data_.get() : inline_data_.data()) + begin_, end_ - begin_};
  }
  void consume_bytes(size_t size_bytes) { begin_ += size_bytes; }
  // Returns the deadlines of the command that ends after `size_bytes` of the unparsed input, and
  // forgets those of earlier ones.
  CommandDeadlines find_deadlines(size_t size_bytes);
  // Call it when the unparsed input holds no complete command.
  void forget_earlier_deadlines() {
    while (segments_.size() > 1) segments_.pop_front();
  }
  // Drops the unparsed input beyond `size_bytes`. No later input may be parsed.
  void truncate_unparsed(size_t size_bytes);

  // Returns the space for the next read. `command_size_bytes` is a lower bound for the incomplete
  // command, and `max_read_bytes` limits the capacity unless that command needs more. The result is
  // empty if the memory for the command is not available.
  std::span<char> prepare_read(size_t command_size_bytes, size_t max_read_bytes);
  // The same while the first command cannot start. It uses only spare memory.
  std::span<char> prepare_read_ahead();
  void commit_read(size_t size_bytes, const CommandDeadlines& deadlines);
  // Follows an empty result of prepare_read(), which succeeds once `on_done` has received true.
  void wait_for_capacity(size_t command_size_bytes, MonotonicTime deadline, Callback<bool> on_done);
  void cancel_wait() { memory_.cancel_wait(); }

 private:
  // Consecutive reads with nearly equal deadlines.
  struct Segment {
    uint64_t end_offset = 0;   // In the whole input of the connection.
    MonotonicTime start_time;  // Of its first read.
    CommandDeadlines deadlines;
  };

  std::span<char> compact_data();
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
  uint64_t received_bytes_ = 0;
  InlinedQueue<Segment, 2> segments_;
  std::array<char, min_capacity_bytes> inline_data_{};
};

}  // namespace hivegraph::server
