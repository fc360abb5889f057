#pragma once

#include <map>
#include <memory>
#include <set>
#include <vector>

#include "kv/persistence/command_index.h"
#include "kv/persistence/detached_shard.h"
#include "kv/persistence/retired_store.h"
#include "kv/persistence/stored_rows.h"
#include "runtime/task.h"

namespace hivegraph::kv {

// Carries out a ReplayPlan in memory. It runs on `reactor`, and reads on `executor`.
//
// A damaged key costs nothing until a command needs it. It and the keys that depend on it then read
// as absent. They must do so from the start, so a call returns Aborted if one has been read
// already, or if it has found new damage. Start again with run_plan() then.
class DetachedReplay {
 public:
  // The references must outlive it.
  DetachedReplay(Reactor& reactor, Executor& executor, const StoreOptions& options,
                 const RetiredStore& source, const StoredRows& rows)
      : reactor_(reactor), executor_(executor), options_(options), source_(source), rows_(rows) {}

  // `target_position` is that of the plan's target.
  Task<absl::Status> run_plan(const ReplayPlan& plan, AppliedPosition target_position = {});
  // Makes `key` the start of a shard, unless it is outside all of them.
  Task<absl::Status> split_at(std::string key);

  DetachedShard& get_shard(const std::string& start_key) { return *shards_.at(start_key); }
  // The keys of `range` that neither the engine nor another replica has supplied.
  std::vector<KeyRange> list_missing_ranges(const KeyRange& range) const;

 private:
  Task<absl::Status> run_step(const ReplayPlan& plan, const ReplayStep& step,
                              AppliedPosition target_position);
  Task<absl::Status> repeat_until_done(DetachedShard& shard, absl::FunctionRef<Progress()> step);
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
  uint32_t applied_entry_count_ = 0;
  std::map<char, CommandIndex> command_indexes_;  // By key space. Built on first use.
  std::map<std::string, std::unique_ptr<DetachedShard>> shards_;  // By start key.
};

}  // namespace hivegraph::kv
