// What a store keeps on disk besides the shards' keys: checkpoint records in the engine, under
// `local_key_prefix`, and log records.
#pragma once

#include <absl/strings/cord.h>

#include <cstdint>
#include <limits>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "kv/descriptor.h"
#include "raft/term_history.h"
#include "storage/change_file.h"
#include "storage/engine.h"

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
  // A cache miss can interrupt an entry. This many commands of the next entry are applied.
  uint32_t applied_command_count = 0;
  ClusterTime shard_time;
  MergePhase merge_phase = MergePhase::None;
  uint64_t merge_right_epoch = 0;                      // While preparing or aborting.
  raft::Position freeze_position;                      // While frozen.
  std::vector<raft::Position> recent_split_positions;  // Oldest first.
  // An estimate that may differ between replicas.
  int64_t size_bytes = 0;
  int64_t reserved = 0;  // Keeps the stored layout of version 1.
  bool is_size_measured = true;
  // For a remnant: the epoch and the last log position of the replica from which it was cut.
  uint64_t source_epoch = 0;
  raft::Position source_position;
  raft::Term loss_record_term = 0;  // Of the last entry that called Shard::record_loss().
  // Of the shards that this one and its ancestors have absorbed most recently, oldest first.
  std::vector<std::pair<ShardId, raft::TermHistory>> merged_histories;
  ShardId source_shard{};          // The shard of `source_position`. Zero if unknown.
  bool has_presumed_loss = false;  // See Shard. It can differ between the replicas.
  // Of the applied commands of the next entry, as a storage::MutationBatch. See RowAdapter.
  std::string pending_mutations;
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

// Replaces `local_key_prefix` in the key of each local record's copy. See record_copies.h.
inline constexpr char record_copy_prefix = local_key_prefix + 1;

enum class LocalKeyKind : char {
  Ancestor = 'a',      // A ShardDescriptor that ShardLineage has recorded
  CopyFlag = 'c',      // Present if the store was ever a copy. Its shard ID is zero.
  Replica = 'r',       // ReplicaRecord
  StateMachine = 's',  // The result of StateMachine::save_state
  Tombstone = 't',     // The greatest ReplicaId of the shard that this node has destroyed
  // Those of one reactor's ChangeFile, whose index replaces the shard ID. It follows all other
  // keys.
  ChangeExtents = 'x',
};

// The tombstone of a shard that was merged away, of which no replica can exist again.
inline constexpr ReplicaId merged_shard_tombstone{std::numeric_limits<uint32_t>::max()};

std::string make_local_key(LocalKeyKind kind, ShardId shard);
std::optional<std::pair<LocalKeyKind, ShardId>> parse_local_key(std::string_view key);

std::string get_change_file_path(const std::string& parent_directory, size_t reactor_index);

// Changes of local records that must reach the engine in one batch.
class LocalWrites {
 public:
  void put_replica(const ReplicaRecord& record, absl::Cord machine_state);
  void put_record(const ReplicaRecord& record);  // Keeps the state of the state machine.
  void remove_replica(ShardId shard, ReplicaId tombstone);
  void set_copy_flag();
  void put_ancestor(const ShardDescriptor& descriptor);
  void remove_ancestor(ShardId shard);
  void put_change_extents(size_t reactor_index, const std::vector<storage::ChangeExtent>& extents);
  void put_value(std::string_view local_key, std::string_view value);
  // Those of `later` take precedence.
  void add_writes(LocalWrites later);

  // The shards of a checkpoint that need its change file.
  void add_dependent_shard(ShardId shard) { dependent_shards_.insert(shard); }
  const std::set<ShardId>& get_dependent_shards() const { return dependent_shards_; }
  // Removes the states of their state machines, and returns them as a change list.
  absl::Cord extract_machine_states();

  // Adds the records and their copies to `batch`, after its replicated keys, and commits it.
  // Blocks.
  absl::Status commit(storage::BatchWriter& batch);

 private:
  std::map<std::string, absl::Cord> values_;
  std::set<ShardId> dependent_shards_;
};

}  // namespace hivegraph::kv
