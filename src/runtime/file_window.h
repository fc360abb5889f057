#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string_view>

namespace hivegraph {

// A copy of the pages that hold a range of a file, aligned for direct I/O.
class FileWindow {
 public:
  // Discards the content. Returns the memory to fill from get_offset() on, before set_size().
  std::span<char> prepare_read(uint64_t offset, size_t size_bytes);
  void set_size(size_t size_bytes) { size_bytes_ = size_bytes; }

  uint64_t get_offset() const { return offset_; }
  size_t get_size() const { return size_bytes_; }
  size_t get_capacity() const { return capacity_bytes_; }
  // Returns an empty view unless the window holds the whole range.
  std::string_view find_range(uint64_t offset, size_t size_bytes) const {
    if (offset < offset_ || offset + size_bytes > offset_ + size_bytes_) return {};
    return {bytes_.get() + (offset - offset_), size_bytes};
  }

 private:
  struct Deleter {
    void operator()(char* bytes) const;
  };

  std::unique_ptr<char, Deleter> bytes_;
  size_t capacity_bytes_ = 0;
  uint64_t offset_ = 0;
  size_t size_bytes_ = 0;
};

}  // namespace hivegraph
