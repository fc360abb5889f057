#pragma once

#include <map>
#include <memory>
#include <set>
#include <vector>

#include "kv/persistence/detached_shard.h"
#include "kv/persistence/retired_store.h"
#include "kv/persistence/stored_rows.h"
#include "runtime/task.h"

namespace hivegraph::kv {

// Carries out a ReplayPlan in memory. It runs on `reactor`, and reads on `executor`.
//
// A damaged key costs nothing until an entry needs it. It and its dependent keys then read as
// absent, which changes no outcome, because commands hold their observations. The replay must end
// before a split, a merge or an entry of store versions 1 to 6 instead, unless the state machine's
// keys are independent: the outcomes of later commands can depend on what those read.
//
// A call returns Aborted if it has found such a limit or new damage, or has already read a key that
// must read as absent. Plan again with get_limits() then, and start again with run_plan().
class DetachedReplay {
 public:
  // The references must outlive it.
  DetachedReplay(Reactor& reactor, Executor& executor, const StoreOptions& options,
                 const RetiredStore& source, const StoredRows& rows)
      : reactor_(reactor), executor_(executor), options_(options), source_(source), rows_(rows) {}

  // `target` is that of the plan, if it has one.
  Task<absl::Status> run_plan(const ReplayPlan& plan, const ReplayOrigin* target = nullptr);
  // Makes `key` the start of a shard, unless it is outside all of them.
  Task<absl::Status> split_at(std::string key);

  const ReplayLimits& get_limits() const { return limits_; }
  DetachedShard& get_shard(const std::string& start_key) { return *shards_.at(start_key); }
  // The keys of `range` that neither the engine nor another replica has supplied.
  std::vector<KeyRange> list_missing_ranges(const KeyRange& range) const;

 private:
  using EntryId = std::pair<ShardId, raft::Index>;

  Task<absl::Status> run_step(const ReplayStep& step, const ReplayOrigin* target);
  Task<absl::Status> split_shard(std::string key, std::optional<EntryId> entry);
  // `entry` is the one that `step` applies, if the replay must end before it for a damaged key.
  Task<absl::Status> repeat_until_done(DetachedShard& shard, std::optional<EntryId> entry,
                                       absl::FunctionRef<Progress()> step);
  Task<absl::Status> load_keys(DetachedShard& shard, std::set<std::string> keys);
  absl::Status read_as_absent(DetachedShard& shard, const std::string& key);

  Reactor& reactor_;
  Executor& executor_;
  const StoreOptions& options_;
  const RetiredStore& source_;
  const StoredRows& rows_;
  std::vector<KeyRange> engine_damaged_ranges_;  // At the start of run_plan().
  std::vector<KeyRange> absent_ranges_;
  std::vector<KeyRange> missing_ranges_;  // Damaged and not replaced, or absent.
  std::set<std::string> loaded_keys_;
  ReplayLimits limits_;
  std::map<std::string, std::unique_ptr<DetachedShard>> shards_;  // By start key.
};

}  // namespace hivegraph::kv
