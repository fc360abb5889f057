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

}  // namespace

Prefetcher::Prefetcher(StoreCore& core, SliceLoader& loader)
    : core_(core), loader_(loader), signal_(core.reactor) {
  core_.reactor.get_scheduler().set_backlog(WorkClass::Warming, prefetch_backlog);
  core_.reactor.post([this] { spawn_task(run_worker()); });
}

Task<> Prefetcher::run_worker() {
  while (!core_.directory.has_failed()) {
    const SliceList slices = choose_slices();
    if (slices.empty()) {
      is_idle_ = true;
      co_await signal_.wait_for_work();
      is_idle_ = false;
    }
    for (const std::shared_ptr<Slice>& slice : slices) {
      if (needs_prefetch(*slice)) co_await run_next_stage(slice);
    }
  }
}

Task<> Prefetcher::run_next_stage(std::shared_ptr<Slice> slice) {
  const PrefetchStage stage = slice->prefetch_stage;
  co_await (stage == PrefetchStage::Open ? open_slice(slice) : read_pages(slice, stage));
  // A change of role restarts the prefetch, which must then not skip a stage.
  if (slice->prefetch_stage == stage && needs_prefetch(*slice)) {
    slice->prefetch_stage = get_next_stage(stage, slice->family);
  }
}

// Returns the first slices of the earliest stage.
SliceList Prefetcher::choose_slices() const {
  SliceList slices;
  if (!core_.options.prefetches_pages) return slices;
  const size_t max_count = (core_.shards.size() / shards_per_chosen_slice) + 1;
  PrefetchStage min_stage = PrefetchStage::Done;
  core_.visit_slices([&](const std::shared_ptr<Slice>& slice) {
    if (slice->prefetch_stage > min_stage || !needs_prefetch(*slice)) return;
    if (std::exchange(min_stage, slice->prefetch_stage) != slice->prefetch_stage) slices.clear();
    if (slices.size() < max_count) slices.push_back(slice);
  });
  return slices;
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
    const absl::Status status =
        co_await run_job(core_.directory.get_background_executor(), core_.reactor,
                         [&] { return base->read_pages(page, batch_end, window); });
    core_.report_error(status, slice.get());
    if (!status.ok()) co_return;
    while (page < batch_end) {
      co_await core_.run_step(WorkClass::Warming, [&] {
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
