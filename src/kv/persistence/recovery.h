// Rebuilds the replicas of a node from its manifests and its log.
#pragma once

#include <absl/container/btree_map.h>

#include <span>

#include "kv/replica/records.h"
#include "kv/store_options.h"
#include "slices/slice_directory.h"

namespace hivegraph::kv {

// The replicas of a node, or of one of its reactors, as the disk holds them.
struct RecoveredState {
  absl::btree_map<ShardId, StoredReplica> replicas;
  ReactorState reactor_state;
  size_t log_size_bytes = 0;  // The memory of the entries that came from the log.
};

// The options with which a node's directory must be opened.
slices::SliceDirectoryOptions create_directory_options(std::string path,
                                                       const StoreOptions& options);

absl::StatusOr<RecoveredState> decode_manifests(std::span<const slices::Manifest> manifests);
// Takes the manifests of all reactors from `directory`.
absl::StatusOr<RecoveredState> read_checkpoints(slices::SliceDirectory& directory,
                                                size_t reactor_count);
// Replaces each reactor's manifest with its share of `state`, one at a time. No store may use
// `directory` yet. Blocks.
absl::Status write_checkpoints(slices::SliceDirectory& directory, const RecoveredState& state,
                               size_t reactor_count);
// Returns the share of each reactor.
std::vector<RecoveredState> distribute_replicas(RecoveredState state, size_t reactor_count);

// Returns DataLoss if an earlier write of the replica is missing.
absl::Status replay_write(LogRecord write, RecoveredState& state);

// Adds the Raft writes of one record of the shared log, except those that a checkpoint includes.
absl::Status replay_log_record(std::string_view bytes, RecoveredState& state);

}  // namespace hivegraph::kv
