// Cuts key ranges out of stored replicas that no longer run, without changing their engine.
#pragma once

#include <memory>
#include <vector>

#include "kv/persistence/retired_store.h"
#include "kv/persistence/stored_rows.h"
#include "kv/replica/forced_recovery.h"
#include "kv/store_options.h"
#include "runtime/task.h"

namespace hivegraph::kv {

// Parts of replicas after they have applied the logs, as far as they can exactly, and split at
// their bounds.
struct ExtractedParts {
  struct Part {
    ShardState state;  // Of its descriptor, only the range and the lane are valid.
    std::string machine_state;
  };

  // Both add rows to `batch` in key order, and block. The first suffices for a batch of the
  // source's engine that deletes `rows.replaced_ranges`.
  absl::Status put_changed_rows(storage::BatchWriter& batch) const;
  absl::Status put_all_rows(storage::BatchWriter& batch) const;

  std::vector<Part> parts;
  StoredRows rows;
};

// Runs on `reactor`, and reads on `executor`. The arguments must outlive it.
class ReplicaExtractor {
 public:
  ReplicaExtractor(Reactor& reactor, Executor& executor, const StoreOptions& options,
                   const RetiredStore& source)
      : reactor_(reactor), executor_(executor), options_(options), source_(source) {}

  // In the order of the source's replicas.
  std::vector<ReplayOrigin> list_origins() const;
  // Reads every key of `range`, so that the engine knows all damage.
  Task<absl::Status> find_damage(KeyRange range) const;

  // Returns the keys of `ranges` that depend on no damaged key, divided where their shards are.
  // `ranges` must be disjoint and in key order, and their bounds permitted split keys.
  Task<absl::StatusOr<ExtractedParts>> extract_parts(
      std::vector<KeyRange> ranges, std::span<const SuppliedRows> supplied_rows) const;

  // Returns about `max_size_bytes` of the rows that `target` has in `ranges`. Omits the ranges
  // whose exact content at its applied position the source cannot reproduce.
  Task<absl::StatusOr<SuppliedRows>> reproduce_rows(ReplayOrigin target,
                                                    std::vector<KeyRange> ranges,
                                                    std::span<const SuppliedRows> supplied_rows,
                                                    size_t max_size_bytes) const;

 private:
  StoredRows open_rows(std::span<const SuppliedRows> supplied_rows) const;
  Task<ReplayPlan> create_plan(const ReplayOrigin* target, ReplayLimits limits) const;

  Reactor& reactor_;
  Executor& executor_;
  const StoreOptions& options_;
  const RetiredStore& source_;
};

}  // namespace hivegraph::kv
