#pragma once

#include <map>
#include <memory>
#include <vector>

#include "kv/persistence/detached_shard.h"
#include "kv/persistence/replay_plan.h"
#include "kv/persistence/retired_store.h"

namespace hivegraph::kv {

// Where a replay runs. The references must outlive it.
struct ReplayContext {
  Reactor& reactor;
  Executor& executor;  // For reads and writes.
  const StoreOptions& options;
  slices::SliceDirectory& directory;  // Of the current store.
};

// The most memory for the deltas of one replay, and for those of the replays that await a
// checkpoint.
inline size_t get_replay_memory_bytes(const StoreOptions& options) {
  return std::min(options.memory_bytes / 16, 32 * mebibyte);
}

// Carries out a ReplayPlan on the images of stored replicas, which it does not change.
//
// Commands hold their observations, so damage never stops it or changes an outcome. Only those of
// untranslated_entries.h read rows. Its memory does not depend on the length of the logs: it reads
// outlined entries in pages, and folds its deltas into new files of the current store's directory,
// unless the disk is full.
class DetachedReplay {
 public:
  // `source` must outlive it.
  DetachedReplay(const ReplayContext& context, const RetiredStore& source);

  Task<absl::Status> run_plan(const ReplayPlan& plan);
  // Makes `key` the start of a shard, unless it is outside all of them.
  Task<absl::Status> split_at(std::string key);

  DetachedShard& get_shard(const std::string& start_key) { return *shards_.at(start_key); }
  // Holds the files of all shards.
  slices::SliceDirectory& get_directory() { return *directory_; }
  // The keys for which the images are known to lack rows. The ranges can overlap.
  const slices::ByFamily<std::vector<KeyRange>>& get_lost_ranges() const { return lost_ranges_; }

 private:
  Task<absl::Status> apply_run(DetachedShard& shard, const EntryRun& run);
  Task<absl::Status> apply_entry(DetachedShard& shard, const raft::Entry& entry);
  Task<absl::Status> apply_untranslated_entries(DetachedShard& shard);
  Task<absl::Status> prepare_split(DetachedShard& shard, const std::string& key);
  Task<absl::Status> fold_deltas();
  void add_lost_ranges(const slices::ByFamily<slices::KeyRanges>& ranges);

  const ReplayContext context_;
  const RetiredStore& source_;
  slices::SliceDirectory* directory_;
  std::map<std::string, std::unique_ptr<DetachedShard>> shards_;  // By start key.
  slices::ByFamily<std::vector<KeyRange>> lost_ranges_;
  // They await apply_untranslated_entries(), whose cost for each call is high.
  std::vector<raft::Entry> untranslated_entries_;
  size_t untranslated_bytes_ = 0;
  bool has_guesses_ = false;  // See UntranslatedRun.
  size_t unfolded_bytes_ = 0;
  size_t applied_bytes_since_yield_ = 0;
};

}  // namespace hivegraph::kv
