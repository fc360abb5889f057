// Assigns the IDs under which the data of each name is stored.
//
// A restore or `shard recover` can roll the registry back while other shards and the nodes' caches
// keep using its IDs, so the next free index is not a safe ID. A new name's ID is derived from the
// name instead: every history gives it the same one. Only the ID of an initial name, or of one from
// before cluster version 4, is its index. See journal/edge-type-ids.md.
#pragma once

#include "cluster/metadata.h"

namespace hivegraph::cluster {

// Returns an ID that no index can equal.
NameId hash_name(std::string_view name);
// Returns the ID to try if the hashed `id` is taken.
NameId get_next_hashed_id(NameId id);

// Appends `name`, which must be new, with `preferred_id` or else the next unused hashed ID.
void append_name(ClusterSettings& settings, const std::string& name, NameId preferred_id);

// Returns `received` with the names of `cached` appended whose name and ID are both unused in it.
ClusterSettings retain_cached_names(ClusterSettings received, const ClusterSettings& cached);

// Hashes the names, their order and their IDs.
uint64_t compute_name_fingerprint(const ClusterSettings& settings);

}  // namespace hivegraph::cluster
