#pragma once

#include <span>

#include "base/types.h"
#include "runtime/runtime.h"

namespace hivegraph::storage {

inline constexpr size_t huge_page_bytes = 2 * mebibyte;

// Zero-initialized address space, aligned to huge pages. A page is resident once it is written.
class MemoryRegion {
 public:
  // The first `huge_page_bytes` always have small pages, which keeps a barely used region small.
  MemoryRegion(size_t size_bytes, bool uses_huge_pages);
  MemoryRegion(const MemoryRegion&) = delete;
  ~MemoryRegion();

  char* data() const { return bytes_.data(); }
  size_t size() const { return bytes_.size(); }

 private:
  std::span<char> mapping_;
  std::span<char> bytes_;
};

// A region of which a reactor uses a prefix of varying size. In a virtual machine the first access
// to a huge page can take milliseconds, so another thread faults the pages in ahead of their use.
// Even that blocks a CPU, so while clients wait for the reactor the region grows by small pages.
class GrowingRegion : public MemoryRegion {
 public:
  // If `prefault_executor` is null, the region has small pages, which are faulted in on use.
  GrowingRegion(size_t size_bytes, Executor* prefault_executor);

  // The bytes after `used_bytes` become unspecified, and most of them are returned to the kernel.
  void set_used_size(size_t used_bytes);

 private:
  void prepare_pages(std::span<char> pages);

  Executor* prefault_executor_;
  uint64_t last_request_count_ = 0;
  std::chrono::steady_clock::time_point last_growth_time_;  // It affects only the page size.
  size_t resident_bytes_ = 0;
};

}  // namespace hivegraph::storage
