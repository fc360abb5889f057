#pragma once

#include <cstring>
#include <memory>
#include <span>
#include <string_view>
#include <utility>

namespace hivegraph::server {

// The bytes that a connection has received and not yet parsed.
class InputBuffer {
 public:
  static constexpr size_t min_capacity_bytes = 512;

  // The capacity beyond the minimum is added to `memory_bytes`.
  explicit InputBuffer(size_t& memory_bytes) : memory_bytes_(memory_bytes) {}
  ~InputBuffer() { memory_bytes_ -= capacity_ - min_capacity_bytes; }

  size_t capacity() const { return capacity_; }
  bool is_full() const { return end_ == capacity_; }
  std::string_view get_unparsed() const { return {data_.get() + begin_, end_ - begin_}; }
  void consume_bytes(size_t size_bytes) { begin_ += size_bytes; }
  void commit_read(size_t size_bytes) { end_ += size_bytes; }

  // Returns the free space after a change to `capacity_bytes`, which must exceed the unparsed size.
  std::span<char> prepare_read(size_t capacity_bytes) {
    const std::string_view unparsed = get_unparsed();
    std::unique_ptr<char[]> previous_data;
    if (capacity_bytes != capacity_) {
      previous_data = std::exchange(data_, std::make_unique_for_overwrite<char[]>(capacity_bytes));
      memory_bytes_ += capacity_bytes - std::exchange(capacity_, capacity_bytes);
    }
    if (unparsed.data() != data_.get()) std::memmove(data_.get(), unparsed.data(), unparsed.size());
    begin_ = 0;
    end_ = unparsed.size();
    return {data_.get() + end_, capacity_ - end_};
  }

 private:
  size_t& memory_bytes_;
  std::unique_ptr<char[]> data_ = std::make_unique_for_overwrite<char[]>(min_capacity_bytes);
  size_t capacity_ = min_capacity_bytes;
  size_t begin_ = 0;
  size_t end_ = 0;
};

}  // namespace hivegraph::server
