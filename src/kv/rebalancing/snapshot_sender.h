#pragma once

#include "kv/persistence/shard_scanner.h"
#include "kv/rebalancing/transfer.h"

namespace hivegraph::kv {

// Streams the sender's current state one chunk at a time, and resumes after a lost connection.
// Returns the snapshot's index once the receiver has installed it.
Task<absl::StatusOr<raft::Index>> send_snapshot(const Transfer& transfer, ShardScanner& scanner);

}  // namespace hivegraph::kv
