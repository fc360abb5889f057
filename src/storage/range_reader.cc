#include "storage/range_reader.h"

#include <absl/cleanup/cleanup.h>

#include "runtime/core_scheduler.h"

namespace hivegraph::storage {
namespace {

constexpr Duration index_expiry_interval = 10s;
// Work is counted in visited keys, each of which is one prefetched memory access.
constexpr size_t max_step_work = 32 * 1024;
constexpr size_t work_per_clock_read = 1024;
// Shortens the steps of a sweep that no client awaits, beside interactive requests. Checkpoints
// would overtake a much slower one.
constexpr int background_step_divisor = 6;
constexpr size_t insertion_work = 32;
constexpr size_t bytes_per_work_unit = 64;

}  // namespace

RangeReader::RangeReader(Reactor& reactor, Engine& engine, Cache& cache,
                         size_t cache_capacity_bytes)
    : reactor_(reactor),
      engine_(engine),
      cache_(cache),
      // Small caches take several steps too, which lets the simulator interleave them with writes.
      max_step_work_(std::clamp(cache_capacity_bytes / kibibyte, insertion_work, max_step_work)),
      max_snapshot_bytes_(cache_capacity_bytes / 8),
      step_timer_(reactor.create_timer([this] { run_step(); })),
      expiry_timer_(reactor.create_timer([this] { expire_indexes(); })) {
  cache.set_observer(this);
}

auto RangeReader::update_index(IndexedRange& index, auto update) {
  index_bytes_ -= index.keys.get_used_bytes();
  const absl::Cleanup account = [&] { index_bytes_ += index.keys.get_used_bytes(); };
  return update(index.keys);
}

Task<RangeReader::SnapshotPointer> RangeReader::create_shared_snapshot(std::vector<KeyRange> ranges,
                                                                       ValueDigest digest) {
  std::ranges::sort(ranges, {}, &KeyRange::start);
  Sweep& sweep = sweeps_.emplace_back(std::move(ranges), cache_.open_unsaved_keys());
  sweep.snapshot = std::make_shared<MergedSnapshot>(digest, snapshot_bytes_);
  sweep.has_digest = digest != nullptr;
  // In this order, because the checkpoint's thread can commit at any time.
  sweep.snapshot->set_base(engine_.create_snapshot());
  sweep.awaits_base = cache_.is_committing_patches();
  step_timer_->schedule_at(reactor_.get_time());
  co_return co_await await_callback<SnapshotPointer>(
      [&](auto on_done) { sweep.on_done = std::move(on_done); });
}

Task<RangeReader::SnapshotPointer> RangeReader::create_prefix_snapshot(KeyRange enclosing_range,
                                                                       KeyRange& range,
                                                                       PrefixLimits limits,
                                                                       ValueDigest digest) {
  const auto wait_in = [](std::vector<Callback<>>& waiters) {
    return await_callback([&waiters](auto on_done) { waiters.emplace_back(std::move(on_done)); });
  };
  while (true) {
    IndexedRange& index = *open_index(enclosing_range);
    if (!index.is_complete) {
      co_await wait_in(index.waiters);
      continue;
    }
    auto snapshot = std::make_shared<MergedSnapshot>(digest, snapshot_bytes_);
    snapshot->set_base(engine_.create_snapshot());
    const bool is_committing = cache_.is_committing_patches();
    bool is_base_uncertain = false;
    std::string end = update_index(index, [&](UnsavedKeyIndex& keys) {
      return keys.visit_changes(range, limits.max_key_count, [&](auto key, const auto& change) {
        snapshot->add_change(key, change);
        is_base_uncertain |= is_committing && change.frozen_patch_bytes > 0;
        return snapshot->get_used_bytes() < limits.max_size_bytes;
      });
    });
    if (!is_base_uncertain) {
      range.end = std::move(end);
      co_return snapshot;
    }
    snapshot.reset();
    co_await wait_in(checkpoint_waiters_);
  }
}

std::shared_ptr<RangeReader::IndexedRange> RangeReader::open_index(KeyRange range) {
  auto entry = indexes_.upper_bound(range.start);
  if (entry != indexes_.end() && entry->second->range.start <= range.start &&
      range.end <= entry->first) {
    entry->second->is_used = true;
    entry->second->write_work = 0;
    return entry->second;
  }
  // The new index covers those that it replaces, so their scans do not replace it in turn.
  for (; entry != indexes_.end() && entry->second->range.overlaps(range);
       entry = indexes_.erase(entry)) {
    range = {std::min(range.start, entry->second->range.start), std::max(range.end, entry->first)};
    expired_indexes_.push_back(std::move(entry->second));
  }
  auto index = std::make_shared<IndexedRange>(range, UnsavedKeyIndex(cache_));
  indexes_.emplace(range.end, index);
  // A client waits for it.
  sweeps_.emplace(std::ranges::find(sweeps_, nullptr, &Sweep::index), std::vector{std::move(range)},
                  cache_.open_unsaved_keys(), index);
  step_timer_->schedule_at(reactor_.get_time());
  if (!expiry_timer_->is_scheduled()) expiry_timer_->schedule_after(index_expiry_interval);
  return index;
}

void RangeReader::expire_indexes() {
  std::erase_if(indexes_, [&](const auto& entry) {
    if (!entry.second->is_complete || std::exchange(entry.second->is_used, false)) return false;
    expired_indexes_.push_back(entry.second);
    return true;
  });
  if (!indexes_.empty()) expiry_timer_->schedule_after(index_expiry_interval);
  run_step();
}

void RangeReader::on_write(std::string_view key) {
  if (const auto entry = indexes_.upper_bound(key);
      entry != indexes_.end() && entry->second->range.start <= key) {
    IndexedRange& index = *entry->second;
    update_index(index, [&](UnsavedKeyIndex& keys) { keys.record_write(key); });
    if (index.is_complete) index.write_work += insertion_work;
    // Maintaining the unused index has now cost more than another sweep would.
    if (index.write_work > index.sweep_work + max_step_work_) {
      expired_indexes_.push_back(std::move(indexes_.extract(entry).mapped()));
      step_timer_->schedule_at(reactor_.get_time());
    }
  }
  for (Sweep& sweep : sweeps_) {
    if (sweep.snapshot) collect_key(sweep, key);
  }
  if (!deleted_ranges_.is_idle()) deleted_ranges_.record_write(key);
}

void RangeReader::on_checkpoint_committed() {
  for (Sweep& sweep : sweeps_) {
    if (!sweep.snapshot) continue;
    if (std::exchange(sweep.awaits_base, false)) {
      sweep.snapshot->set_base(engine_.create_snapshot());
      step_timer_->schedule_at(reactor_.get_time());
      continue;
    }
    // The base lacks what this checkpoint wrote. A sweep is much faster than a checkpoint, so it
    // has nearly always visited these keys.
    cache_.visit_frozen_keys(sweep.cursor, [&](auto key) { return collect_key(sweep, key) > 0; });
  }
  for (Callback<>& waiter : std::exchange(checkpoint_waiters_, {}))
    reactor_.post(std::move(waiter));
}

size_t RangeReader::collect_key(Sweep& sweep, std::string_view key) {
  const auto range = std::ranges::upper_bound(sweep.ranges, key, std::less(), &KeyRange::end);
  if (range == sweep.ranges.end() || key < range->start) return 1;
  if (sweep.index) update_index(*sweep.index, [&](UnsavedKeyIndex& keys) { keys.add_key(key); });
  if (!sweep.snapshot || sweep.snapshot->has_change(key)) return insertion_work;

  UnsavedChange change = cache_.read_unsaved_change(key);
  if (sweep.awaits_base) change.patch.erase(0, change.frozen_patch_bytes);
  // An empty change is kept too: it excludes the write that is about to follow.
  sweep.snapshot->add_change(key, change);
  if (!sweep.has_digest && *snapshot_bytes_ > max_snapshot_bytes_) {
    sweep.snapshot.reset();
    sweep.awaits_base = false;
    step_timer_->schedule_at(reactor_.get_time());
  }
  return insertion_work + (change.value.value_or(change.patch).size() / bytes_per_work_unit);
}

// A request waits for one step in each of its many reactor iterations. So a step ends once it has
// taken as long as the rest of the iteration, which still gives the sweep half of a busy core.
bool RangeReader::advance_sweep(Sweep& sweep) {
  const MonotonicTime start_time = reactor_.get_time();
  const Duration start_cpu_time = reactor_.read_thread_cpu_time();
  const auto read_duration = [&] { return reactor_.read_thread_cpu_time() - start_cpu_time; };
  const bool is_background = !sweep.index && reactor_.get_scheduler().has_interactive_load();
  const Duration max_duration =
      (start_time - step_end_time_) / (is_background ? background_step_divisor : 1);
  size_t work = 0;
  size_t next_clock_read_work = work_per_clock_read;
  const bool is_finished = cache_.visit_unsaved_keys(sweep.cursor, [&](auto key) {
    work += collect_key(sweep, key);
    if (work >= max_step_work_) return false;
    if (work < next_clock_read_work) return true;
    next_clock_read_work = work + work_per_clock_read;
    return read_duration() < max_duration;
  });
  step_end_time_ = start_time + read_duration();
  if (sweep.index) sweep.index->sweep_work += work;
  return is_finished;
}

void RangeReader::run_step() {
  const auto sweep = std::ranges::find(sweeps_, false, &Sweep::awaits_base);
  if (sweep == sweeps_.end() && expired_indexes_.empty()) return;
  step_timer_->schedule_at(reactor_.get_time());
  if (sweep == sweeps_.end()) {
    const bool is_empty = update_index(*expired_indexes_.back(), [&](UnsavedKeyIndex& keys) {
      return keys.remove_keys(max_step_work_ / 8);
    });
    if (is_empty) expired_indexes_.pop_back();
    return;
  }
  if ((sweep->index || sweep->snapshot) && !advance_sweep(*sweep)) return;

  Sweep finished = std::move(*sweep);
  sweeps_.erase(sweep);
  if (!finished.index) return finished.on_done(std::move(finished.snapshot));
  finished.index->is_complete = true;
  for (Callback<>& waiter : std::exchange(finished.index->waiters, {})) waiter();
}

}  // namespace hivegraph::storage
