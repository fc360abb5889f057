#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <memory>
#include <vector>

#include "graph/bulk/bulk_state.h"
#include "graph/changes/shard_changes.h"
#include "graph/graph_options.h"
#include "graph/shard/intent_table.h"
#include "graph/shard/loss_set.h"
#include "graph/shard/outcome_table.h"
#include "graph/shard/property_types.h"
#include "graph/shard/seal_set.h"
#include "graph/shard/undecided_links.h"
#include "kv/state_machine.h"

namespace hivegraph::graph {

using Outcomes = absl::InlinedVector<Outcome, 16>;
using IntentList = absl::InlinedVector<Intent*, 2>;
using ListSet = absl::flat_hash_set<ListId>;
using TypeClaims = absl::btree_map<EdgeType, uint64_t /*hash of the name*/>;

// A command of store versions 1 to 6 applies edge by edge, and a checkpoint can divide it. That
// holds the earlier edges and this record. Only legacy/ changes it.
struct LegacyCommandProgress {
  uint32_t edge_index = 0;       // Of the next edge to apply. Zero between commands.
  ClusterTime expiry_watermark;  // When the command began.
};

// What the replicas of one reactor share.
struct ReactorMemory {
  ObjectPool<Intent> intents;
  OutcomeMemory outcomes;
  ChangeTotals changes;
};

// The state of one replica that its components share.
struct ShardState {
  kv::Shard& shard;
  const GraphOptions& options;

  // Replicated, as are the shard's rows.
  IntentTable intents;
  OutcomeTable outcomes;
  uint64_t last_version = 0;  // The greatest that the shard has assigned or prepared.
  BulkState bulk;
  LegacyCommandProgress legacy_progress;
  SealSet seals;
  LossSet loss_set;
  TypeClaims type_claims;
  PropertyTypes property_types;
  ShardChanges changes;

  // For each vertex scan in progress, the forward lists of the writes undone since its start.
  std::vector<std::weak_ptr<ListSet>> undone_lists;

  UndecidedLinkCache undecided_links;  // Empty unless the replica serves.

  // Requests with an earlier expiry have expired. Deterministic, and never decreases for a key.
  ClusterTime get_expiry_watermark() const {
    return std::max(shard.get_shard_time(), ClusterTime(Duration(last_version)));
  }
};

}  // namespace hivegraph::graph
