#include "storage/memory_region.h"

#include <sys/mman.h>

#include <boost/align/align_up.hpp>

#include <algorithm>
#include <utility>

#include "runtime/interactive_load.h"

namespace hivegraph::storage {
namespace {

using boost::alignment::align_up;

constexpr size_t max_prefault_bytes = 16 * mebibyte;
constexpr size_t small_page_step_bytes = 128 * kibibyte;
// A region grows by small pages if more than this many arrived since its last growth, or if they
// arrived more often than at the interval. Warming grows a region every few milliseconds.
constexpr uint64_t max_interactive_request_count = 1000;
constexpr Duration min_interactive_request_interval = 200us;

}  // namespace

MemoryRegion::MemoryRegion(size_t size_bytes, bool uses_huge_pages) {
  if (size_bytes == 0) return;
  void* address = mmap(nullptr, size_bytes + huge_page_bytes, PROT_READ | PROT_WRITE,
                       MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  HIVEGRAPH_CHECK(address != MAP_FAILED, "cannot reserve {} bytes of address space", size_bytes);
  mapping_ = {static_cast<char*>(address), size_bytes + huge_page_bytes};
  bytes_ = {static_cast<char*>(align_up(address, huge_page_bytes)), size_bytes};
  madvise(address, mapping_.size(), MADV_NOHUGEPAGE);
  if (uses_huge_pages && size_bytes > huge_page_bytes) {
    madvise(data() + huge_page_bytes, size_bytes - huge_page_bytes, MADV_HUGEPAGE);
  }
}

MemoryRegion::~MemoryRegion() {
  if (!mapping_.empty()) munmap(mapping_.data(), mapping_.size());
}

GrowingRegion::GrowingRegion(size_t size_bytes, Executor* prefault_executor)
    : MemoryRegion(size_bytes, /*uses_huge_pages=*/prefault_executor != nullptr),
      prefault_executor_(prefault_executor) {}

void GrowingRegion::prepare_pages(std::span<char> pages) {
  const uint64_t request_count =
      routed_interactive_request_count -
      std::exchange(last_request_count_, routed_interactive_request_count);
  const auto now = std::chrono::steady_clock::now();
  const Duration elapsed = now - std::exchange(last_growth_time_, now);
  const uint64_t max_request_count =
      std::min<uint64_t>(max_interactive_request_count, elapsed / min_interactive_request_interval);
  const bool uses_huge_pages =
      request_count <= max_request_count && pages.data() >= data() + huge_page_bytes;
  prefault_executor_->submit([pages, uses_huge_pages] {
    madvise(pages.data(), pages.size(), uses_huge_pages ? MADV_HUGEPAGE : MADV_NOHUGEPAGE);
    if (uses_huge_pages) madvise(pages.data(), pages.size(), MADV_POPULATE_WRITE);
  });
}

void GrowingRegion::set_used_size(size_t used_bytes) {
  HIVEGRAPH_CHECK(used_bytes <= size(), "used_bytes={} exceeds the region's {}", used_bytes,
                  size());
  const bool needs_prefault = prefault_executor_ != nullptr && used_bytes >= small_page_step_bytes;
  const size_t step_bytes = needs_prefault ? huge_page_bytes : small_page_step_bytes;
  const size_t margin_bytes = std::clamp(used_bytes / 128, step_bytes, max_prefault_bytes);
  const size_t target_bytes = std::min(size(), align_up(used_bytes + margin_bytes, step_bytes));
  if (target_bytes > resident_bytes_) {
    if (needs_prefault) prepare_pages({data() + resident_bytes_, data() + target_bytes});
    resident_bytes_ = target_bytes;
  } else if (target_bytes + margin_bytes < resident_bytes_) {
    // The second margin keeps a size that oscillates from faulting the same pages in repeatedly.
    madvise(data() + target_bytes, resident_bytes_ - target_bytes, MADV_DONTNEED);
    resident_bytes_ = target_bytes;
  }
}

}  // namespace hivegraph::storage
