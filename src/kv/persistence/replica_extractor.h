// Cuts key ranges out of a stored replica that no longer runs, without changing its engine.
#pragma once

#include <memory>
#include <vector>

#include "kv/persistence/retired_store.h"
#include "kv/shard_data.h"
#include "kv/store_options.h"
#include "runtime/task.h"

namespace hivegraph::kv {

// Parts of a replica after it has applied its whole log and split at their bounds.
struct ExtractedParts {
  struct Part {
    ShardState state;  // Its descriptor is the source's, with the range of the part.
    std::string machine_state;
  };

  // Both add rows to `batch` in key order, and block. The first suffices for a batch of the
  // source's engine.
  absl::Status put_changed_rows(storage::BatchWriter& batch) const;
  absl::Status put_all_rows(storage::BatchWriter& batch) const;

  std::vector<Part> parts;
  std::shared_ptr<const storage::EngineSnapshot> stored_rows;
  DetachedRows changed_rows;
};

// Runs on `reactor`, and reads on `executor`. The arguments must outlive it.
class ReplicaExtractor {
 public:
  ReplicaExtractor(Reactor& reactor, Executor& executor, const StoreOptions& options,
                   const RetiredReplica& source)
      : reactor_(reactor), executor_(executor), options_(options), source_(source) {}

  // Returns, in key order, the ranges that depend on no key which the engine knows to be damaged.
  std::vector<KeyRange> list_intact_ranges() const;
  // Reads every key, so that the engine knows all damage.
  Task<absl::Status> find_damage() const;

  // `ranges` must be disjoint and in key order, and their bounds permitted split keys. Returns
  // DataLoss unless they are intact.
  Task<absl::StatusOr<ExtractedParts>> extract_parts(std::vector<KeyRange> ranges) const;

 private:
  Reactor& reactor_;
  Executor& executor_;
  const StoreOptions& options_;
  const RetiredReplica& source_;
};

}  // namespace hivegraph::kv
