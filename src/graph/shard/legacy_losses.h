// Replays the commands that store versions 5 and 6 logged during an unrepaired loss.
//
// Those versions accepted writes then, and stored tombstones and add records for the repair. The
// replicas of a killed cluster have applied different prefixes of such a log, so the rest must
// apply as it did before. No new command reaches this code: a leader converts the legacy phases
// before it proposes anything else, and sets no legacy bit of a WriteHeader.
#pragma once

#include <optional>

#include "graph/shard/shard_state.h"

namespace hivegraph::graph::legacy {

bool has_losses(const LossSet& loss_set);
// Leaves no legacy phase. Tombstones and add records stay as rows that nothing reads.
void convert_losses(LossSet& loss_set);
// For an update whose loss is LegacyCleaning or Repaired.
void advance_repair(ShardState& state, const LossUpdate& update);

// Whether a repair that has seen the reverse link of `edge`, and finds no index entry, removes that
// link. Returns nullopt if a key is not cached.
std::optional<bool> is_known_removed(const ShardState& state, const WriteCommand& command,
                                     const EdgeId& edge);
// Makes the read of a Begin that changes `edge`, whose logged effects include its result. Returns
// false if the key is not cached.
[[nodiscard]] bool observe_tombstone(const ShardState& state, const WriteHeader& header,
                                     const EdgeId& edge);
// For a removal with `version`.
void store_tombstone(ShardState& state, const WriteHeader& header, const EdgeId& edge,
                     uint64_t version);
// For a Commit, within ShardData::write_keys().
void store_add_record(kv::ShardData& data, const WriteHeader& header, const EdgeRecord& record);

}  // namespace hivegraph::graph::legacy
