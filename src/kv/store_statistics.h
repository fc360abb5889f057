#pragma once

#include "slices/store_options.h"

namespace hivegraph::kv {

// Of one reactor. Counts are since the start of the node.
struct StoreStatistics {
  size_t replica_count = 0;
  size_t leader_count = 0;
  size_t damaged_replica_count = 0;  // Those that await a snapshot.
  uint64_t detected_damage_count = 0;
  size_t raft_log_size_bytes = 0;
  uint64_t retained_log_size_bytes = 0;  // On disk.
  uint64_t received_log_bytes = 0;       // From the retained logs of leaders.
  uint64_t election_count = 0;           // Elections won.
  uint64_t split_count = 0;
  uint64_t merge_count = 0;
  uint64_t installed_snapshot_count = 0;
  uint64_t checkpoint_count = 0;
  uint64_t refused_request_count = 0;

  // The remaining fields describe the slices::SliceStore.
  slices::StoreMetrics engine_metrics;
  slices::StoreUsage engine_usage;
  size_t engine_memory_bytes = 0;
  size_t cache_bytes = 0;
  size_t cache_capacity_bytes = 0;
  uint64_t cache_hit_count = 0;  // Of pages.
  uint64_t cache_eviction_count = 0;
  double backlog = 0;
  bool is_overloaded = false;
  bool is_waiting_for_space = false;
  bool is_engine_idle = false;
};

}  // namespace hivegraph::kv
