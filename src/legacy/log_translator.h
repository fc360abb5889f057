// Translates the unapplied entries of store versions 1 to 6, entry for entry.
//
// A killed replica cannot know which of its entries have committed, so none takes effect here. They
// apply to scratch copies of the rows and the state machines, which supply the observations that
// the current commands hold. Those depend only on the preceding entries, so replicas with different
// checkpoints translate an entry alike.
#pragma once

#include <span>

#include "graph/graph_options.h"
#include "graph/shard/property_types.h"
#include "kv/persistence/untranslated_run.h"
#include "kv/replica/records.h"
#include "legacy/scratch_rows.h"

namespace hivegraph::legacy {

struct OldReplica {
  kv::StoredReplica* stored = nullptr;  // With converted rows, and all entries of the log.
  uint32_t applied_command_count = 0;   // See DecodedRecord.
  graph::PropertyTypes property_types;
};

struct RangeChange {
  ShardId right_shard{};
  bool is_merge = false;  // Or else a split.
};

// Returns nullopt unless `entry` splits off or absorbs a shard.
std::optional<RangeChange> find_range_change(const raft::Entry& entry);

// Translates the entries and the states of `replicas`, which must include the related shards.
// `rows` must be new. An entry that the checkpoint has partly applied is finished, and leaves the
// log.
//
// From the first entry that needs damaged or missing rows on, a log stays untranslated, and its
// replica awaits a snapshot. Returns whether it has translated all entries. Blocks.
absl::StatusOr<bool> translate_logs(std::span<const OldReplica> replicas, ScratchRows& rows,
                                    slices::SliceDirectory& directory,
                                    const graph::GraphOptions& options);

// Applies such entries for a recovery. It caches up to about `cache_bytes` of rows. Blocks.
absl::Status apply_untranslated_run(kv::UntranslatedRun& run, const graph::GraphOptions& options,
                                    size_t cache_bytes);

}  // namespace hivegraph::legacy
