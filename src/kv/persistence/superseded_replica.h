// Keeps on disk a replica whose acknowledged writes the shard's current history may lack. See
// docs/restored-disks.md for the files.
#pragma once

#include "kv/persistence/shard_scanner.h"

namespace hivegraph::kv {

// The start of the names that save_unconfirmed_entries() uses.
inline constexpr std::string_view unconfirmed_entries_prefix = "entries-";

// Passes the keys that `engine` holds for `replica`, and then its records, to
// `options.write_superseded_file`. Omits damaged key ranges. Can be repeated. Blocks.
absl::Status save_superseded_replica(const StoredReplica& replica, storage::Engine& engine,
                                     const StoreOptions& options);

// Saves only `record`, whose uncommitted entries are about to be discarded although they may have
// been acknowledged. Stops the node if that fails.
Task<> save_unconfirmed_entries(const StoreContext& context, ReplicaRecord record);

}  // namespace hivegraph::kv
