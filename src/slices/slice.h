#pragma once

#include <memory>
#include <utility>
#include <vector>

#include "slices/base_file.h"
#include "slices/delta_index.h"
#include "slices/page_cache.h"

namespace hivegraph::slices {

class ShardRows;
struct Slice;

// What reading a slice needs. All of it is derived from the slice's image.
struct OpenSlice {
  OpenSlice(std::shared_ptr<const BaseFile> base_file, std::unique_ptr<CachedPages> cached_pages)
      : table(base_file->get_table()),
        index(table),
        pages(std::move(cached_pages)),
        base(std::move(base_file)) {
    pages->grow_to(table.get_page_count());
  }

  // Overlaps the processor's cache misses on the fences with those on the page's entries.
  PageTable::Candidates prefetch_entries(std::string_view key) const {
    const PageTable::Candidates candidates = table.find_candidates(key);
    table.prefetch_fences(candidates);
    for (const uint32_t page : {candidates.first_page, candidates.last_page}) {
      pages->prefetch_slot(page);
      index.prefetch_entry(page);
    }
    return candidates;
  }
  uint32_t find_page(std::string_view key) const {
    return table.find_page(key, prefetch_entries(key));
  }
  void add_delta(const Delta& delta) { index.add_delta(table.find_page(delta.key), delta); }
  // Resolves the page's row count, and caches it if `origin` is set. A page without remaining rows
  // is folded instead.
  void receive_page(uint32_t page, std::string_view bytes,
                    std::optional<CachedPages::Origin> origin);
  size_t get_memory_bytes() const {
    return table.get_memory_bytes() + index.get_memory_bytes() + pages->get_memory_bytes();
  }

  const PageTable& table;
  DeltaIndex index;
  const std::unique_ptr<CachedPages> pages;
  const std::shared_ptr<const BaseFile> base;
  Slice* slice = nullptr;           // Its only owner.
  PackedKeyBounds packed_bounds{};  // The packed keys in the range of `slice`.
};

// How far the prefetch of a leader's slice has come.
enum class PrefetchStage : uint8_t { Open, LoadPackedPages, LoadGeneralPages, CountRows, Done };

// The rows of one family in a key range, on a reactor. Its range and base never change: a split or
// a rewrite retires it, and the work that still refers to it is abandoned.
struct Slice {
  static constexpr size_t max_chunk_bytes = 256 * kibibyte;

  Slice(SliceImage slice_image, RowFamily row_family);

  KeyBounds get_bounds() const { return image.get_bounds(); }
  bool is_retired() const { return shard == nullptr; }
  void retire();
  // Starts to load the members that find_slice() and a read use into the processor's cache.
  void prefetch_read_state() const { prefetch_range(this, &image.range.end); }

  void append_delta(const Delta& delta);
  // Seals `open_chunk`, so that the result includes every delta.
  const SliceImage& capture_image();
  // Copies each later delta to `tail` too, for as long as that exists.
  void add_tail(const std::shared_ptr<ByteBuffer>& tail) { tails.push_back(tail); }

  void attach_open_slice(std::shared_ptr<OpenSlice> open_slice);
  // Returns the halves, which share the files and take over the open state. `key` must be inside
  // the range, and not its start. The caller retires this slice. `cache` may be null unless it is
  // open.
  std::pair<std::shared_ptr<Slice>, std::shared_ptr<Slice>> split_at(std::string_view key,
                                                                     PageCache* cache);
  size_t get_unsaved_bytes() const;

  std::shared_ptr<OpenSlice> open;  // Null unless the slice is being read.
  uint64_t last_read_number = 0;
  uint64_t pin_number = 0;  // See StoreCore::pin_number.
  SliceImage image;
  std::string open_chunk;  // The deltas that follow the image's chunks.
  std::vector<std::weak_ptr<ByteBuffer>> tails;
  const RowFamily family;
  ShardRows* shard = nullptr;

  bool is_opening = false;

  // Inputs of the background work.
  uint64_t skipped_work = 0;  // Of reads that passed deleted rows, in units of an empty page.
  MonotonicTime scrub_time = MonotonicTime::max();
  // Deletions do not trigger a rewrite before this, because earlier ones named absent rows.
  MonotonicTime deletion_rewrite_time = MonotonicTime::min();
  // Likewise for deltas that may have replaced large rows. The delay doubles each time they had
  // not.
  MonotonicTime large_row_rewrite_time = MonotonicTime::min();
  Duration large_row_rewrite_delay{};
  bool is_rewrite_requested = false;
  bool needs_resave = false;
  PrefetchStage prefetch_stage = PrefetchStage::Open;
};

using SliceList = std::vector<std::shared_ptr<Slice>>;

// Returns the index of the slice that holds `key`, or of the nearest one. `slices` is not empty.
inline size_t find_slice(const SliceList& slices, std::string_view key) {
  const auto next = std::partition_point(slices.begin() + 1, slices.end(), [&](const auto& slice) {
    return !is_key_less(key, slice->image.range.start);
  });
  return next - slices.begin() - 1;
}

}  // namespace hivegraph::slices
