#pragma once

#include <absl/container/btree_map.h>

#include <algorithm>

#include "graph/bulk/bulk_messages.h"

namespace hivegraph::graph {

// One shard's replicated part of the bulk loads.
class BulkState {
 public:
  struct Saved {
    absl::btree_map<EdgeType, BulkFence> fences;
    absl::btree_map<EdgeType, BulkRun> runs;  // Only in the shard of get_run_record_key().
  };

  bool has_closed_types() const { return has_closed_types_; }
  // Whether a bulk load keeps the ordinary commands of `type` from this shard.
  bool is_closed(EdgeType type) const {
    return has_closed_types_ && get_fence(type).phase != FencePhase::Open;
  }
  BulkFence get_fence(EdgeType type) const {
    const auto entry = saved_.fences.find(type);
    return entry == saved_.fences.end() ? BulkFence{} : entry->second;
  }

  // Returns FailedPrecondition unless the shard accepts the requests of `fence`.
  absl::Status check_fence(EdgeType type, BulkFence fence) const {
    const BulkFence current = get_fence(type);
    if (fence.phase == FencePhase::Loading) fence.step = current.step;
    if (fence == current) return absl::OkStatus();
    return absl::FailedPreconditionError(
        fmt::format("the type has no loading run with token {}", fence.token));
  }

  // Ignores it unless it is greater than the current one.
  void raise_fence(EdgeType type, const BulkFence& fence) {
    saved_.fences[type] = std::max(get_fence(type), fence);
    has_closed_types_ = std::ranges::any_of(
        saved_.fences, [](const auto& entry) { return entry.second.phase != FencePhase::Open; });
  }
  void raise_fences(const Saved& other) {
    for (const auto& [type, fence] : other.fences) raise_fence(type, fence);
  }

  absl::btree_map<EdgeType, BulkRun>& get_runs() { return saved_.runs; }

  const Saved& get_saved() const { return saved_; }
  void load_saved(const Saved& saved) {
    saved_.runs = saved.runs;
    raise_fences(saved);
  }

 private:
  bool has_closed_types_ = false;
  Saved saved_;
};

}  // namespace hivegraph::graph
