#include "slices/store_core.h"

#include "base/logging.h"
#include "slices/shard_rows.h"

namespace hivegraph::slices {
namespace {

// Only address space. It exceeds the pages of any request, which has at most 10,000 rows.
constexpr size_t max_cache_extension_bytes = 256 * mebibyte;

constexpr size_t max_yielding_batch_bytes = 256 * kibibyte;
// Beyond those of the widest read, these stay open whatever they need.
constexpr size_t spare_open_slice_count = 3;
// A delta costs like this many bytes of small ones, and an eighth of its own bytes.
constexpr uint64_t small_row_bytes = 64;
constexpr uint64_t max_row_weight = 8;
// With 1, rewrites alone would write 450 bytes for each edge write. See journal/cpu-costs.md.
constexpr double min_row_weight = 1.5;
constexpr size_t min_weighted_memory_bytes = 128 * mebibyte;
// The excess ratio at which writes stop. A slice at twice its limit can double during its rewrite.
constexpr double stall_excess_ratio = 5;

}  // namespace

double get_row_weight(const SliceImage& image) {
  const uint64_t cost_bytes =
      (image.base_row_count * small_row_bytes) + (image.base_row_bytes / max_row_weight);
  return std::max(compute_ratio(image.base_row_bytes, cost_bytes), min_row_weight);
}

uint64_t StoreLimits::get_weighted_base_bytes(const SliceImage& image) const {
  const uint64_t overhead_bytes = image.delta_bytes > 0 ? max_slice_delta_bytes / 16 : 0;
  return static_cast<uint64_t>(get_row_weight(image) * static_cast<double>(image.base_bytes)) +
         overhead_bytes;
}

uint64_t StoreLimits::get_delta_limit_bytes(const SliceImage& image) const {
  if (image.has_bulk_deltas) return std::min(4 * max_slice_delta_bytes, memory_bytes / 16);
  return std::clamp<uint64_t>(get_weighted_base_bytes(image) / max_row_weight,
                              max_slice_delta_bytes,
                              std::min(slice.max_base_bytes, memory_bytes / 32));
}

StoreCore::StoreCore(Reactor& reactor, SliceDirectory& directory, const SliceStoreOptions& options)
    : reactor(reactor),
      directory(directory),
      options(options),
      limits(options),
      cache(options.memory_bytes + max_cache_extension_bytes, options.prefault_executor) {}

StoreCore::~StoreCore() = default;

void StoreCore::visit_slices(absl::FunctionRef<void(const std::shared_ptr<Slice>&)> visit) const {
  for (const auto& [id, shard] : shards) {
    for (const SliceList& slices : shard->slices_) {
      for (const std::shared_ptr<Slice>& slice : slices) visit(slice);
    }
  }
}

void StoreCore::schedule_usage_update() {
  if (std::exchange(is_update_scheduled_, true)) return;
  reactor.post([this] {
    is_update_scheduled_ = false;
    update_usage();
  });
}

void StoreCore::update_usage() {
  growth_bytes_ = 0;
  usage = {};
  for (const auto& [id, shard] : shards) {
    usage.descriptor_bytes += sizeof(ShardRows) + shard->get_state().size();
  }
  visit_slices([&](const std::shared_ptr<Slice>& slice) {
    const SliceImage& image = slice->image;
    usage.base_bytes += image.base_bytes;
    usage.weighted_base_bytes += limits.get_weighted_base_bytes(image);
    usage.max_slice_fence_bytes = std::max(usage.max_slice_fence_bytes, image.fence_bytes);
    // No rewrite can fold the deltas of a damaged shard, so they must not hold up other shards.
    if (!slice->shard->is_damaged()) {
      usage.delta_bytes += image.delta_bytes;
      if (image.has_bulk_deltas) usage.bulk_delta_bytes += image.delta_bytes;
      usage.max_slice_delta_bytes = std::max(usage.max_slice_delta_bytes, image.delta_bytes);
      usage.max_slice_delta_ratio =
          std::max(usage.max_slice_delta_ratio,
                   compute_ratio(image.delta_bytes, limits.get_delta_limit_bytes(image)));
    }
    usage.unsaved_bytes += slice->get_unsaved_bytes();
    usage.descriptor_bytes += sizeof(Slice) + image.range.start.size() + image.range.end.size() +
                              image.chunks.capacity() * sizeof(DeltaChunk);
    if (!slice->open) return;
    usage.open_bytes += slice->open->get_memory_bytes();
    usage.indexed_delta_bytes += slice->open->index.get_delta_memory_bytes();
    ++usage.open_slice_count;
  });
  // An update starts the rewrites, so it must come before the deltas can overload the store.
  max_growth_bytes_ = std::min<uint64_t>(limits.batch_bytes, get_delta_budget_bytes() / 2);
  update_throttle();
  close_excess_slices();
  const size_t min_capacity_bytes =
      std::clamp(reserved_cache_bytes_, limits.memory_bytes / 8, limits.memory_bytes / 2);
  const size_t capacity_bytes =
      limits.memory_bytes -
      std::min(get_uncached_bytes(), limits.memory_bytes - min_capacity_bytes);
  cache.set_capacity(std::max(capacity_bytes, extended_cache_bytes_));
  if (on_usage_updated) on_usage_updated();
}

void StoreCore::reserve_cache_bytes(size_t size_bytes) {
  // Eviction only samples, so it needs other pages to choose.
  reserved_cache_bytes_ =
      std::max(reserved_cache_bytes_, std::min(2 * size_bytes, limits.memory_bytes / 2));
  if (reserved_cache_bytes_ > cache.get_capacity_bytes()) cache.set_capacity(reserved_cache_bytes_);
}

void StoreCore::set_extended_cache_bytes(size_t size_bytes) {
  extended_cache_bytes_ = size_bytes;
  if (size_bytes > cache.get_capacity_bytes()) return cache.set_capacity(size_bytes);
  schedule_usage_update();
}

void StoreCore::decay_reservations() {
  reserved_cache_bytes_ /= 2;
  max_missed_slice_count = (max_missed_slice_count + 1) / 2;
}

void StoreCore::close_excess_slices() {
  const auto has_excess = [&] {
    return usage.open_slice_count > max_missed_slice_count + spare_open_slice_count &&
           (usage.open_slice_count > options.max_open_slice_count ||
            usage.get_open_cost_bytes() > limits.get_open_limit_bytes());
  };
  if (!has_excess()) return;
  std::vector<Slice*> open_slices;
  visit_slices([&](const std::shared_ptr<Slice>& slice) {
    const bool is_pinned = pin_number != 0 && slice->pin_number == pin_number;
    if (slice->open && !is_pinned) open_slices.push_back(slice.get());
  });
  std::ranges::sort(open_slices, {}, &Slice::last_read_number);
  for (auto slice = open_slices.begin(); slice != open_slices.end() && has_excess(); ++slice) {
    const std::shared_ptr<OpenSlice> open = std::move((*slice)->open);
    usage.open_bytes -= open->get_memory_bytes();
    usage.indexed_delta_bytes -= open->index.get_delta_memory_bytes();
    --usage.open_slice_count;
    ++metrics.closed_slice_count;
  }
}

size_t StoreCore::get_uncached_bytes() const {
  // A rewrite has its input's index and two page tables. It has five buffers, the prefetch has
  // two, and a checkpoint has one.
  const size_t work_bytes =
      2 * (usage.max_slice_delta_bytes + usage.max_slice_fence_bytes) + 8 * limits.batch_bytes;
  return usage.unsaved_bytes + usage.descriptor_bytes + usage.get_open_cost_bytes() + work_bytes +
         limits.get_load_limit_bytes();
}

size_t StoreCore::get_memory_bytes() const {
  return get_uncached_bytes() + cache.get_resident_bytes();
}

// The thread that copies and checks a batch preempts a reactor, and the log's syncs wait for it.
size_t StoreCore::get_batch_bytes(std::optional<WorkClass> work_class) const {
  const bool can_yield = work_class == WorkClass::Rewrite && get_backlog() < 0.5 &&
                         reactor.get_scheduler().has_interactive_load();
  return can_yield ? std::min(limits.batch_bytes, max_yielding_batch_bytes) : limits.batch_bytes;
}

uint64_t StoreCore::get_delta_budget_bytes() const {
  // A small node needs its memory for the requests with large values, and their copies.
  const uint64_t max_extra_bytes =
      (limits.memory_bytes - std::min(limits.memory_bytes, min_weighted_memory_bytes)) / 2;
  const auto compute_share = [&](uint64_t base_bytes) {
    return static_cast<uint64_t>(static_cast<double>(base_bytes) * options.delta_ratio);
  };
  const uint64_t share_bytes = std::min(compute_share(usage.weighted_base_bytes),
                                        compute_share(usage.base_bytes) + max_extra_bytes);
  // A follower's deltas need no memory, but it must be able to index them when it becomes leader.
  return std::min<uint64_t>(std::max<uint64_t>(share_bytes, options.min_delta_budget_bytes),
                            limits.memory_bytes / 2);
}

// The next batch of a bulk load would close the slice again, unless requests read it.
bool StoreCore::should_prefetch(const Slice& slice) const {
  return options.prefetches_pages &&
         (!slice.image.has_bulk_deltas || reactor.get_scheduler().has_interactive_load());
}

double StoreCore::get_budget_ratio(bool is_bulk) const {
  return is_bulk
             ? compute_ratio(usage.bulk_delta_bytes, limits.get_bulk_budget_bytes())
             : compute_ratio(usage.delta_bytes - usage.bulk_delta_bytes, get_delta_budget_bytes());
}

double StoreCore::get_excess_ratio() const {
  // The deltas that a slice gets during its rewrite are in memory up to four times.
  const double slice_factor = limits.memory_bytes < min_weighted_memory_bytes ? 2 : 1;
  // Twice the limit of the index would exceed that of the open slices, and close some.
  return std::max(
      {get_budget_ratio(/*is_bulk=*/false) - 1, get_budget_ratio(/*is_bulk=*/true) - 1,
       2 * (compute_ratio(usage.indexed_delta_bytes, limits.get_index_limit_bytes()) - 1),
       slice_factor * (usage.max_slice_delta_ratio - 1)});
}

void StoreCore::update_throttle() {
  const double excess_ratio = get_excess_ratio();
  is_throttled_ = excess_ratio >= 1;
  is_stalled_ = excess_ratio >= stall_excess_ratio;
  if (!is_throttled_) write_credit_bytes_ = 0;
}

void StoreCore::record_folded_bytes(uint64_t size_bytes) {
  if (!is_throttled_) return;
  const bool was_waiting = must_wait_for_rewrites();
  write_credit_bytes_ += static_cast<int64_t>(size_bytes - (size_bytes / 8));
  if (was_waiting && !must_wait_for_rewrites()) on_usage_updated();
}

void StoreCore::report_error(const absl::Status& status, const Slice* slice) {
  directory.stop_if_fatal(status);
  if (!absl::IsDataLoss(status) || slice == nullptr || slice->is_retired()) return;
  ShardRows& shard = *slice->shard;
  if (shard.is_damaged()) return;
  log_error("shard {} is damaged: {}", shard.get_id(), status.ToString());
  shard.is_damaged_ = true;
  shard.close_slices();
  if (on_damage)
    reactor.post([this, id = shard.get_id(), status] {
      const auto entry = shards.find(id);
      if (entry != shards.end() && entry->second->is_damaged()) on_damage(id, status);
    });
}

void StoreCore::record_obsolete_bytes(uint64_t size_bytes) {
  if (obsolete_bytes == 0) first_obsolete_time = reactor.get_time();
  obsolete_bytes += size_bytes;
}

Task<> StoreCore::run_step(std::optional<WorkClass> work_class, absl::FunctionRef<void()> step) {
  if (work_class) {
    co_await reactor.get_scheduler().run_step(*work_class, step);
  } else {
    co_await switch_to(reactor);
    step();
  }
}

Task<> WorkSignal::wait_for_work() {
  co_await await_callback([&](auto on_done) { waiter_ = std::move(on_done); });
}

}  // namespace hivegraph::slices
