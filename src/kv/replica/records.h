// What a store keeps on disk besides the shards' rows: the states in its manifests, and the records
// of its log.
#pragma once

#include <absl/strings/cord.h>

#include <cstdint>
#include <limits>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/status.h"
#include "kv/descriptor.h"
#include "raft/term_history.h"
#include "slices/slice_image.h"

namespace hivegraph::kv {

// A merge is a two-phase commit that the left shard coordinates; see shard_merge.h.
enum class MergePhase : uint8_t {
  None,
  Preparing,  // Of the left shard, which may have asked the right one to freeze.
  Aborting,   // Of the left shard, which must unfreeze the right one.
  Frozen,     // Of the right shard, which neither serves nor changes.
};

// The applied state of a shard, apart from its keys and its state machine's memory.
struct ShardState {
  ShardDescriptor descriptor;
  ClusterTime shard_time;
  MergePhase merge_phase = MergePhase::None;
  uint64_t merge_right_epoch = 0;                      // While preparing or aborting.
  raft::Position freeze_position;                      // While frozen.
  std::vector<raft::Position> recent_split_positions;  // Oldest first.
  // For a remnant: the epoch and the last log position of the replica from which it was cut.
  uint64_t source_epoch = 0;
  raft::Position source_position;
  raft::Term loss_record_term = 0;  // Of the last entry that called Shard::record_loss().
  // Of the shards that this one and its ancestors have absorbed most recently, oldest first.
  std::vector<std::pair<ShardId, raft::TermHistory>> merged_histories;
  ShardId source_shard{};          // The shard of `source_position`. Zero if unknown.
  bool has_presumed_loss = false;  // See Shard. It can differ between the replicas.
  // The `shard_time` of the merge of each of `merged_histories`. Empty before store version 7.
  std::vector<ClusterTime> merge_times;
};

struct ReplicaName {
  ShardId shard{};
  ReplicaId replica{};
  Lane lane{};
};

// A replica as of a checkpoint. It includes the unapplied entries, so no earlier log is needed.
struct ReplicaRecord {
  ReplicaName name;
  uint64_t log_sequence = 0;  // Of the last LogRecord that this record includes.
  raft::PersistentState raft;
  std::optional<ShardState> state;  // Absent while the replica is uninitialized.

  // Sets the applied state and its position. Keeps the vote unless the term rises.
  void set_state(ShardState new_state, raft::Position position);
};

// One Raft write. A record of the shared log is a sequence of these.
struct LogRecord {
  ReplicaName name;
  uint64_t log_sequence = 0;  // Counts the records of one replica.
  raft::HardState hard_state;
  raft::Index commit_index = 0;
  std::vector<raft::Entry> entries;
};

// A whole replica at one point of its log. It keeps the files of its rows from deletion.
struct StoredReplica {
  ReplicaRecord record;
  std::string machine_state;  // The result of StateMachine::save_state().
  // Only its slices, range and damage flag count. The range is that of the descriptor, or else the
  // replica has no rows.
  slices::ShardImage rows;
};

// The state of a replica in a manifest: the encoded record, and then the state machine's state.
absl::Cord encode_replica_state(const ReplicaRecord& record, absl::Cord machine_state);
// These two convert to and from an element of a manifest. The second returns Internal if the state
// is malformed.
slices::ShardImage create_shard_image(const StoredReplica& replica);
// The same without the state.
slices::ShardImage create_row_image(const StoredReplica& replica);
absl::StatusOr<StoredReplica> decode_shard_image(slices::ShardImage image);

// The tombstone of a shard that was merged away, of which no replica can exist again.
inline constexpr ReplicaId merged_shard_tombstone{std::numeric_limits<uint32_t>::max()};

// The destroyed replicas, which must never be created again because they have forgotten their
// votes.
struct Tombstones {
  // Marks the shard's replicas up to `replica` as destroyed, and returns the greatest such ID.
  ReplicaId raise(ShardId shard, ReplicaId replica);
  bool covers(const ReplicaName& name) const;

  std::map<ShardId, ReplicaId> replica_ids;
};

// What a manifest holds besides its replicas, encoded by base/codec.h.
struct ReactorState {
  Tombstones tombstones;
  bool is_store_copy = false;                    // Whether the store has ever been a copy.
  std::map<ShardId, ShardDescriptor> ancestors;  // See ShardLineage.
};

}  // namespace hivegraph::kv
