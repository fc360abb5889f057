#pragma once

#include <atomic>
#include <cstddef>
#include <new>
#include <string_view>
#include <utility>

#include "base/bytes.h"

namespace hivegraph::raft {

// The immutable bytes of an entry. Copies may be used and destroyed on different threads.
//
// Copies of a large payload share its memory. A small one is duplicated instead, because an atomic
// reference count would stall the processor on each copy and miss its cache on each destruction.
class Payload {
 public:
  static constexpr size_t min_shared_size_bytes = 1024;

  Payload() = default;
  // Holds the concatenation of `head` and `tail`.
  explicit Payload(std::string_view head, std::string_view tail = {})
      : size_(head.size() + tail.size()), memory_(allocate_memory()) {
    store_bytes(store_bytes(memory_ + get_header_size(), head), tail);
  }
  Payload(const Payload& other)
      : size_(other.size_), memory_(is_shared() ? other.memory_ : allocate_memory()) {
    if (is_shared()) {
      ++get_reference_count();
    } else {
      store_bytes(memory_, other);
    }
  }
  Payload(Payload&& other) noexcept
      : size_(std::exchange(other.size_, 0)), memory_(std::exchange(other.memory_, nullptr)) {}
  Payload& operator=(Payload other) noexcept {
    std::swap(size_, other.size_);
    std::swap(memory_, other.memory_);
    return *this;
  }
  ~Payload() {
    if (memory_ != nullptr && (!is_shared() || --get_reference_count() == 0)) {
      ::operator delete(memory_, get_header_size() + size_);
    }
  }

  const char* data() const { return memory_ + get_header_size(); }
  size_t size() const { return size_; }
  operator std::string_view() const { return {data(), size_}; }  // NOLINT(*-explicit-*)
  bool operator==(const Payload& other) const {
    return std::string_view(*this) == std::string_view(other);
  }

 private:
  using ReferenceCount = std::atomic<size_t>;

  bool is_shared() const { return size_ >= min_shared_size_bytes; }
  size_t get_header_size() const { return is_shared() ? sizeof(ReferenceCount) : 0; }
  ReferenceCount& get_reference_count() const {
    return *std::launder(reinterpret_cast<ReferenceCount*>(memory_));
  }
  char* allocate_memory() const {
    void* memory = ::operator new(get_header_size() + size_);
    if (is_shared()) new (memory) ReferenceCount(1);
    return static_cast<char*>(memory);
  }

  size_t size_ = 0;
  char* memory_ = nullptr;
};

// For base/codec.h, a payload is a string.
inline void append_encoded(ByteBuffer& output, const Payload& payload) {
  output.append_string(payload);
}
inline void read_encoded(ByteReader& input, Payload& payload) {
  payload = Payload(input.read_string());
}

}  // namespace hivegraph::raft
