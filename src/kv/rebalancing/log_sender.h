#pragma once

#include "kv/rebalancing/transfer.h"

namespace hivegraph::kv {

// Sends the retained entries after `index` until Raft can continue from memory. Returns the index
// of the last entry that the receiver then holds.
Task<absl::StatusOr<raft::Index>> send_retained_log(const Transfer& transfer, raft::Index index);

}  // namespace hivegraph::kv
