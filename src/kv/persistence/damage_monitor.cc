#include "kv/persistence/damage_monitor.h"

#include "base/logging.h"
#include "kv/persistence/record_copies.h"

namespace hivegraph::kv {
namespace {

constexpr Duration check_interval = 1s;

}  // namespace

DamageMonitor::DamageMonitor(StoreContext& context, ReplicaSet& replicas)
    : context_(context), replicas_(replicas) {
  context.on_damaged_read = [this] { check_engine(); };
  context.cache.set_damage_listener([this] { check_engine(); });
}

Task<> DamageMonitor::check_periodically() {
  spawn_task(scrubber_.scrub_periodically());
  if (context_.reactor.get_index() == 0) spawn_task(repair_record_copies());
  while (true) {
    check_engine();
    co_await sleep_for(context_.reactor, check_interval);
  }
}

Task<> DamageMonitor::repair_record_copies() {
  const auto overlaps_copies = [](const KeyRange& range) {
    return range.overlaps(get_key_space_range(record_copy_prefix));
  };
  while (true) {
    co_await sleep_for(context_.reactor, check_interval);
    if (std::ranges::none_of(context_.engine.get_damaged_ranges(), overlaps_copies)) continue;
    const absl::Status status =
        co_await context_.run_read_job(context_.bulk_executor, std::nullopt, [this] {
          // The rewrite would replace the copies of a concurrent commit with older records.
          const absl::WriterMutexLock lock(context_.commit_mutex.get());
          return restore_record_copies(context_.engine);
        });
    if (status.ok()) log_warning("rewrote the damaged copies of the replicas' records");
  }
}

void DamageMonitor::check_engine() {
  for (const KeyRange& range : context_.engine.get_damaged_ranges()) {
    for (Replica* replica : replicas_.list_overlapping_replicas(range)) {
      replica->mark_damaged("the storage engine cannot read some of its keys");
    }
    // These records hold the votes and the tombstones of every replica.
    if (range.overlaps(get_key_space_range(local_key_prefix))) {
      return context_.runtime.request_stop(
          absl::DataLossError("the storage engine cannot read the replicas' records"));
    }
  }
}

}  // namespace hivegraph::kv
