#pragma once

#include <memory>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "slices/delta.h"
#include "slices/packed_reader.h"
#include "slices/page_table.h"

namespace hivegraph::slices {

// Returns the keys that belong in `page`.
inline KeyBounds get_page_bounds(const PageTable& table, uint32_t page) {
  KeyBounds bounds = KeyBounds::get_unbounded();
  if (page > 0) bounds.start = table.get_fence(page);
  if (page + 1 < table.get_page_count()) bounds.end = table.get_fence(page + 1);
  return bounds;
}

// The deltas of a slice, by page of its base, and the row count of each page. It is derived from
// the slice's delta chunks, so it can be discarded at any time.
//
// A page's deltas are one short DeltaList. Once that is oversized, the page's key range is divided
// into leaves with a list each, so an insertion is cheap whatever the skew and never needs the
// page. Folding merges a page with its deltas into images: pages in memory that replace it for
// reads.
//
// Each `base_page` parameter is the stored page. It may be null unless needs_base_page() is true.
class DeltaIndex {
 public:
  struct ScanResult {
    bool is_complete = true;  // False if the sink ended the scan.
    size_t merged_delta_count = 0;
  };
  struct PageCount {
    uint32_t row_count = 0;
    size_t merged_delta_count = 0;  // Zero for a page without leaves, which has few deltas.
  };
  struct CountSum {
    uint64_t row_count = 0;
    bool is_exact = true;
  };

  explicit DeltaIndex(const PageTable& table);

  static constexpr size_t max_group_size = 16;

  void add_delta(uint32_t page, const Delta& delta);
  // Overlaps the processor's cache misses of up to `max_group_size` deltas.
  void add_deltas(const PageTable& table, std::span<const Delta> deltas);
  // Moves the pages after `boundary_page` to `target`, which must be new, and copies that page.
  void split_into(uint32_t boundary_page, DeltaIndex& target);

  void prefetch_entry(uint32_t page) const { __builtin_prefetch(&pages_[page]); }
  void prefetch_row_count(uint32_t page) const { __builtin_prefetch(&row_counts_[page]); }
  void prefetch_first_delta(uint32_t page) const {
    if (has_leaves(page)) return __builtin_prefetch(pages_[page].division.get());
    pages_[page].deltas.prefetch_first_delta();
  }
  void prefetch_deltas(uint32_t page) const {
    pages_[page].deltas.prefetch_deltas();
    if (has_leaves(page)) prefetch_object(*pages_[page].division);
  }
  void prefetch_remaining_deltas(uint32_t page) const {
    pages_[page].deltas.prefetch_remaining_deltas();
    if (has_leaves(page)) pages_[page].division->prefetch_first_leaves();
  }
  // The next two steps for a page with leaves. The first returns the leaf of `key`, or a nearby
  // one. The second accepts a leaf that no longer exists.
  uint32_t prefetch_leaf(uint32_t page, std::string_view key) const {
    return has_leaves(page) ? pages_[page].division->prefetch_leaf(key) : 0;
  }
  void prefetch_leaf_rows(uint32_t page, uint32_t leaf, bool is_read) const {
    if (has_leaves(page)) pages_[page].division->prefetch_leaf_rows(leaf, is_read);
  }
  // If false, no delta of the page has a key that starts with `prefix`.
  bool may_have_deltas(uint32_t page, PackedPrefix prefix) const {
    return has_leaves(page) || pages_[page].deltas.may_have_prefix(prefix);
  }
  bool has_deltas(uint32_t page) const { return !pages_[page].deltas.empty() || has_leaves(page); }
  bool has_leaves(uint32_t page) const { return pages_[page].division != nullptr; }
  bool is_folded(uint32_t page) const {
    return has_leaves(page) && pages_[page].division->is_folded;
  }
  bool needs_base_page(uint32_t page) const { return has_base_rows_ && !is_folded(page); }

