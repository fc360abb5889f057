// What a store of versions 1 to 6 keeps besides its shards' keys: checkpoint records in the engine,
// and log records.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "kv/persistence/recovery.h"
#include "legacy/change_files.h"

namespace hivegraph::legacy {

struct DecodedRecord {
  kv::ReplicaRecord record;
  // A cache miss could interrupt an entry. This many commands of the next entry are applied.
  uint32_t applied_command_count = 0;
};

// The entries of the result are untranslated.
absl::StatusOr<DecodedRecord> decode_replica_record(std::string_view bytes);

struct Checkpoint {
  kv::RecoveredState state;  // Without rows, and with untranslated entries.
  std::map<ShardId, uint32_t> applied_command_counts;
  std::vector<ChangeFile> change_files;
  // Differs if the old program has written another checkpoint.
  uint64_t fingerprint = 0;
  // Whether `state` lacks replicas because of a damaged change file.
  bool has_lost_replicas = false;
};

enum class ReadMode : uint8_t {
  Strict,   // Returns DataLoss unless the store can run as the same node.
  Salvage,  // For a retired store: omits what is lost.
};

// Blocks.
absl::StatusOr<Checkpoint> read_checkpoint(FileSystem& file_system, const EngineReader& engine,
                                           const std::string& store_path, ReadMode mode);

// Visits the Raft writes in one record of the shared log.
absl::Status visit_raft_writes(std::string_view bytes,
                               absl::FunctionRef<absl::Status(kv::LogRecord)> visit);

}  // namespace hivegraph::legacy
