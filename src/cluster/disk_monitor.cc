#include "cluster/disk_monitor.h"

#include <bit>

#include "base/logging.h"
#include "kv/disk_reserve.h"

namespace hivegraph::cluster {
namespace {

constexpr Duration min_check_interval = 20ms;
constexpr Duration max_check_interval = 1s;
constexpr uint64_t max_written_bytes_per_ms = 2 * mebibyte;
constexpr Duration size_measurement_interval = 10s;

uint64_t subtract_saturating(uint64_t left, uint64_t right) { return left - std::min(left, right); }

}  // namespace

Task<uint64_t> DiskMonitor::measure_unsaved_bytes() {
  uint64_t size_bytes = 0;
  co_await stores_.visit_stores(
      [&](kv::Store& store) { size_bytes += store.get_statistics().engine_usage.unsaved_bytes; });
  co_return size_bytes;
}

Task<> DiskMonitor::measure_data_size() {
  if (context_.reactor.get_time() < next_size_measurement_time_) co_return;
  next_size_measurement_time_ = context_.reactor.get_time() + size_measurement_interval;
  const std::vector<kv::ShardStatus> replicas = co_await stores_.list_local_replicas();
  data_size_bytes_ = 0;
  for (const kv::ShardStatus& replica : replicas) data_size_bytes_ += replica.size_bytes;
}

Task<Duration> DiskMonitor::check_space() {
  co_await measure_data_size();
  const uint64_t unsaved_bytes = co_await measure_unsaved_bytes();
  const absl::StatusOr<DiskSpace> space = co_await run_job(
      node_files_.executor, context_.reactor,
      [this] { return node_files_.file_system.get_space(node_files_.directory.get_slice_path()); });
  // Some file systems report no size.
  if (!space.ok() || space->capacity_bytes == 0) co_return max_check_interval;

  const uint64_t free_bytes = subtract_saturating(space->free_bytes, unsaved_bytes);
  const uint64_t reserve_bytes = kv::compute_disk_reserve_bytes(
      context_.options.store, data_size_bytes_, space->capacity_bytes);
  const uint64_t usable_bytes = subtract_saturating(free_bytes, reserve_bytes);
  context_.disk_headroom = {
      .repair_bytes = std::bit_floor(usable_bytes),
      .move_bytes = std::bit_floor(subtract_saturating(usable_bytes, reserve_bytes)),
      .is_low = usable_bytes < reserve_bytes / 2};

  bool& is_full = context_.self.is_disk_full;
  if (is_full ? usable_bytes > reserve_bytes / 8 : usable_bytes == 0) {
    is_full = !is_full;
    log_warning("the disk is {}: {} MiB are free after the next checkpoint, and {} MiB reserved",
                is_full ? "full" : "no longer full", free_bytes / mebibyte,
                reserve_bytes / mebibyte);
    on_fullness_changed_();
  }
  if (is_full) co_return max_check_interval;
  co_return std::clamp<Duration>(1ms * (usable_bytes / max_written_bytes_per_ms),
                                 min_check_interval, max_check_interval);
}

Task<> DiskMonitor::check_periodically() {
  while (true) {
    const Duration interval = co_await check_space();
    co_await sleep_for(context_.reactor, interval);
  }
}

}  // namespace hivegraph::cluster
