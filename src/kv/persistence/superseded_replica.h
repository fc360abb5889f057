// Keeps on disk a replica whose acknowledged writes the shard's current history may lack. See
// docs/restored-disks.md for the files.
#pragma once

#include "kv/persistence/shard_scanner.h"

namespace hivegraph::kv {

// Passes the keys that `engine` holds for `replica`, and then its records, to
// `options.write_superseded_file`. Omits damaged key ranges. Can be repeated. Blocks.
absl::Status save_superseded_replica(const StoredReplica& replica, storage::Engine& engine,
                                     const StoreOptions& options);

}  // namespace hivegraph::kv
