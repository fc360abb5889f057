#include "slices/slice_scanner.h"

#include <cmath>

namespace hivegraph::slices {
namespace {

// The bytes of pages that a step copies without a backlog.
constexpr size_t min_step_bytes = 16 * kibibyte;
constexpr size_t max_step_bytes = 128 * kibibyte;
constexpr Duration copy_duration_per_kib = 3us;
// Indexing or merging a delta takes about as long as copying this many bytes.
constexpr size_t delta_cost_bytes = 96;
constexpr size_t run_delta_cost_bytes = 32;  // In SortedRuns.
// A tail that grows faster than steps can drain it is finished in one long step.
constexpr size_t max_tail_round_count = 8;

// A reactor runs one step in each iteration, so long iterations need longer steps to keep up.
// Requests wait for the work that has no class.
size_t get_step_bytes(const StoreCore& core, std::optional<WorkClass> work_class) {
  const double backlog = core.get_backlog();
  const size_t max_bytes = max_step_bytes * static_cast<size_t>(1 + 4 * backlog);
  if (!work_class) return max_bytes;
  const Duration duration =
      core.reactor.get_scheduler().get_step_duration(*work_class, core.reactor.get_time());
  const auto min_bytes =
      static_cast<size_t>(std::lerp(min_step_bytes, max_bytes, backlog * backlog));
  return std::clamp<size_t>(duration / copy_duration_per_kib * kibibyte, min_bytes, max_bytes);
}

// Consumes one step's deltas from the start of `bytes`, and visits those in `bounds`.
void visit_first_deltas(size_t step_bytes, std::string_view& bytes, const KeyBounds& bounds,
                        DeltaVisitor visit) {
  const char* position = bytes.data();
  const char* const end = position + std::min(bytes.size(), step_bytes);
  std::array<Delta, DeltaIndex::max_group_size> group;
  size_t group_size = 0;
  for (size_t count = step_bytes / delta_cost_bytes; count > 0 && position < end; --count) {
    group[group_size] = read_delta(position);
    group_size += bounds.contains(group[group_size].key) ? 1 : 0;
    if (group_size == group.size()) visit({group.data(), std::exchange(group_size, 0)});
  }
  visit({group.data(), group_size});
  bytes.remove_prefix(position - bytes.data());
}

// Consumes chunks from the start of `chunks`, and returns their deltas. Blocks.
absl::StatusOr<std::string> read_first_chunks(SliceDirectory& directory,
                                              std::span<const DeltaChunk>& chunks,
                                              size_t batch_bytes) {
  std::string deltas;
  for (; !chunks.empty() && !chunks[0].unsaved_bytes && deltas.size() < batch_bytes;
       chunks = chunks.subspan(1)) {
    ASSIGN_OR_RETURN(std::string bytes, directory.read_extent(chunks[0].extent));
    if (deltas.empty()) {
      deltas = std::move(bytes);
    } else {
      deltas += bytes;
    }
  }
  return deltas;
}

}  // namespace

Task<absl::Status> visit_deltas(StoreCore& core, const SliceImage& image,
                                std::optional<WorkClass> work_class, DeltaVisitor visit) {
  Executor& executor =
      work_class ? core.directory.get_background_executor() : core.directory.get_read_executor();
  const KeyBounds bounds = image.get_bounds();
  const size_t batch_bytes = core.get_batch_bytes(work_class);
  for (std::span chunks = image.chunks; !chunks.empty();) {
    std::string saved_bytes;
    std::string_view bytes;
    if (chunks[0].unsaved_bytes) {
      bytes = *chunks[0].unsaved_bytes;
      chunks = chunks.subspan(1);
    } else {
      CO_ASSIGN_OR_RETURN(saved_bytes, co_await run_job(executor, core.reactor, [&] {
                            return read_first_chunks(core.directory, chunks, batch_bytes);
                          }));
      bytes = saved_bytes;
    }
    while (!bytes.empty()) {
      co_await core.run_step(work_class, [&] {
        visit_first_deltas(get_step_bytes(core, work_class), bytes, bounds, visit);
      });
    }
  }
  co_return absl::OkStatus();
}

Task<> drain_tail(StoreCore& core, ByteBuffer& tail, DeltaVisitor visit) {
  const size_t step_bytes = get_step_bytes(core, /*work_class=*/std::nullopt);
  for (size_t round = 1; !tail.empty(); ++round) {
    const ByteBuffer deltas = std::move(tail);
    tail = {};
    std::string_view bytes = deltas.view();
    visit_first_deltas(step_bytes, bytes, KeyBounds::get_unbounded(), visit);
    while (!bytes.empty()) {
      if (round < max_tail_round_count) co_await switch_to(core.reactor);
      visit_first_deltas(step_bytes, bytes, KeyBounds::get_unbounded(), visit);
    }
  }
}

SliceScanner::SliceScanner(StoreCore& core, std::vector<SliceImage> slices, KeyRange range,
                           WorkClass work_class, Callback<size_t, uint32_t> on_page)
    : core_(core),
      slices_(std::move(slices)),
      range_(std::move(range)),
      work_class_(work_class),
      on_page_(std::move(on_page)) {}

KeyBounds SliceScanner::get_bounds() const {
  return slices_[slice_index_].get_bounds().intersect_with({range_.start, range_.end});
}

Task<absl::Status> SliceScanner::scan_step(RowSink& sink) {
  while (!is_done() && get_bounds().is_empty()) ++slice_index_;
  if (is_done()) co_return absl::OkStatus();
  if (!base_) CO_RETURN_IF_ERROR(co_await open_slice());
  if (page_ == window_end_page_) {
    if (!read_job_.is_started()) {
      std::swap(window_, *next_window_);  // One buffer suffices.
      start_read(page_);
    }
    CO_RETURN_IF_ERROR(co_await read_job_.wait_for_job());
    std::swap(window_, *next_window_);
    window_end_page_ = next_end_page_;
    // The store's memory does not count a second page that exceeds a batch.
    if (work_class_ == WorkClass::Rewrite && window_end_page_ < end_page_ &&
        base_->get_table().get_size_bytes(window_end_page_) <= core_.limits.batch_bytes) {
      start_read(window_end_page_);
    }
  }
  co_await core_.run_step(work_class_, [&] { scan_loaded_pages(sink); });
  co_return absl::OkStatus();
}

void SliceScanner::start_read(uint32_t first_page) {
  next_end_page_ = base_->find_batch_end(first_page, end_page_, core_.get_batch_bytes(work_class_));
  read_job_.start_job([base = base_, first_page, end_page = next_end_page_, window = next_window_] {
    return base->read_pages(first_page, end_page, *window);
  });
}

Task<absl::Status> SliceScanner::open_slice() {
  const SliceImage& image = slices_[slice_index_];
  CO_ASSIGN_OR_RETURN(
      auto base, co_await run_job(core_.directory.get_background_executor(), core_.reactor, [&] {
        return BaseFile::open(core_.directory, image.page_table);
      }));
  const PageTable& table = base->get_table();
  const KeyBounds bounds = get_bounds();
  // Runs must hold no delta before the scanned pages.
  if (image.has_bulk_deltas && bounds.start == image.range.start) {
    runs_.emplace();
  } else {
    index_.emplace(table);
  }
  CO_RETURN_IF_ERROR(
      co_await visit_deltas(core_, image, work_class_, [&](std::span<const Delta> deltas) {
        runs_ ? runs_->add_deltas(deltas) : index_->add_deltas(table, deltas);
      }));
  page_ = window_end_page_ = table.find_page(bounds.start);
  end_page_ = table.find_last_page(page_, bounds.end) + 1;
  base_ = std::move(base);
  co_return absl::OkStatus();
}

// The device has written the pages to memory, and a merge searches them before it copies them.
void SliceScanner::prefetch_next_pages() const {
  if (page_ + 2 < end_page_) index_->prefetch_deltas(page_ + 2);
  if (page_ + 1 == window_end_page_) return;
  index_->prefetch_remaining_deltas(page_ + 1);
  prefetch_bytes(base_->find_page(window_, page_ + 1).data(), block_size_bytes);
}

std::optional<size_t> SliceScanner::merge_index_leaf(const char* page, RowSink& sink) {
  if (leaf_ == 0) prefetch_next_pages();
  const auto result =
      index_->scan_leaf(page_, leaf_, page, get_bounds(), KeyOrder::Ascending, sink);
  if (!result.is_complete) return std::nullopt;
  if (++leaf_ == index_->get_leaf_count(page_)) {
    leaf_ = 0;
    index_->discard_deltas(page_++);
  }
  return result.merged_delta_count;
}

std::optional<size_t> SliceScanner::merge_runs(const char* page, size_t max_delta_count,
                                               RowSink& sink) {
  const KeyBounds bounds = get_bounds().intersect_with(get_page_bounds(base_->get_table(), page_));
  const auto result = runs_->merge_page(PageView(page), bounds, max_delta_count, sink);
  if (result.is_ended_by_sink) return std::nullopt;
  leaf_ = result.is_page_complete ? 0 : leaf_ + 1;
  page_ += result.is_page_complete ? 1 : 0;
  return result.delta_count;
}

void SliceScanner::scan_loaded_pages(RowSink& sink) {
  const size_t step_bytes = get_step_bytes(core_, work_class_);
  const SliceImage& image = slices_[slice_index_];
  const size_t mean_delta_bytes =
      image.delta_bytes / std::max<size_t>(image.put_count + image.deletion_count, 1);
  const size_t cost_bytes_per_delta =
      std::max(runs_ ? run_delta_cost_bytes : delta_cost_bytes, mean_delta_bytes);
  // Writes can wait for each batch of a rewrite.
  const uint64_t max_scanned_bytes =
      scanned_bytes_ + std::max(max_step_bytes, core_.limits.batch_bytes);
  for (size_t cost_bytes = 0;
       page_ < window_end_page_ && cost_bytes < step_bytes && scanned_bytes_ < max_scanned_bytes;) {
    const std::string_view bytes = base_->find_page(window_, page_);
    const size_t remaining_bytes = step_bytes - cost_bytes;
    if (leaf_ == 0) {
      if (on_page_) on_page_(slice_index_, page_);
      cost_bytes += bytes.size();
      scanned_bytes_ += bytes.size();
    }
    const char* const page = bytes.empty() ? nullptr : bytes.data();
    const std::optional<size_t> delta_count =
        runs_ ? merge_runs(page, (remaining_bytes / cost_bytes_per_delta) + 1, sink)
              : merge_index_leaf(page, sink);
    if (!delta_count) {
      slice_index_ = slices_.size();
      return;
    }
    cost_bytes += *delta_count * cost_bytes_per_delta;
    scanned_bytes_ += *delta_count * mean_delta_bytes;
  }
  if (page_ < end_page_) return;
  base_ = nullptr;
  index_.reset();
  runs_.reset();
  ++slice_index_;
}

}  // namespace hivegraph::slices
