#include "slices/prefetcher.h"

#include "slices/shard_rows.h"

namespace hivegraph::slices {
namespace {

// Each choice visits every slice, so choosing one at a time would take quadratic time.
constexpr size_t shards_per_chosen_slice = 16;
constexpr uint32_t max_step_page_count = 64;
// Guarantees about a fifth of the core. A busy reactor has no spare time, but each prefetched page
// spares it a load that costs several times as much.
constexpr double prefetch_backlog = 0.6;
constexpr Duration opening_poll_interval = 2ms;
// Openings never end in a store that closes slices for lack of memory.
constexpr Duration max_yield_duration = 200ms;

bool should_read_page(const OpenSlice& open, uint32_t page, PrefetchStage stage) {
  if (!open.index.needs_base_page(page) || open.pages->peek_page(page) != nullptr) return false;
  if (stage == PrefetchStage::CountRows) {
    return open.table.is_tail(page) && !open.index.is_row_count_exact(page);
  }
  return !open.table.is_tail(page);
}

bool needs_prefetch(const Slice& slice) {
  return slice.prefetch_stage != PrefetchStage::Done && !slice.is_retired() &&
         slice.shard->get_role() == ShardRole::Leader && !slice.shard->is_damaged();
}

PrefetchStage get_next_stage(PrefetchStage stage, RowFamily family) {
  if (stage == PrefetchStage::Open) {
    return family == RowFamily::Packed ? PrefetchStage::LoadPackedPages
                                       : PrefetchStage::LoadGeneralPages;
  }
  return stage == PrefetchStage::LoadPackedPages ? PrefetchStage::CountRows : PrefetchStage::Done;
}

// Slices with a lower rank go first. Reads open the busiest slices, whose packed pages must not
// wait until all others are open too.
int get_rank(const Slice& slice) {
  const PrefetchStage stage = slice.prefetch_stage;
  const bool has_packed_pages = slice.open && slice.family == RowFamily::Packed;
  return has_packed_pages && stage <= PrefetchStage::LoadPackedPages ? -1 : static_cast<int>(stage);
}

}  // namespace

Prefetcher::Prefetcher(StoreCore& core, SliceLoader& loader)
    : core_(core),
      loader_(loader),
      workers_{Worker{WorkSignal(core.reactor)}, Worker{WorkSignal(core.reactor)}} {
  core_.reactor.get_scheduler().set_backlog(WorkClass::Warming, prefetch_backlog);
  core_.reactor.post([this] {
    for (Worker& worker : workers_) spawn_task(run_worker(worker));
  });
}

void Prefetcher::wake_workers() {
  // Each would visit every slice, so the first wakes the others if it finds work.
  const auto worker = std::ranges::find_if(workers_, &Worker::is_idle);
  if (worker != workers_.end()) worker->signal.wake_waiter();
}

bool Prefetcher::is_idle() const { return std::ranges::all_of(workers_, &Worker::is_idle); }

Task<> Prefetcher::run_worker(Worker& worker) {
  while (!core_.directory.has_failed()) {
    worker.slice = nullptr;
    worker.slice = take_next_slice();
    loader_.set_prefetching(std::ranges::any_of(workers_, [](const Worker& other) {
      return other.slice && other.slice->prefetch_stage < PrefetchStage::CountRows;
    }));
    if (worker.slice) {
      if (!chosen_slices_.empty()) wake_workers();
      co_await run_next_stage(worker.slice);
    } else {
      worker.is_idle = true;
      co_await worker.signal.wait_for_work();
      worker.is_idle = false;
    }
  }
}

bool Prefetcher::is_available(const std::shared_ptr<Slice>& slice) const {
  return needs_prefetch(*slice) && core_.should_prefetch(*slice) &&
         std::ranges::count(workers_, slice, &Worker::slice) == 0;
}

std::shared_ptr<Slice> Prefetcher::take_next_slice() {
  while (!chosen_slices_.empty() && !is_available(chosen_slices_.front())) {
    chosen_slices_.pop_front();
  }
  if (chosen_slices_.empty()) choose_slices();
  if (chosen_slices_.empty()) return nullptr;
  std::shared_ptr<Slice> slice = std::move(chosen_slices_.front());
  chosen_slices_.pop_front();
  return slice;
}

// Takes the first slices of the lowest rank.
void Prefetcher::choose_slices() {
  if (!core_.options.prefetches_pages) return;
  const size_t max_count = (core_.shards.size() / shards_per_chosen_slice) + workers_.size();
  int min_rank = static_cast<int>(PrefetchStage::Done);
  core_.visit_slices([&](const std::shared_ptr<Slice>& slice) {
    if (!is_available(slice)) return;
    const int rank = get_rank(*slice);
    if (rank > min_rank) return;
    if (std::exchange(min_rank, rank) != rank) chosen_slices_.clear();
    if (chosen_slices_.size() < max_count) chosen_slices_.push_back(slice);
  });
}

Task<> Prefetcher::run_next_stage(std::shared_ptr<Slice> slice) {
  const PrefetchStage stage = slice->prefetch_stage;
  co_await (stage == PrefetchStage::Open ? open_slice(slice) : read_pages(slice, stage));
  // A change of role restarts the prefetch, which must then not skip a stage.
  if (slice->prefetch_stage == stage && needs_prefetch(*slice)) {
    slice->prefetch_stage = get_next_stage(stage, slice->family);
  }
}

Task<> Prefetcher::open_slice(std::shared_ptr<Slice> slice) {
  co_await switch_to(core_.reactor);
  // It must not close the slices that reads have opened.
  if (slice->open || slice->is_retired() || slice->shard->get_role() != ShardRole::Leader ||
      core_.usage.get_open_cost_bytes() > core_.limits.get_open_limit_bytes() / 4 * 3 ||
      core_.usage.open_slice_count >= core_.options.max_open_slice_count) {
    co_return;
  }
  loader_.begin_miss();
  loader_.request_opening(slice);
  co_await await_callback([&](auto on_done) { loader_.wait_for_last_miss(std::move(on_done)); });
}

// A read that waits for an opening blocks its connection for longer than one that misses a page.
Task<> Prefetcher::yield_to_openings() {
  const MonotonicTime deadline = core_.reactor.get_time() + max_yield_duration;
  while (loader_.has_queued_openings() && core_.reactor.get_time() < deadline) {
    co_await sleep_for(core_.reactor, opening_poll_interval);
  }
}

Task<> Prefetcher::read_pages(std::shared_ptr<Slice> slice, PrefetchStage stage) {
  if (!slice->open) co_return;
  const std::shared_ptr<const BaseFile> base = slice->open->base;
  const bool should_cache = stage != PrefetchStage::CountRows;
  uint32_t page = base->get_table().find_page(slice->image.range.start);
  const uint32_t end_page = base->get_table().find_last_page(page, slice->image.range.end) + 1;
  FileWindow window;
  while (slice->open) {
    while (page < end_page && !should_read_page(*slice->open, page, stage)) ++page;
    if (page == end_page) co_return;
    uint32_t batch_end = base->find_batch_end(page, end_page, core_.limits.batch_bytes);
    while (!should_read_page(*slice->open, batch_end - 1, stage)) --batch_end;
    // Scans of long lists fill a cache with pages that are worth less than any first page.
    if (should_cache && !core_.cache.evict_tail_pages(2 * core_.limits.batch_bytes)) co_return;
    co_await yield_to_openings();
    const uint64_t read_number = slice->last_read_number;
    const absl::Status status =
        co_await run_job(core_.directory.get_background_executor(), core_.reactor,
                         [&] { return base->read_pages(page, batch_end, window); });
    core_.report_error(status, slice.get());
    if (!status.ok()) co_return;
    while (page < batch_end) {
      const bool is_urgent = should_cache && slice->last_read_number != read_number;
      co_await core_.run_step(is_urgent ? std::nullopt : std::optional(WorkClass::Warming), [&] {
        for (const uint32_t step_end = std::min(batch_end, page + max_step_page_count);
             page < step_end; ++page) {
          if (!slice->open || !should_read_page(*slice->open, page, stage)) continue;
          const std::string_view bytes = base->find_page(window, page);
          const bool has_room = should_cache && core_.cache.has_room_for(2 * bytes.size());
          slice->open->receive_page(
              page, bytes, has_room ? std::optional(CachedPages::Origin::Prefetch) : std::nullopt);
          ++core_.metrics.prefetched_page_count;
        }
      });
    }
  }
}

}  // namespace hivegraph::slices
