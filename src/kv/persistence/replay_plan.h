// Follows the keys of stored replicas through the logs of every shard that owns them later.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "kv/descriptor.h"
#include "kv/persistence/shard_logs.h"

namespace hivegraph::kv {

struct AppliedPosition {
  raft::Position entry;
  uint32_t command_count = 0;  // Of the next entry.
  uint32_t step_count = 0;     // Of the next command. See StateMachine::get_applied_step_count().
  std::string pending_mutations;  // Of those commands. See RowAdapter.

  bool operator==(const AppliedPosition&) const = default;
  auto operator<=>(const AppliedPosition& other) const {
    const auto get_rank = [](const AppliedPosition& position) {
      return std::tuple(position.entry, position.command_count, position.step_count,
                        -std::ssize(position.pending_mutations),
                        std::string_view(position.pending_mutations));
    };
    return get_rank(*this) <=> get_rank(other);
  }
};

// Where the replay of one replica starts.
struct ReplayOrigin {
  ShardDescriptor descriptor;
  AppliedPosition applied;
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
    Apply,          // `entries`
    ApplyToTarget,  // The commands of the one element of `entries` that the target has applied
    Split,          // At `key`
    Merge,          // With the part that starts at `key`
    SkipMerge,      // From now on, the log also covers keys whose state is unavailable. Only for
                    // independent keys.
    Stop,           // The next entry cannot be replayed exactly.
  };

  Kind kind = Kind::Apply;
  std::string part_start;
  std::string part_end;
  ShardId shard{};        // Whose log the step needs.
  raft::Index index = 0;  // The replay needs no entry of `shard` before the least of these.
  std::vector<const raft::Entry*> entries;
  std::string key;
};

struct ReplayPlan {
  std::vector<ReplayStep> steps;
  std::vector<ReplayedPart> parts;  // In key order. They cover the origins.
  // In key order, the ranges of the origins, joined where one's replay needs another's state.
  std::vector<KeyRange> independent_ranges;
};

// For each shard, the first entry of its log that cannot be replayed exactly.
using ReplayLimits = std::map<ShardId, raft::Index>;

// `origins` must be disjoint. The plan points into `logs`. If `target` is not null, the keys that
// reach its applied position stay there. Unless its keys are independent, a part stops before a
// merge with a shard whose state is unavailable.
ReplayPlan plan_replay(std::vector<ReplayOrigin> origins, const ShardLogs& logs,
                       const ReplayOrigin* target = nullptr, const ReplayLimits& limits = {});

}  // namespace hivegraph::kv
