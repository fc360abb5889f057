#pragma once

#include "kv/rebalancing/transfer.h"

namespace hivegraph::kv {

// Sends the leader's rows and state at its applied index, and returns that index once the receiver
// has installed them durably.
Task<absl::StatusOr<raft::Index>> send_snapshot(const Transfer& transfer);

}  // namespace hivegraph::kv
