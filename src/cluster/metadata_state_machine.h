#pragma once

#include <memory>

#include "kv/state_machine.h"

namespace hivegraph::cluster {

inline constexpr char metadata_key_prefix = 'm';
inline constexpr std::string_view metadata_key(&metadata_key_prefix, 1);

// Replicates a Metadata in a shard that has no keys and never splits. A write is a MetadataUpdate.
// A read is a MetadataVersion and yields the following ChangePage. Both fail with NotFound until an
// update has brought the settings.
std::unique_ptr<kv::StateMachine> create_metadata_state_machine(kv::Shard& shard);

}  // namespace hivegraph::cluster
