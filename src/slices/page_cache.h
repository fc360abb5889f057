#pragma once

#include <array>
#include <memory>
#include <string_view>
#include <vector>

#include "slices/page.h"
#include "storage/memory_region.h"

namespace hivegraph::slices {

class PageCache;

// What the eviction policy knows about a cached page.
struct PageUsage {
  static constexpr uint64_t max_hit_count = 7;
  static constexpr int time_bit_count = 30;
  static constexpr int entry_index_bit_count = 26;  // Limits one cache to 256 GiB.
  // The kinds are tail pages, then packed pages by their number of groups, then general pages.
  static constexpr uint8_t tail_kind = 0;
  static constexpr uint8_t first_general_kind = 13;
  static constexpr uint32_t groups_per_kind = 6;

  size_t estimate_directory_bytes() const {
    constexpr size_t typical_entry_bytes = 11;
    constexpr uint64_t general_page_factor = 7;
    return sizeof(PackedPageHeader) + ((kind < first_general_kind ? kind : general_page_factor) *
                                       groups_per_kind * typical_entry_bytes);
  }

  uint64_t access_time : time_bit_count;
  uint64_t hit_count : 3;
  uint64_t kind : 4;
  // The next access repeats the read that missed, so it is no hit.
  uint64_t awaits_retry : 1;
  uint64_t entry_index : entry_index_bit_count;
};

// The cached pages of one base, by page index. Destroying it evicts them.
class CachedPages {
 public:
  CachedPages(PageCache& cache, size_t page_count) : cache_(cache), slots_(page_count) {}
  CachedPages(const CachedPages&) = delete;
  ~CachedPages();

  // Returns null for a miss. The page stays valid until the cache next gains a page or shrinks.
  const char* find_page(uint32_t page);
  // Like find_page(), but does not count as an access.
  const char* peek_page(uint32_t page) const { return slots_[page].data; }
  // Counts an access, unless the page is not cached.
  void record_access(uint32_t page);
  void prefetch_slot(uint32_t page) const { __builtin_prefetch(&slots_[page]); }
  // These start to load the header of a cached page into the processor's cache, and the second one
  // its group directory too.
  void prefetch_header(uint32_t page) const {
    if (const char* data = peek_page(page)) __builtin_prefetch(data);
  }
  void prefetch_directory(uint32_t page) const {
    const Slot& slot = slots_[page];
    if (slot.data != nullptr) prefetch_bytes(slot.data, slot.usage.estimate_directory_bytes());
  }
  PageUsage get_usage(uint32_t page) const { return slots_[page].usage; }

  enum class Origin : uint8_t { Miss, Prefetch };
  // Copies `bytes`, evicting other pages if necessary. Does nothing if the page is cached.
  void insert_page(uint32_t page, std::string_view bytes, bool is_tail, Origin origin);
  // Gives a cached page the history of the page that it replaces.
  void inherit_usage(uint32_t page, PageUsage usage);
  void erase_page(uint32_t page);

  void grow_to(size_t page_count) { slots_.resize(std::max(page_count, slots_.size())); }
  // Moves the pages after `boundary_page` to `target`, which must be empty.
  void split_into(uint32_t boundary_page, CachedPages& target);

  size_t get_memory_bytes() const { return slots_.capacity() * sizeof(Slot); }

 private:
  friend class PageCache;

  struct Slot {
    char* data = nullptr;
    PageUsage usage{};
  };
  static_assert(sizeof(Slot) == 16);

  PageCache& cache_;
  std::vector<Slot> slots_;
};

// The memory of one reactor's cached pages. Pages of one block occupy frames of one region, and
// larger ones the heap. It must outlive its CachedPages. Not thread-safe.
//
// Eviction samples pages and takes the one with the lowest hit density: the expected hits for each
// byte and unit of time. That is measured for each class of pages, which is a combination of kind,
// hit count and age, as the class's hits divided by its share of the samples.
class PageCache {
 public:
  // With a `prefault_executor`, the region has huge pages.
  PageCache(size_t max_capacity_bytes, Executor* prefault_executor);

