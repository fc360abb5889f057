// Cuts key ranges out of stored replicas that no longer run, without changing them.
#pragma once

#include <vector>

#include "kv/persistence/detached_replay.h"
#include "kv/replica/forced_recovery.h"

namespace hivegraph::kv {

// The rows that a source has reproduced for another replica, at that replica's applied position.
struct ReproducedRows {
  slices::SliceDirectory* directory = nullptr;  // Holds the files.
  // In key order. They cover the exactly reproduced keys, apart from damage that is yet unknown.
  slices::ByFamily<std::vector<slices::SliceImage>> slices;
  slices::ByFamily<std::vector<KeyRange>> lost_ranges;  // `slices` lacks rows in these.
};

// Runs on `reactor`, and reads and writes on `executor`. The arguments must outlive it.
class ReplicaExtractor {
 public:
  // `directory` is that of the current store.
  ReplicaExtractor(Reactor& reactor, Executor& executor, const StoreOptions& options,
                   slices::SliceDirectory& directory, const RetiredStore& source)
      : context_{reactor, executor, options, directory}, source_(source) {}

  // In the order of the source's replicas.
  std::vector<ReplayOrigin> list_origins() const;

  // Returns the keys of `ranges` that depend on no lost row, divided where their shards are. It
  // does not search for damage, so the parts of a damaged image are damaged too. `ranges` must be
  // disjoint and in key order, and their bounds permitted split keys. The files of the source must
  // be in the current store's directory. Sets `*is_lossy` if the parts lack a row of those ranges,
  // or an entry that follows them.
  Task<absl::StatusOr<std::vector<ExtractedPart>>> extract_parts(std::vector<KeyRange> ranges,
                                                                 bool* is_lossy = nullptr) const;

  // Replays the source up to the applied position of `target`, as far as its keys reach that.
  Task<absl::StatusOr<ReproducedRows>> reproduce_rows(ReplayOrigin target) const;

 private:
  Task<ReplayPlan> create_plan(const ReplayOrigin* target) const;

  const ReplayContext context_;
  const RetiredStore& source_;
};

}  // namespace hivegraph::kv
