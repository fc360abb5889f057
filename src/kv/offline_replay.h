// Applies a log that does not fit in memory, as after a restart with a lower limit.
//
// Each step reads a part of the log, applies the entries that were committed by its end, and writes
// a checkpoint, which the previous process could have written at that point too. No step changes
// the log or a vote, so any interruption is safe. See journal/unbounded-log.md.
#pragma once

#include "kv/store_options.h"
#include "storage/log.h"

namespace hivegraph::kv {

// Leaves the rest to an ordinary replay if a replica is damaged or the disk is full.
// `slice_directory` must not be open. Blocks.
absl::Status replay_log_offline(FileSystem& file_system, const std::string& slice_directory,
                                const storage::LogOptions& log_options, StoreOptions options);

}  // namespace hivegraph::kv
