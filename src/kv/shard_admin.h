// Inspects and changes a shard from any node. The shard's leader carries out each operation.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "kv/descriptor.h"
#include "kv/routing/router.h"
#include "raft/term_history.h"
#include "runtime/task.h"

namespace hivegraph::kv {

// A replica with more unapplied entries than this would pause its shard if it had to lead.
inline constexpr size_t min_long_replay_bytes = 256 * kibibyte;

// How long one CompareReplicas request waits for a replica's catch-up, or for its checksum.
inline constexpr Duration checksum_timeout = 20s;

// A replica's view of its shard. The fields after `route` are meaningful on the leader only.
struct ShardStatus {
  Route route;
  uint64_t size_bytes = 0;
  // Zero while the shard must not merge: it is busy, or its size has not been measured.
  uint64_t merge_limit_bytes = 0;
  double requests_per_second = 0;
  bool is_changing = false;           // A split, merge, move or leader transfer is in progress.
  std::vector<NodeId> lagging_nodes;  // Members that are down or far behind.
  raft::Position freeze_position;     // Of the last Freeze entry.
  raft::Position last_position;       // Of the log. Set by Store::list_replicas, on any replica.
  uint64_t unapplied_size_bytes = 0;  // Of the committed entries. Set likewise.
  bool is_recovering = false;  // It replays its log or catches up from a spool. Set likewise.
  // See raft::HardState. Both are set likewise.
  bool is_quarantined = false;
  bool is_damaged = false;
  bool is_stalled = false;    // See Leader::is_stalled(). Set by Store::list_replicas.
  uint64_t source_epoch = 0;  // See ShardState. Set by Store::list_replicas.
  raft::TermHistory history;  // Of the committed entries. Set only in the reply to Describe.
  // Both are set by Store::list_replicas, the second only if it is not that of the route.
  raft::Position vote_threshold;
  std::optional<raft::Configuration> logged_configuration;
  // See ShardState. Set only in the reply to Describe.
  std::vector<std::pair<ShardId, raft::TermHistory>> merged_histories;
  bool needs_repair = false;  // See StateMachine. Set by Store::list_replicas, on a leader.
  // Its reactor has yet to verify the files that it started with. Set by Store::list_replicas.
  bool is_verifying = false;
};

enum class AdminOperation : uint8_t {
  // Returns the status after confirming leadership.
  Describe,
  // Splits at the permitted key nearest to `split_key`, or to the median if that is empty.
  Split,
  // Absorbs the following shard, which must have the same lane and nodes, none of them lagging.
  Merge,
  // Makes `nodes` the voters: adds learners, waits for them to catch up, then uses joint consensus.
  // A leader removes learners that no operation in progress needs.
  ChangeReplicas,
  // Makes `nodes[0]` the leader.
  TransferLeader,
  // Compares checksums of all replicas' keys at one log index. Returns DataLoss if they differ.
  // Returns Aborted after `checksum_timeout` if all awaited replicas make progress. An immediate
  // retry continues that comparison.
  CompareReplicas,
  // Steps of a merge, which only the preceding shard may request; see shard_merge.h.
  Freeze,
  Unfreeze,
};

struct AdminRequest {
  AdminOperation operation = AdminOperation::Describe;
  // If nonzero, the operation applies only to this epoch. Split and Merge need it, because a
  // request can be delivered twice.
  uint64_t epoch = 0;
  std::string split_key;
  std::vector<NodeId> nodes;
  // For TransferLeader. If the target's cache lacks the shard, this can take many seconds.
  bool warms_target = true;
  // For ChangeReplicas: the voters from which the sender derived `nodes`. Unless it is empty, the
  // operation is refused once they have changed, so a resent or concurrent request undoes no later
  // move. Replica IDs are never reused within a shard.
  std::vector<ReplicaId> expected_voters;
};

// Returns the IDs of all members except learners, in the order of the configuration.
std::vector<ReplicaId> list_voter_replicas(const raft::Configuration& configuration);

// Sends `request` to the shard that owns `key`, and returns its status after the operation. Returns
// Aborted during another operation, and FailedPrecondition if the shard's state forbids this one.
// An operation can still complete after its deadline.
void send_admin_request(Router& router, std::string_view key, const AdminRequest& request,
                        MonotonicTime deadline, Callback<absl::StatusOr<ShardStatus>> on_done);

// Returns an error if one of `new_nodes` must not receive a replica of `shard`.
using ValidateMembers =
    std::function<Task<absl::Status>(ShardDescriptor shard, std::vector<NodeId> new_nodes)>;

}  // namespace hivegraph::kv
