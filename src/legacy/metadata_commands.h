// The translation of the metadata shard's commands. Their encoding has not changed, but below
// cluster version 4 a new name's ID was its index, and a new node inherited no state.
#pragma once

#include <string>
#include <string_view>

#include "cluster/metadata.h"

namespace hivegraph::legacy {

// `state` is the saved state of the shard's state machine, and can be empty.
cluster::Metadata load_metadata(std::string_view state);

// Returns a command with the effect that `command` had, and applies it to `metadata`.
std::string translate_metadata_command(std::string_view command, ClusterTime shard_time,
                                       cluster::Metadata& metadata);

}  // namespace hivegraph::legacy
