// Keeps on disk a replica whose acknowledged writes the shard's current history may lack. See
// docs/restored-disks.md for the files.
#pragma once

#include "kv/replica/records.h"
#include "kv/replica/store_context.h"

namespace hivegraph::kv {

// The start of the names that save_unconfirmed_entries() uses.
inline constexpr std::string_view unconfirmed_entries_prefix = "entries-";

// The start of the file `replica`, with the fields that all store versions share. The number of row
// files follows, unless it is zero.
struct SupersededReplica {
  struct State {
    ShardDescriptor descriptor;
  };
  struct Record {
    ReplicaName name;
    uint64_t log_sequence = 0;
    raft::PersistentState raft;
    std::optional<State> state;
  };

  Record record;
  std::string machine_state;
  // If true, a row file is a storage::MutationBatch of puts. Store versions 1 to 6 wrote the keys
  // and values of their engines instead, each with its length.
  bool has_logical_rows = false;
};

// Passes the rows of `replica`, and then its record, to `options.write_superseded_file`. Omits the
// rows of damaged pages and the deltas of damaged chunks. Can be repeated. Blocks.
absl::Status save_superseded_replica(const StoredReplica& replica,
                                     slices::SliceDirectory& directory,
                                     const StoreOptions& options);

// Saves only `record`, whose uncommitted entries are about to be discarded although they may have
// been acknowledged. Stops the node if that fails.
Task<> save_unconfirmed_entries(const StoreContext& context, ReplicaRecord record);

}  // namespace hivegraph::kv
