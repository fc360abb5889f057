#pragma once

#include "base/types.h"
#include "runtime/runtime.h"

namespace hivegraph::slices {

struct SliceStoreOptions {
  // For cached pages, deltas, page tables and buffers together, on one reactor.
  size_t memory_bytes = 512 * mebibyte;
  size_t max_slice_bytes = 16 * mebibyte;
  // Rewrites keep all deltas below this share of all bases, or else below the minimum. Each slice
  // is then rewritten at about twice the ratio. A higher ratio writes less and needs more memory.
  double delta_ratio = 1.0 / 16;
  size_t min_delta_budget_bytes = 4 * mebibyte;
  // A slice with this many more chunks than its deltas need is saved again in fewer chunks.
  size_t max_extra_chunk_count = 64;
  // Memory bounds the open slices too. Tests lower this, so that slices are closed often.
  size_t max_open_slice_count = SIZE_MAX;
  // Every stored byte is verified about this often, unless a rewrite has read it.
  Duration scrub_interval = 24h;
  // Whether a leader fills free cache memory without waiting for reads.
  bool prefetches_pages = true;
  // If set, the cache has huge pages, which this executor faults in. Up to 6 MiB of them are then
  // resident beyond `memory_bytes`, so a small store should have none.
  Executor* prefault_executor = nullptr;
};

// Counters since the store was constructed.
struct StoreMetrics {
  uint64_t miss_count = 0;  // Reads that had to wait for pages.
  uint64_t loaded_page_count = 0;
  uint64_t prefetched_page_count = 0;
  uint64_t opened_slice_count = 0;
  uint64_t closed_slice_count = 0;  // For lack of memory.
  uint64_t folded_page_count = 0;
  uint64_t rewrite_count = 0;
  uint64_t resave_count = 0;
  uint64_t scrub_count = 0;
  uint64_t scrubbed_bytes = 0;
  uint64_t scrub_pass_count = 0;  // In each, every slice has been scrubbed or written.
  uint64_t checkpoint_count = 0;
  uint64_t written_base_bytes = 0;
  uint64_t written_delta_bytes = 0;
  uint64_t written_manifest_bytes = 0;
};

// Sums over all slices. Between updates, only applied deltas are added.
struct StoreUsage {
  // Delta lists grow through the allocator's sizes, which leaves its slabs partly empty.
  size_t get_open_cost_bytes() const { return open_bytes + indexed_delta_bytes / 2; }

  uint64_t base_bytes = 0;
  uint64_t delta_bytes = 0;
  uint64_t bulk_delta_bytes = 0;     // A part of `delta_bytes`. See SliceImage::has_bulk_deltas.
  uint64_t weighted_base_bytes = 0;  // See StoreLimits::get_weighted_base_bytes().
  uint64_t max_slice_delta_bytes = 0;
  double max_slice_delta_ratio = 0;  // To the limit of that slice.
  uint64_t max_slice_fence_bytes = 0;
  // These are memory.
  size_t unsaved_bytes = 0;
  size_t descriptor_bytes = 0;     // Slice images and shard states.
  size_t open_bytes = 0;           // Page tables and delta indexes.
  size_t indexed_delta_bytes = 0;  // A part of `open_bytes`.
  size_t open_slice_count = 0;
};

}  // namespace hivegraph::slices
