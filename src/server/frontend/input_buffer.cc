#include "server/frontend/input_buffer.h"

#include <algorithm>
#include <bit>
#include <cstring>

#include "server/protocol/command_parser.h"

namespace hivegraph::server {
namespace {

constexpr size_t max_read_ahead_bytes = mebibyte;
constexpr Duration max_segment_duration = 20ms;

}  // namespace

std::span<char> InputBuffer::prepare_read(size_t command_size_bytes, size_t max_read_bytes) {
  if (end_ - begin_ == capacity_) {
    if (!try_resize(compute_grown_capacity(command_size_bytes))) return {};
  } else if (capacity_ != min_capacity_bytes || is_full()) {
    try_resize(choose_capacity(max_read_bytes));
  }
  return compact_data();
}

std::span<char> InputBuffer::prepare_read_ahead() {
  if (!is_full()) return {get_data() + end_, capacity_ - end_};
  if (end_ - begin_ > capacity_ / 2) {
    const MemoryPool& pool = memory_.get_pool();
    const size_t capacity_bytes = std::min(size_t{4} * capacity_, max_read_ahead_bytes);
    if (capacity_bytes <= capacity_ ||
        pool.get_used_bytes() + capacity_bytes - capacity_ > pool.get_limit_bytes() / 2 ||
        !try_resize(capacity_bytes)) {
      return {};
    }
  }
  return compact_data();
}

void InputBuffer::commit_read(size_t size_bytes, const CommandDeadlines& deadlines) {
  while (begin_ == end_ && !segments_.empty()) segments_.pop_front();
  if (segments_.empty() ||
      std::max({deadlines.read - segments_.back().deadlines.read,
                deadlines.write - segments_.back().deadlines.write,
                deadlines.receive_time - segments_.back().start_time}) > max_segment_duration) {
    segments_.push_back({.start_time = deadlines.receive_time, .deadlines = deadlines});
  }
  segments_.back().deadlines.receive_time = deadlines.receive_time;
  end_ += last_read_bytes_ = size_bytes;
  segments_.back().end_offset = received_bytes_ += size_bytes;
}

CommandDeadlines InputBuffer::find_deadlines(size_t size_bytes) {
  const uint64_t end_offset = received_bytes_ - (end_ - begin_) + size_bytes;
  while (segments_.front().end_offset < end_offset) segments_.pop_front();
  return segments_.front().deadlines;
}

void InputBuffer::truncate_unparsed(size_t size_bytes) {
  const size_t dropped_bytes = end_ - std::min<size_t>(end_, begin_ + size_bytes);
  end_ -= dropped_bytes;
  received_bytes_ -= dropped_bytes;
}

std::span<char> InputBuffer::compact_data() {
  end_ -= begin_;
  if (begin_ != 0 && end_ != 0) std::memmove(get_data(), get_data() + begin_, end_);
  begin_ = 0;
  return {get_data() + end_, capacity_ - end_};
}

void InputBuffer::wait_for_capacity(size_t command_size_bytes, MonotonicTime deadline,
                                    Callback<bool> on_done) {
  if (memory_.is_waiting()) return;
  const size_t capacity_bytes = compute_grown_capacity(command_size_bytes);
  memory_.wait_for_memory(
      capacity_bytes - memory_.get_used_bytes(), deadline,
      [this, capacity_bytes, on_done = std::move(on_done)](bool is_granted) mutable {
        if (is_granted) reallocate_data(capacity_bytes);
        on_done(is_granted);
      });
}

// The slack holds short arguments that follow a large one.
size_t InputBuffer::compute_grown_capacity(size_t command_size_bytes) const {
  return std::max(command_size_bytes + min_capacity_bytes,
                  std::min(size_t{2} * capacity_, max_command_size_bytes));
}

size_t InputBuffer::choose_capacity(size_t max_read_bytes) const {
  if (begin_ == 0 && end_ != 0) return capacity_;  // The same command is still incomplete.
  const size_t required_bytes =
      std::clamp<size_t>(std::bit_ceil(end_ - begin_ + 1), min_capacity_bytes, capacity_);
  const MemoryPool& pool = memory_.get_pool();
  // After a full buffer more input is pending, so the next buffer is not pinned for long.
  if (pool.has_waiters() || (!is_full() && pool.get_used_bytes() >= pool.get_limit_bytes() / 2)) {
    return required_bytes;
  }
  size_t preferred_bytes = capacity_;
  if (is_full()) preferred_bytes *= 8;
  if (last_read_bytes_ < capacity_ / 32) preferred_bytes /= 2;
  return std::max(required_bytes, std::min(preferred_bytes, max_read_bytes));
}

bool InputBuffer::try_resize(size_t capacity_bytes) {
  if (capacity_bytes == capacity_) return true;
  const size_t used_bytes = memory_.get_used_bytes();
  if (capacity_bytes < capacity_) {
    memory_.adjust_usage(used_bytes, capacity_bytes == min_capacity_bytes ? 0 : capacity_bytes);
  } else if (!memory_.try_acquire(capacity_bytes - used_bytes)) {
    return false;
  }
  reallocate_data(capacity_bytes);
  return true;
}

void InputBuffer::reallocate_data(size_t capacity_bytes) {
  const std::string_view unparsed = get_unparsed();
  const std::unique_ptr<char[]> previous_data = std::exchange(heap_data_, nullptr);
  if (capacity_bytes != min_capacity_bytes) {
    heap_data_ = std::make_unique_for_overwrite<char[]>(capacity_bytes);
  }
  std::ranges::copy(unparsed, get_data());
  capacity_ = capacity_bytes;
  begin_ = 0;
  end_ = unparsed.size();
}

}  // namespace hivegraph::server
