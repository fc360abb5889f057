// Follows the keys of stored replicas through the logs of every shard that owns them later.
#pragma once

#include <string>
#include <vector>

#include "kv/descriptor.h"
#include "kv/persistence/shard_logs.h"

namespace hivegraph::kv {

// Where the replay of one replica starts.
struct ReplayOrigin {
  ShardDescriptor descriptor;
  raft::Position applied;
  raft::Position committed;
  uint64_t source_epoch = 0;  // See ShardState for these three.
  raft::Position source_position;
  ShardId source_shard{};
  bool has_independent_keys = false;  // See StateMachine.
};

// Keys whose replay ends together. Of two overlapping parts, the more recent has the greater epoch
// or else the greater position.
struct ReplayedPart {
  ShardId shard{};
  KeyRange range;
  uint64_t epoch = 0;
  raft::Position position;
  bool is_at_target = false;
};

struct ReplayStep {
  enum class Kind : uint8_t {
    Apply,      // `entries`
    Split,      // At `key`. The preceding step has applied the entry.
    Merge,      // With the part that starts at `key`
    SkipMerge,  // From now on, the log also covers keys whose state is unavailable. Only for
                // independent keys.
    Stop,       // The next entry merges the part with a shard whose state is unavailable.
  };

  Kind kind = Kind::Apply;
  std::string part_start;
  std::string part_end;
  ShardId shard{};        // Whose log the step needs.
  raft::Index index = 0;  // The replay needs no entry of `shard` before the least of these.
  std::vector<EntryRun> entries;
  std::string key;
  std::string split_command;  // See ControlCommand.
};

struct ReplayPlan {
  std::vector<ReplayStep> steps;
  std::vector<ReplayedPart> parts;  // In key order. They cover the origins.
  // In key order, the ranges of the origins, joined where one's replay needs another's state.
  std::vector<KeyRange> independent_ranges;
};

// `origins` must be disjoint. The plan points into `logs`. If `target` is not null, the keys that
// reach its applied position stay there. Unless its keys are independent, a part stops before a
// merge with a shard whose state is unavailable.
ReplayPlan plan_replay(std::vector<ReplayOrigin> origins, const ShardLogs& logs,
                       const ReplayOrigin* target = nullptr);

}  // namespace hivegraph::kv
