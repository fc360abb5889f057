// The page table of a base: the fence, location, row count and checksum of each page.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "slices/page.h"

namespace hivegraph::slices {

// What the table records about one page.
struct PageEntry {
  // Greater than every key of the previous page, and not greater than any key of this one.
  std::string_view fence;
  uint32_t block_count;
  uint32_t row_count;
  uint32_t checksum;
  // Whether the page lies deep inside a long run of rows with one prefix, where few reads reach.
  bool is_tail;
};

class PageTableEncoder {
 public:
  void add_page(const PageEntry& entry);

  std::string_view get_bytes() const { return bytes_.view(); }
  // Without the prefixes that they share, as in memory.
  size_t get_fence_bytes() const { return fence_bytes_; }

 private:
  ByteBuffer bytes_;
  std::string last_fence_;
  size_t fence_bytes_ = 0;
};

// Immutable. Page 0 also covers all keys before its fence, and the last page all later ones.
class PageTable {
 public:
  // `bytes` is a verified result of PageTableEncoder. Without pages, the table has one page of no
  // rows and no blocks, so every key has a page.
  explicit PageTable(std::string_view bytes);

  uint32_t get_page_count() const { return pages_.size() - 1; }
  uint32_t get_row_count(uint32_t page) const { return pages_[page].row_count; }
  bool is_tail(uint32_t page) const { return pages_[page].is_tail; }
  // `page` can be the page count.
  uint64_t get_offset(uint32_t page) const { return pages_[page].first_block * block_size_bytes; }
  size_t get_size_bytes(uint32_t page) const { return get_offset(page + 1) - get_offset(page); }
  std::string_view get_fence(uint32_t page) const {
    return {fences_.data() + pages_[page].fence_offset,
            fences_.data() + pages_[page + 1].fence_offset};
  }
  PageEntry get_entry(uint32_t page) const;

  // Returns the page that covers `key`.
  uint32_t find_page(std::string_view key) const { return find_page(key, find_candidates(key)); }
  // The same search in stages, each of which can miss the processor's cache once.
  struct Candidates {
    uint32_t first_page;
    uint32_t last_page;
  };
  void prefetch_candidates(std::string_view key) const;
  Candidates find_candidates(std::string_view key) const;
  void prefetch_fences(Candidates candidates) const {
    __builtin_prefetch(fence_words_.data() + candidates.first_page);
    __builtin_prefetch(fence_words_.data() + candidates.last_page + 1);
  }
  uint32_t find_page(std::string_view key, Candidates candidates) const;
  // Returns the last page that covers a key less than `end_key`. `first_page` must cover one.
  uint32_t find_last_page(uint32_t first_page, std::string_view end_key) const;

  size_t get_memory_bytes() const;

 private:
  struct Page {
    uint32_t first_block;
    uint32_t fence_offset;
    uint32_t checksum;
    uint32_t row_count : 31;
    bool is_tail : 1;
  };

  void build_radix_table();
  bool has_shared_prefix(std::string_view key) const;
  // The 16 bytes after the shared prefix, padded with zeros, as a big-endian number. Eight would
  // not tell the pages of one long list apart.
  using Word = __uint128_t;
  Word load_word(std::string_view key) const;
  // Wraps around for a word below that of the first fence.
  uint64_t get_bucket(Word word) const {
    return (static_cast<uint64_t>(word >> 64) - min_high_half_) >> radix_shift_;
  }

  std::vector<Page> pages_;  // With one more for the ends of the last page.
  std::string fences_;

  // These describe the fences of pages 1 and later. Most searches read only the two vectors.
  std::string shared_prefix_;
  std::vector<Word> fence_words_;
  // The first page whose bucket is not less than the index.
  std::vector<uint32_t> radix_table_;
  uint64_t min_high_half_ = 0;  // Of the words.
  int radix_shift_ = 0;
};

}  // namespace hivegraph::slices
