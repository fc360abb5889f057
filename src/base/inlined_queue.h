#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <memory>
#include <utility>

namespace hivegraph {

// A ring buffer that holds up to `InlineCapacity` elements in the object itself. Unlike std::deque,
// a short queue takes no cache miss of its own. Any change invalidates references to elements.
// It shrinks with its content, but not below `RetainedCapacity`.
template <typename T, uint32_t InlineCapacity, uint32_t RetainedCapacity = InlineCapacity>
class InlinedQueue {
  static_assert(std::has_single_bit(InlineCapacity) && RetainedCapacity >= InlineCapacity);

 public:
  bool empty() const { return size_ == 0; }
  size_t size() const { return size_; }

  const T& operator[](size_t index) const {
    return (heap_ ? heap_.get() : inlined_.data())[(head_ + index) & (capacity_ - 1)];
  }
  T& operator[](size_t index) { return const_cast<T&>(std::as_const(*this)[index]); }
  const T& front() const { return (*this)[0]; }
  T& front() { return (*this)[0]; }
  T& back() { return (*this)[size_ - 1]; }

  // Starts loading the element at `index`, which need not exist yet, into the processor's cache.
  void prefetch_element(size_t index) const { __builtin_prefetch(&(*this)[index]); }

  void push_back(T value) {
    if (size_ == capacity_) reallocate(2 * capacity_);
    (*this)[size_++] = std::move(value);
  }

  void pop_front() {
    front() = T{};
    ++head_;
    finish_removal();
  }

  void pop_back() {
    back() = T{};
    finish_removal();
  }

 private:
  void finish_removal() {
    if (--size_ <= capacity_ / 8 && capacity_ > RetainedCapacity) reallocate(capacity_ / 2);
  }

  void reallocate(uint32_t capacity) {
    auto heap = capacity > InlineCapacity ? std::make_unique<T[]>(capacity) : nullptr;
    T* elements = heap ? heap.get() : inlined_.data();
    for (size_t index = 0; index < size_; ++index) elements[index] = std::move((*this)[index]);
    heap_ = std::move(heap);
    capacity_ = capacity;
    head_ = 0;
  }

  uint32_t head_ = 0;
  uint32_t size_ = 0;
  uint32_t capacity_ = InlineCapacity;
  std::unique_ptr<T[]> heap_;
  std::array<T, InlineCapacity> inlined_{};
};

}  // namespace hivegraph