  // Evicts at once. The cache exceeds its capacity only to hold a single larger page.
  void set_capacity(size_t capacity_bytes);
  size_t get_capacity_bytes() const { return capacity_bytes_; }
  size_t get_used_bytes() const {
    return get_resident_bytes() - free_frame_count_ * frame_cost_bytes;
  }
  size_t get_resident_bytes() const {
    return frames_.size() * frame_cost_bytes + large_page_bytes_;
  }
  bool has_room_for(size_t size_bytes) const {
    return get_used_bytes() + size_bytes <= capacity_bytes_;
  }
  // Evicts tail pages, unless they are few, recent or read all the time, until has_room_for() is
  // true. Returns whether it is.
  bool evict_tail_pages(size_t size_bytes);
  // The usage of a page that is read all the time.
  PageUsage create_frequent_usage() const { return {time_, PageUsage::max_hit_count}; }
  // The sum of the sizes of all hits.
  uint64_t get_accessed_bytes() const { return accessed_bytes_; }
  uint64_t get_hit_count() const { return access_count_; }
  uint64_t get_eviction_count() const { return eviction_count_; }

 private:
  friend class CachedPages;
  using Slot = CachedPages::Slot;

  struct Entry {
    Slot& get_slot() const { return owner->slots_[page]; }

    CachedPages* owner;  // Null in a free frame.
    uint32_t page;
    uint32_t size_bytes;
  };
  struct ClassStatistics {
    float hit_count = 0;
    float sample_count = 0;
  };

  static constexpr size_t frame_cost_bytes = block_size_bytes + sizeof(Entry);
  static constexpr size_t age_class_count = 20;
  static constexpr uint32_t accesses_per_tick = 16;

  uint32_t get_age(const PageUsage& usage) const {
    return (time_ - usage.access_time) & ((uint32_t{1} << PageUsage::time_bit_count) - 1);
  }
  ClassStatistics& get_statistics(const PageUsage& usage) {
    const size_t age_class =
        std::min<size_t>(std::bit_width(get_age(usage) / 4), age_class_count - 1);
    return classes_[(usage.kind * (PageUsage::max_hit_count + 1) + usage.hit_count) *
                        age_class_count +
                    age_class];
  }
  void record_access(PageUsage& usage) {
    if (usage.awaits_retry == 0) {
      get_statistics(usage).hit_count += 1;
      usage.hit_count += usage.hit_count < PageUsage::max_hit_count ? 1 : 0;
    }
    usage.awaits_retry = 0;
    usage.access_time = time_;
    if (++access_count_ % accesses_per_tick == 0) advance_time();
  }
  void advance_time();

  bool is_in_frame(const Slot& slot) const {
    return reinterpret_cast<uintptr_t>(slot.data) - reinterpret_cast<uintptr_t>(region_.data()) <
           region_.size();
  }
  char* get_frame_data(size_t frame) const { return region_.data() + frame * block_size_bytes; }
  Entry& get_entry(const Slot& slot);
  void allocate_page(const Entry& entry);
  void free_page(Slot& slot);
  uint32_t take_free_frame();
  // Returns false if the cache is empty.
  bool release_memory();
  void evict_page();

  storage::GrowingRegion region_;
  size_t capacity_bytes_;
  std::vector<Entry> frames_;
  std::vector<uint32_t>
      free_frames_;  // Can also hold indexes beyond `frames_`, which are obsolete.
  size_t free_frame_count_ = 0;
  size_t tail_search_frame_ = 0;
  std::vector<Entry> large_pages_;
  size_t large_page_bytes_ = 0;

  uint32_t time_ = 0;  // Advances with accesses and insertions.
  uint64_t access_count_ = 0;
  uint64_t accessed_bytes_ = 0;
  // A page that was accessed since the previous epoch began is evicted only as a last resort,
  // because an operation that is waiting for other pages may need it again.
  uint32_t epoch_start_time_ = 0;
  uint32_t previous_epoch_start_time_ = 0;
  size_t epoch_inserted_bytes_ = 0;
  uint64_t eviction_count_ = 0;
  std::array<ClassStatistics, 16 * (PageUsage::max_hit_count + 1) * age_class_count> classes_;
};

inline void CachedPages::record_access(uint32_t page) {
  Slot& slot = slots_[page];
  if (slot.data == nullptr) return;
  cache_.record_access(slot.usage);
  cache_.accessed_bytes_ +=
      cache_.is_in_frame(slot) ? block_size_bytes : cache_.get_entry(slot).size_bytes;
}

inline const char* CachedPages::find_page(uint32_t page) {
  prefetch_directory(page);
  record_access(page);
  return peek_page(page);
}

}  // namespace hivegraph::slices
