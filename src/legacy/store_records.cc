#include "legacy/store_records.h"

#include <xxhash.h>

#include "base/codec.h"
#include "base/logging.h"
#include "kv/replica/log_record_format.h"
#include "storage/repeated_read.h"

namespace hivegraph::legacy {
namespace {

using LocalRecords = absl::btree_map<std::string, std::string>;

// A record's key is this byte, a LocalKeyKind and a shard ID.
constexpr char record_prefix = 'x';
// Replaces it in the key of each record's copy. By itself, it is a key once all have a copy.
constexpr char record_copy_prefix = 'y';

enum class LocalKeyKind : char {
  Ancestor = 'a',
  CopyFlag = 'c',
  Replica = 'r',
  StateMachine = 's',  // One part of the state. The key ends with its index.
  Tombstone = 't',
  ChangeExtents = 'x',  // The index of a reactor replaces the shard ID.
};

struct StoredShardState {
  kv::ShardDescriptor descriptor;
  uint32_t applied_command_count = 0;
  ClusterTime shard_time;
  kv::MergePhase merge_phase = kv::MergePhase::None;
  uint64_t merge_right_epoch = 0;
  raft::Position freeze_position;
  std::vector<raft::Position> recent_split_positions;
  int64_t size_bytes = 0;
  int64_t reserved = 0;
  bool is_size_measured = true;
  uint64_t source_epoch = 0;
  raft::Position source_position;
  raft::Term loss_record_term = 0;
  std::vector<std::pair<ShardId, raft::TermHistory>> merged_histories;
  ShardId source_shard{};
  bool has_presumed_loss = false;
};

struct StoredRecord {
  kv::ReplicaName name;
  uint64_t log_sequence = 0;
  raft::PersistentState raft;
  std::optional<StoredShardState> state;
};

std::pair<LocalKeyKind, ShardId> parse_record_key(std::string_view key) {
  ByteReader input(key.substr(1));
  return {input.read_value<LocalKeyKind>(), input.read_value<ShardId>()};
}

absl::StatusOr<LocalRecords> read_key_space(const EngineReader& engine, char prefix) {
  LocalRecords records;
  RETURN_IF_ERROR(engine.scan_values(kv::get_key_space_range(prefix),
                                     [&](std::string_view key, std::string_view value) {
                                       records[record_prefix + std::string(key.substr(1))] = value;
                                       return absl::OkStatus();
                                     }));
  return records;
}

absl::StatusOr<LocalRecords> read_local_records(const EngineReader& engine) {
  absl::StatusOr<LocalRecords> records =
      storage::repeat_on_data_loss([&] { return read_key_space(engine, record_prefix); });
  if (!absl::IsDataLoss(records.status())) return records;
  ASSIGN_OR_RETURN(LocalRecords copies, read_key_space(engine, record_copy_prefix));
  if (copies.erase(std::string(1, record_prefix)) == 0) return records;
  return copies;
}

absl::Status add_record(std::string_view key, std::string_view value, Checkpoint& checkpoint) {
  const auto [kind, shard] = parse_record_key(key);
  kv::ReactorState& reactor_state = checkpoint.state.reactor_state;
  switch (kind) {
    case LocalKeyKind::Ancestor: {
      ASSIGN_OR_RETURN(reactor_state.ancestors[shard], decode<kv::ShardDescriptor>(value));
      return absl::OkStatus();
    }
    case LocalKeyKind::CopyFlag:
      reactor_state.is_store_copy = true;
      return absl::OkStatus();
    case LocalKeyKind::Replica: {
      ASSIGN_OR_RETURN(DecodedRecord decoded, decode_replica_record(value));
      checkpoint.state.replicas[shard].record = std::move(decoded.record);
      checkpoint.applied_command_counts[shard] = decoded.applied_command_count;
      return absl::OkStatus();
    }
    case LocalKeyKind::StateMachine:
      checkpoint.state.replicas[shard].machine_state += value;
      return absl::OkStatus();
    case LocalKeyKind::Tombstone: {
      ASSIGN_OR_RETURN(const ReplicaId replica, decode<ReplicaId>(value));
      reactor_state.tombstones.raise(shard, replica);
      return absl::OkStatus();
    }
    case LocalKeyKind::ChangeExtents:
      return absl::OkStatus();
  }
  return absl::InternalError(fmt::format("the engine holds the unknown record {:?}", key));
}

// A change file also holds the latest states of its shards' state machines.
absl::Status apply_record_changes(FileSystem& file_system, const ChangeFile& file,
                                  LocalRecords& records) {
  ChangeSet changes;
  RETURN_IF_ERROR(
      visit_changes(file_system, file, [&](std::string_view key, std::string_view splice) {
        if (key.starts_with(record_prefix)) changes.add_change(key, splice);
      }));
  return changes.apply_changes(records);
}

}  // namespace

absl::StatusOr<DecodedRecord> decode_replica_record(std::string_view bytes) {
  ASSIGN_OR_RETURN(StoredRecord stored, decode<StoredRecord>(bytes));
  DecodedRecord decoded{{stored.name, stored.log_sequence, std::move(stored.raft)}};
  if (!stored.state) return decoded;
  const StoredShardState& state = *stored.state;
  decoded.applied_command_count = state.applied_command_count;
  decoded.record.state = {.descriptor = state.descriptor,
                          .shard_time = state.shard_time,
                          .merge_phase = state.merge_phase,
                          .merge_right_epoch = state.merge_right_epoch,
                          .freeze_position = state.freeze_position,
                          .recent_split_positions = state.recent_split_positions,
                          .source_epoch = state.source_epoch,
                          .source_position = state.source_position,
                          .loss_record_term = state.loss_record_term,
                          .merged_histories = state.merged_histories,
                          .source_shard = state.source_shard,
                          .has_presumed_loss = state.has_presumed_loss};
  return decoded;
}

absl::StatusOr<Checkpoint> read_checkpoint(FileSystem& file_system, const EngineReader& engine,
                                           const std::string& store_path, ReadMode mode) {
  ASSIGN_OR_RETURN(LocalRecords records, read_local_records(engine));
  Checkpoint checkpoint{.fingerprint = engine.get_commit_count()};
  std::vector<ChangeFile> files;
  for (const auto& [key, value] : records) {
    checkpoint.fingerprint =
        XXH3_64bits_withSeed(value.data(), value.size(), checkpoint.fingerprint);
    const auto [kind, reactor_index] = parse_record_key(key);
    if (kind != LocalKeyKind::ChangeExtents) continue;
    ChangeFile& file = files.emplace_back(fmt::format("{}/changes/{}", store_path, reactor_index));
    ASSIGN_OR_RETURN(file.extents, decode<std::vector<ChangeExtent>>(value));
  }
  std::set<ShardId> lost_shards;
  for (ChangeFile& file : files) {
    const absl::Status status = apply_record_changes(file_system, file, records);
    if (status.ok()) {
      checkpoint.change_files.push_back(std::move(file));
      continue;
    }
    std::set<ShardId>& shards = file.extents.back().dependent_shards;
    if (mode == ReadMode::Strict || !absl::IsDataLoss(status) || shards.empty()) return status;
    log_warning("{} shards need a damaged file: {}", shards.size(), std::string(status.message()));
    lost_shards.merge(shards);
  }
  for (auto& [key, value] : records) {
    RETURN_IF_ERROR(add_record(key, value, checkpoint));
    std::string().swap(value);
  }
  for (const ShardId shard : lost_shards) {
    checkpoint.state.replicas.erase(shard);
    checkpoint.has_lost_replicas = true;
  }
  return checkpoint;
}

// A record starts with a 32-bit number: zero for the format that is still current, one for the
// optional effects of applied entries, or else the length of a LogRecord in base/codec.h.
absl::Status visit_raft_writes(std::string_view bytes,
                               absl::FunctionRef<absl::Status(kv::LogRecord)> visit) {
  const auto format = ByteReader(bytes).read_value<uint32_t>();
  if (format == 0) return kv::visit_log_records(bytes, visit);
  for (ByteReader input(bytes); format != 1 && !input.empty();) {
    kv::LogRecord write;
    read_encoded(input, write);
    if (!input.ok()) return absl::InternalError("the log holds a malformed record");
    RETURN_IF_ERROR(visit(std::move(write)));
  }
  return absl::OkStatus();
}

}  // namespace hivegraph::legacy
