#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <memory>

#include "base/lifetime.h"
#include "graph/conditions.h"
#include "graph/shard/condition_messages.h"
#include "graph/shard/leader_context.h"

namespace hivegraph::graph {

// Evaluates the guards and the degree limits of a leader's new intents. It exists while its replica
// serves. The model in tests/models/ checks these rules:
//
// - A check starts once its intent is durable. So whoever changes a guard after its read, and then
//   removes the guarded edge, finds that intent and waits for it.
// - Only the leader that proposed the intent checks it, and sends no Prepare or Commit before it
//   has passed. That leader can therefore undo a rejected write without asking another shard.
// - Any other holder of the intent cannot know the result, and vetoes the write at both links. The
//   first of veto and commit wins there, and the sender repeats a write that has lost.
//
// The reverse shard can lose a commit. So the leader logs PassCheck beside its first step, and
// replies only after both. The intent is then an ordinary one, and undoing any other loses no
// acknowledged add.
class ConditionChecker {
 public:
  // Receives Applied if all conditions hold, the rejection of the first one that does not,
  // Refused if that is in a range with a loss, or Aborted if the sender must repeat the write. It
  // never runs inside start_check().
  using Listener = Callback<IntentId, Outcome>;

  ConditionChecker(LeaderContext& context, Listener on_checked)
      : context_(context), on_checked_(std::move(on_checked)) {}

  void start_check(const Intent& intent, const WriteConditions& conditions);

 private:
  struct Check {
    IntentRank rank;
    MonotonicTime deadline;
    // By condition index. Pending while unknown, and Applied for an absent condition.
    std::array<Outcome, degree_condition_index + 1> results{};
    uint32_t max_degree = 0;
    uint64_t max_awaited_version = UINT64_MAX;
    Duration recount_delay{};
    std::unique_ptr<Timer> recount_timer;
  };

  // Calls on_reply(check, reply) unless the check has ended or the read fails.
  void send_read(IntentId id, ReadKind kind, const EdgeId& edge, size_t condition_index,
                 auto on_reply);
  void read_guard(IntentId id, size_t guard_index, const Guard& guard);
  // `sum` is that of the earlier parts of the index.
  void count_part(IntentId id, IndexCount sum);
  void schedule_recount(IntentId id, Check& check);
  void record_result(IntentId id, size_t condition_index, Outcome result);

  LeaderContext& context_;
  Listener on_checked_;
  absl::flat_hash_map<IntentId, Check> checks_;
  Lifetime lifetime_;
};

}  // namespace hivegraph::graph
