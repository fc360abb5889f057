#include "kv/persistence/damage_monitor.h"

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
  while (true) {
    check_engine();
    co_await sleep_for(context_.reactor, check_interval);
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