  std::optional<Delta> find_delta(uint32_t page, std::string_view key) const;
  // Returns the page that holds `key` unless find_delta() finds it.
  PageView get_source_page(uint32_t page, const char* base_page, std::string_view key) const;

  ScanResult scan_page(uint32_t page, const char* base_page, const KeyBounds& bounds,
                       KeyOrder order, RowSink& sink) const;
  // See PackedReader::merge_rows(), whose result it returns.
  bool read_packed_rows(uint32_t page, const char* base_page, PackedKeyBounds bounds,
                        PackedReader& reader) const;
  // For a scan in bounded steps. A page without leaves counts as one.
  size_t get_leaf_count(uint32_t page) const;
  ScanResult scan_leaf(uint32_t page, size_t leaf, const char* base_page, const KeyBounds& bounds,
                       KeyOrder order, RowSink& sink) const;

  PageCount count_rows(uint32_t page, const char* base_page, const KeyBounds& bounds) const;
  // A new delta turns the count of its page into an estimate, until this call.
  PageCount resolve_row_count(uint32_t page, const char* base_page);
  bool is_row_count_exact(uint32_t page) const { return (row_counts_[page] & estimate_flag) == 0; }
  uint32_t get_row_count(uint32_t page) const { return row_counts_[page] & ~estimate_flag; }
  bool is_known_empty(uint32_t page) const { return row_counts_[page] == 0; }
  CountSum sum_row_counts(uint32_t first_page, uint32_t end_page) const;

  void fold_page(uint32_t page, const char* base_page);
  // Frees the deltas of a page that will not be read again.
  void discard_deltas(uint32_t page) {
    delta_memory_bytes_ -= std::exchange(pages_[page], {}).get_memory_bytes();
  }

  size_t get_memory_bytes() const;
  // The part that a rewrite would release.
  size_t get_delta_memory_bytes() const { return delta_memory_bytes_; }

 private:
  static constexpr uint32_t estimate_flag = uint32_t{1} << 31;

  // Covers the keys from `start_key` to that of the next leaf. The first leaf covers all earlier
  // keys too. The halves of a divided leaf share its image, so an image can have rows outside its
  // leaf, but only while the leaf has deltas.
  struct Leaf {
    size_t get_memory_bytes() const;

    std::string start_key;
    std::shared_ptr<const char[]> image;  // Null if the page is not folded, or has no rows.
    size_t image_size_bytes = 0;
    DeltaList deltas;
  };
  struct Division {
    void insert_leaf(size_t index, std::unique_ptr<Leaf> leaf);
    void append_leaf(std::unique_ptr<Leaf> leaf) { insert_leaf(leaves.size(), std::move(leaf)); }
    void prefetch_first_leaves() const {
      __builtin_prefetch(leaves.data());
      __builtin_prefetch(packed_start_keys.data() + 1);
    }
    uint32_t prefetch_leaf(std::string_view key) const;
    void prefetch_leaf_rows(uint32_t leaf, bool is_read) const;
    size_t find_leaf(std::string_view key) const;
    size_t find_leaf(const PackedKey& key) const;
    KeyBounds get_leaf_bounds(size_t leaf) const;
    PageView get_source_page(size_t leaf, const char* base_page) const;

    bool is_folded = false;
    std::vector<std::unique_ptr<Leaf>> leaves;  // Never empty.
    // The start key of each leaf, rounded up. A search among them reads no leaf.
    std::vector<PackedKey> packed_start_keys;
  };
  struct PageDeltas {
    size_t get_memory_bytes() const;
    Division& create_division();

    DeltaList deltas;  // Empty if there is a division.
    std::unique_ptr<Division> division;
  };

  std::vector<PageDeltas> pages_;
  std::vector<uint32_t> row_counts_;
  bool has_base_rows_;
  size_t delta_memory_bytes_ = 0;
};

}  // namespace hivegraph::slices
