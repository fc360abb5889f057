#include "slices/slice_loader.h"

#include "runtime/async_reader.h"
#include "runtime/disk_operation.h"
#include "slices/chunk_repair.h"
#include "slices/shard_rows.h"
#include "slices/slice_scanner.h"

namespace hivegraph::slices {
namespace {

// Each holds the deltas of a slice before the memory budget includes them.
constexpr size_t max_running_opening_count = 3;
// A disk serves its queue in order. If it cannot serve all misses of a new leader, each read of an
// opening or a prefetch waits behind hundreds of loads, although those reads are what ends the
// misses. So few loads run while it is saturated. A prefetch delays the loads of a fast disk too,
// but by less than this latency. See journal/faults-at-load.md.
constexpr size_t min_saturating_load_count = 64;
constexpr Duration min_saturated_latency = 40ms;
constexpr uint64_t min_saturated_round_count = 10;
constexpr Duration min_round_duration = 1ms;
constexpr Duration saturation_duration = 2s;
constexpr size_t max_yielding_load_count = 4;

bool is_page_in_range(const Slice& slice, const PageTable& table, uint32_t page) {
  const uint32_t first_page = table.find_page(slice.image.range.start);
  return first_page <= page && page <= table.find_last_page(first_page, slice.image.range.end);
}

}  // namespace

void SliceLoader::wait_for_last_miss(Callback<> on_loaded) {
  if (!last_miss_ || last_miss_->pending_load_count == 0) {
    return core_.reactor.post(std::move(on_loaded));
  }
  if (!retry_) {
    last_miss_->waiters.push_back({std::move(on_loaded), core_.wait_token, ++operation_count_,
                                   core_.metrics.closed_slice_count});
    return;
  }
  Waiter waiter{std::move(on_loaded),       core_.wait_token,    retry_->operation_number,
                retry_->closed_slice_count, reserve_for_retry(), extend_cache_if_stalled()};
  retry_->has_missed = true;
  if (should_suspend(waiter)) {
    suspended_waiters_.emplace(retry_->operation_number, std::move(waiter));
    return;
  }
  running_operation_numbers_.insert(waiter.operation_number);
  running_needed_bytes_ += waiter.needed_bytes;
  last_miss_->waiters.push_back(std::move(waiter));
}

// This covers an operation of several reads, each of which only reserves for itself.
size_t SliceLoader::reserve_for_retry() {
  size_t needed_bytes = reserve_cache_for_miss(retry_->start_accessed_bytes);
  // Operations share open slices, which therefore count only while some are being closed. Half of
  // those that are open then equal the budget.
  if (core_.metrics.closed_slice_count > retry_->closed_slice_count) {
    needed_bytes += core_.retried_slice_count * 2 * get_retry_budget_bytes() /
                    std::max<size_t>(core_.usage.open_slice_count, 1);
  }
  return std::max(needed_bytes, block_size_bytes);
}

// The accessed bytes count a page at each access, so they can far exceed what an operation needs.
// Only an attempt that gets no further than an earlier one shows that the cache is too small.
size_t SliceLoader::extend_cache_if_stalled() {
  const size_t requested_bytes = last_miss_->requested_bytes;
  if (requested_bytes == 0) return retry_->max_accessed_bytes;
  const size_t accessed_bytes = core_.cache.get_accessed_bytes() - retry_->start_accessed_bytes;
  if (accessed_bytes > retry_->max_accessed_bytes) return accessed_bytes;
  const size_t capacity_bytes = core_.cache.get_capacity_bytes();
  if (core_.is_retrying_oldest && !core_.cache.has_room_for(requested_bytes + block_size_bytes) &&
      capacity_bytes < 2 * (retry_->max_accessed_bytes + requested_bytes)) {
    extending_operation_number_ = retry_->operation_number;
    core_.set_extended_cache_bytes(capacity_bytes + std::max(capacity_bytes / 8, requested_bytes));
  }
  return retry_->max_accessed_bytes;
}

size_t SliceLoader::reserve_cache_for_miss(uint64_t previous_accessed_bytes) {
  const size_t size_bytes =
      core_.cache.get_accessed_bytes() - previous_accessed_bytes + last_miss_->requested_bytes;
  core_.reserve_cache_bytes(size_bytes);
  return size_bytes;
}

bool SliceLoader::should_suspend(const Waiter& waiter) const {
  const size_t budget_bytes = get_retry_budget_bytes();
  // An operation within an equal share of the budget does not wait for larger ones.
  return !running_operation_numbers_.empty() &&
         *running_operation_numbers_.begin() < waiter.operation_number &&
         running_needed_bytes_ + waiter.needed_bytes > budget_bytes &&
         waiter.needed_bytes > budget_bytes / (running_operation_numbers_.size() + 1);
}

void SliceLoader::finish_request(Miss& miss) {
  if (--miss.pending_load_count > 0) return;
  for (Waiter& waiter : std::exchange(miss.waiters, {})) {
    if (waiter.needed_bytes > 0) {
      running_operation_numbers_.erase(running_operation_numbers_.find(waiter.operation_number));
      running_needed_bytes_ -= waiter.needed_bytes;
    }
    run_retry(std::move(waiter));
  }
  resume_waiters();
}

void SliceLoader::run_retry(Waiter waiter) {
  retry_ = {waiter.operation_number, waiter.closed_slice_count, core_.cache.get_accessed_bytes(),
            waiter.max_accessed_bytes};
  core_.retried_slice_count = 0;
  core_.read_count_before_retry = core_.read_count;
  const auto& numbers = running_operation_numbers_;
  core_.is_retrying_oldest = numbers.empty() || waiter.operation_number <= *numbers.begin();
  if (core_.is_retrying_oldest) core_.pin_number = waiter.operation_number;
  waiter.on_loaded();
  if (!retry_->has_missed && waiter.operation_number == extending_operation_number_) {
    core_.set_extended_cache_bytes(0);
  }
  core_.is_retrying_oldest = false;
  core_.pin_number = numbers.empty() ? 0 : *numbers.begin();
  retry_.reset();
}

void SliceLoader::resume_waiters() {
  // The count is a bound, because a retry can be suspended again.
  for (size_t count = suspended_waiters_.size();
       count > 0 && !should_suspend(suspended_waiters_.begin()->second); --count) {
    run_retry(std::move(suspended_waiters_.extract(suspended_waiters_.begin()).mapped()));
  }
}

void SliceLoader::request_opening(const std::shared_ptr<Slice>& slice) {
  ++last_miss_->pending_load_count;
  opening_misses_[slice.get()].push_back(last_miss_);
  if (std::exchange(slice->is_opening, true)) return;
  queued_openings_.push_back(slice);
  start_openings();
}

void SliceLoader::start_openings() {
  while (!queued_openings_.empty() && running_opening_count_ < max_running_opening_count) {
    ++running_opening_count_;
    std::shared_ptr<Slice> slice = std::move(queued_openings_.front());
    queued_openings_.pop_front();
    spawn_task(open_slice(std::move(slice)));
  }
}

Task<> SliceLoader::open_slice(std::shared_ptr<Slice> slice) {
  const DiskOperation request_wait(DiskOperation::Kind::RequestWait);
  const SliceImage image = slice->capture_image();
  const absl::Status status = co_await build_open_slice(*slice, image);
  std::ignore = co_await repair_or_report_error(core_, status, image, *slice);
  if (core_.directory.has_failed()) co_return;
  slice->is_opening = false;
  --running_opening_count_;
  const auto misses = opening_misses_.extract(slice.get());
  for (const std::shared_ptr<Miss>& miss : misses.mapped()) finish_request(*miss);
  start_openings();
}

Task<absl::Status> SliceLoader::build_open_slice(Slice& slice, const SliceImage& image) {
  const auto tail = std::make_shared<ByteBuffer>();
  slice.add_tail(tail);
  CO_ASSIGN_OR_RETURN(auto base,
                      co_await run_job(core_.directory.get_read_executor(), core_.reactor, [&] {
                        return BaseFile::open(core_.directory, image.page_table);
                      }));
  if (slice.is_retired()) co_return absl::OkStatus();
  auto open =
      std::make_shared<OpenSlice>(std::move(base), std::make_unique<CachedPages>(core_.cache, 0));
  const auto add_deltas = [&](std::span<const Delta> deltas) {
    open->index.add_deltas(open->table, deltas);
  };
  CO_RETURN_IF_ERROR(co_await visit_deltas(core_, image, std::nullopt, add_deltas));
  co_await drain_tail(core_, *tail, add_deltas);
  if (slice.is_retired() || slice.shard->is_damaged()) co_return absl::OkStatus();
  ++core_.metrics.opened_slice_count;
  ++core_.usage.open_slice_count;
  core_.record_growth(open->get_memory_bytes());
  if (core_.usage.open_slice_count > core_.options.max_open_slice_count) {
    core_.schedule_usage_update();
  }
  slice.last_read_number = ++core_.read_count;
  slice.attach_open_slice(std::move(open));
  co_return absl::OkStatus();
}

void SliceLoader::request_page(const std::shared_ptr<OpenSlice>& open, uint32_t page,
                               bool should_cache) {
  const LoadKey key{open.get(), open->base.get(), page};
  std::unique_ptr<PageLoad>& load = loads_[key];
  if (!load) {
    load =
        std::make_unique<PageLoad>(PageLoad{key, {}, open->base, page, core_.reactor.get_time()});
    // The loads of a long queue would evict the oldest operation's pages before its next retry.
    queued_loads_.insert(core_.is_retrying_oldest ? queued_loads_.begin() : queued_loads_.end(),
                         load.get());
  }
  load->open = open;
  load->should_cache |= should_cache;
  load->misses.push_back(last_miss_);
  if (should_cache) last_miss_->requested_bytes += load->get_size_bytes();
  ++last_miss_->pending_load_count;
  start_loads();
}

void SliceLoader::set_prefetching(bool is_prefetching) {
  is_prefetching_ = is_prefetching;
  start_loads();
}

bool SliceLoader::can_start_load() const {
  const bool is_warming = is_prefetching_ || running_opening_count_ > 0;
  return running_load_bytes_ < core_.limits.get_load_limit_bytes() &&
         (!is_warming || count_running_loads() < max_yielding_load_count ||
          core_.reactor.get_time() >= saturation_end_time_);
}

void SliceLoader::start_loads() {
  while (!queued_loads_.empty() && can_start_load()) {
    PageLoad& load = *queued_loads_.front();
    queued_loads_.pop_front();
    running_load_bytes_ += load.get_size_bytes();
    if (finish_if_cached(load)) continue;
    ++core_.metrics.loaded_page_count;
    if (count_running_loads() >= min_saturating_load_count) {
      load.deep_start_time = core_.reactor.get_time();
      load.start_round = completion_round_;
    }
    AsyncReader* const reader = core_.reactor.get_async_reader();
    if (reader == nullptr || load.base->get_descriptor() < 0) {
      read_on_executor(load);
      continue;
    }
    reader->read_at(load.base->get_descriptor(), load.base->get_table().get_offset(load.page),
                    load.get_size_bytes(), [this, &load](std::string_view bytes) {
                      // Only the blocking read tells damage from a failed or a refused read.
                      load.base->is_page_intact(load.page, bytes) ? finish_load(load, bytes)
                                                                  : read_on_executor(load);
                    });
  }
}

// The prefetch can have read the page while the load was queued.
bool SliceLoader::finish_if_cached(PageLoad& load) {
  const std::shared_ptr<OpenSlice> open = load.open.lock();
  const char* const page = open ? open->pages->peek_page(load.page) : nullptr;
  if (page == nullptr || load.get_size_bytes() != block_size_bytes) return false;
  core_.reactor.post([this, &load, bytes = std::string(page, block_size_bytes)] {
    finish_load(load, std::string_view(bytes));
  });
  return true;
}

void SliceLoader::read_on_executor(PageLoad& load) {
  core_.directory.get_read_executor().submit(
      [&load]() -> absl::StatusOr<FileWindow> {
        FileWindow window;
        RETURN_IF_ERROR(load.base->read_pages(load.page, load.page + 1, window));
        return window;
      },
      core_.reactor,
      [this, &load,
       request_wait = std::make_unique<DiskOperation>(DiskOperation::Kind::RequestWait)](
          const absl::StatusOr<FileWindow>& window) {
        window.ok() ? finish_load(load, load.base->find_page(*window, load.page))
                    : finish_load(load, window.status());
      });
}

// A stall of the reactor delays loads too, but they then end together.
void SliceLoader::detect_saturation(const PageLoad& load) {
  const MonotonicTime now = core_.reactor.get_time();
  if (now >= last_completion_time_ + min_round_duration) {
    last_completion_time_ = now;
    ++completion_round_;
  }
  if (load.deep_start_time && now - *load.deep_start_time >= min_saturated_latency &&
      completion_round_ - load.start_round >= min_saturated_round_count) {
    saturation_end_time_ = now + saturation_duration;
  }
}

void SliceLoader::finish_load(PageLoad& load, const absl::StatusOr<std::string_view>& bytes) {
  const std::unique_ptr<PageLoad> owner = std::move(loads_.extract(load.key).mapped());
  running_load_bytes_ -= load.get_size_bytes();
  detect_saturation(load);
  core_.reactor.get_scheduler().record_read_wait(core_.reactor.get_time() - load.request_time);
  core_.directory.stop_if_fatal(bytes.status());
  if (core_.directory.has_failed()) return;
  if (const std::shared_ptr<OpenSlice> open = load.open.lock()) {
    if (bytes.ok()) {
      open->receive_page(
          load.page, *bytes,
          load.should_cache ? std::optional(CachedPages::Origin::Miss) : std::nullopt);
    } else if (is_page_in_range(*open->slice, open->table, load.page)) {
      core_.report_error(bytes.status(), open->slice);
    }
  }
  start_loads();
  for (const std::shared_ptr<Miss>& miss : load.misses) finish_request(*miss);
}

}  // namespace hivegraph::slices
