#pragma once

#include <absl/container/btree_map.h>

#include <algorithm>
#include <optional>

#include "graph/bulk/bulk_messages.h"

namespace hivegraph::graph {

// One shard's replicated part of the bulk loads.
class BulkState {
 public:
  struct Saved {
    absl::btree_map<EdgeType, BulkFence> fences;
    absl::btree_map<EdgeType, BulkRun> runs;  // Only in the shard of get_run_record_key().
    // The last run that has passed its check, so that every row of the type belongs to it.
    absl::btree_map<EdgeType, uint64_t> checked_tokens;
  };

  bool has_closed_types() const { return has_closed_types_; }
  // Whether a bulk load keeps the ordinary commands of `type` from this shard.
  bool is_closed(EdgeType type) const {
    return has_closed_types_ && get_fence(type).phase != FencePhase::Open;
  }
  // Returns Unavailable if `type` is closed or, for nullopt, if any type is.
  absl::Status check_open(std::optional<EdgeType> type) const {
    if (type ? !is_closed(*type) : !has_closed_types_) return absl::OkStatus();
    return absl::UnavailableError(type ? "a bulk load of the edge type is in progress"
                                       : "a bulk load of an edge type is in progress");
  }
  bool has_passed_check(EdgeType type, uint64_t token) const {
    const auto entry = saved_.checked_tokens.find(type);
    return entry != saved_.checked_tokens.end() && entry->second == token;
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
    if (fence.phase != FencePhase::Closed && fence.phase != FencePhase::Open) {
      raise_checked_token(type, fence.token);
    }
    has_closed_types_ = std::ranges::any_of(
        saved_.fences, [](const auto& entry) { return entry.second.phase != FencePhase::Open; });
  }
  void raise_fences(const Saved& other) {
    for (const auto& [type, fence] : other.fences) raise_fence(type, fence);
    for (const auto& [type, token] : other.checked_tokens) raise_checked_token(type, token);
  }

  absl::btree_map<EdgeType, BulkRun>& get_runs() { return saved_.runs; }

  const Saved& get_saved() const { return saved_; }
  void load_saved(const Saved& saved) {
    saved_.runs = saved.runs;
    raise_fences(saved);
  }

 private:
  void raise_checked_token(EdgeType type, uint64_t token) {
    saved_.checked_tokens[type] = std::max(saved_.checked_tokens[type], token);
  }

  bool has_closed_types_ = false;
  Saved saved_;
};

}  // namespace hivegraph::graph
