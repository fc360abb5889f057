#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "graph/graph_options.h"
#include "graph/shard/intent_table.h"
#include "graph/shard/loss_set.h"
#include "graph/shard/outcome_table.h"
#include "graph/shard/seal_set.h"
#include "graph/shard/undecided_links.h"

namespace hivegraph::graph {

using Outcomes = absl::InlinedVector<Outcome, 16>;
using IntentList = absl::InlinedVector<Intent*, 2>;
using TypeClaims = absl::btree_map<EdgeType, uint64_t /*hash of the name*/>;

// A command can block between two edges, so that the keys of a bulk command need not all be cached
// at once. A checkpoint taken then holds the earlier edges and this record.
struct CommandProgress {
  uint32_t edge_index = 0;       // Of the next edge to apply. Zero between commands.
  ClusterTime expiry_watermark;  // When the command began.
};

// What the replicas of one reactor share.
struct ReactorMemory {
  ObjectPool<Intent> intents;
  OutcomeMemory outcomes;
};

// The state of one replica that its components share.
struct ShardState {
  kv::Shard& shard;
  const GraphOptions& options;

  // Replicated, as are the shard's keys.
  IntentTable intents;
  OutcomeTable outcomes;
  uint64_t last_version = 0;  // The greatest that the shard has assigned or prepared.
  CommandProgress command_progress;
  SealSet seals;
  LossSet loss_set;
  TypeClaims type_claims;

  // The results so far of the command in progress, for the leader.
  Outcomes command_outcomes;
  IntentList command_intents;

  uint32_t edge_index_limit = UINT32_MAX;  // See StateMachine::set_step_limit().

  // The removals that were undone since this replica was created.
  uint64_t undone_removal_count = 0;

  UndecidedLinkCache undecided_links;  // Empty unless the replica serves.

  ListStorage get_storage() const {
    return {shard.get_data(), shard.get_descriptor().range, options.max_block_link_count};
  }

  // Requests with an earlier expiry have expired. Deterministic, and never decreases for a key.
  ClusterTime get_expiry_watermark() const {
    return std::max(shard.get_shard_time(), ClusterTime(Duration(last_version)));
  }
};

}  // namespace hivegraph::graph
