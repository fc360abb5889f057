// Reads slice images in bounded steps of a reactor, without the cache.
#pragma once

#include <optional>

#include "slices/overlapped_job.h"
#include "slices/sorted_runs.h"
#include "slices/store_core.h"

namespace hivegraph::slices {

// Receives up to DeltaIndex::max_group_size deltas at a time.
using DeltaVisitor = absl::FunctionRef<void(std::span<const Delta>)>;

// Visits the deltas of `image` that are in its range, oldest first.
Task<absl::Status> visit_deltas(StoreCore& core, const SliceImage& image,
                                std::optional<WorkClass> work_class, DeltaVisitor visit);

// Visits the deltas in `tail`, which can grow meanwhile. It is empty on return, and the reactor has
// run nothing since the last visit, so the caller can publish a structure that includes every
// delta.
Task<> drain_tail(StoreCore& core, ByteBuffer& tail, DeltaVisitor visit);

// Passes the rows of adjacent slices that are in a range to a sink, in ascending order.
class SliceScanner {
 public:
  // `on_page` precedes the rows of each page. A scan of WorkClass::Rewrite reads one batch ahead.
  SliceScanner(StoreCore& core, std::vector<SliceImage> slices, KeyRange range,
               WorkClass work_class, Callback<size_t, uint32_t> on_page = nullptr);

  bool is_done() const { return slice_index_ == slices_.size(); }
  // The slice that the next step reads, or that the last one failed to read.
  size_t get_slice_index() const { return slice_index_; }
  // An estimate, of pages and deltas.
  uint64_t get_scanned_bytes() const { return scanned_bytes_; }
  // Passes up to about 128 KiB of stored rows. The scan is done if `sink` ends it.
  Task<absl::Status> scan_step(RowSink& sink);

 private:
  Task<absl::Status> open_slice();
  void start_read(uint32_t first_page);
  void prefetch_next_pages() const;
  void scan_loaded_pages(RowSink& sink);
  // Both pass a part of the current page, advance, and return its delta count, or nullopt if `sink`
  // has ended the scan.
  std::optional<size_t> merge_index_leaf(const char* page, RowSink& sink);
  std::optional<size_t> merge_runs(const char* page, size_t max_delta_count, RowSink& sink);
  KeyBounds get_bounds() const;

  StoreCore& core_;
  const std::vector<SliceImage> slices_;
  const KeyRange range_;
  const WorkClass work_class_;
  Callback<size_t, uint32_t> on_page_;

  size_t slice_index_ = 0;
  std::shared_ptr<const BaseFile> base_;  // Null until the slice is open.
  // The deltas of the open slice are in one of these.
  std::optional<DeltaIndex> index_;
  std::optional<SortedRuns> runs_;
  uint32_t page_ = 0;
  size_t leaf_ = 0;  // Or the number of the page's parts that were merged with `runs_`.
  uint32_t end_page_ = 0;
  FileWindow window_;
  uint32_t window_end_page_ = 0;
  uint64_t scanned_bytes_ = 0;
  // Reads the pages from `window_end_page_` to `next_end_page_`.
  OverlappedJob read_job_{core_.directory.get_background_executor(), core_.reactor};
  std::shared_ptr<FileWindow> next_window_ = std::make_shared<FileWindow>();
  uint32_t next_end_page_ = 0;
};

}  // namespace hivegraph::slices
