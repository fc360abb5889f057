// The reads with which a leader checks the guards and the degree limit of an intent.
#pragma once

#include "graph/read_messages.h"

namespace hivegraph::graph {

// Orders the intents of all shards. A check waits only for checks of a lower rank, so there is no
// cycle of waits.
struct IntentRank {
  uint64_t version = 0;
  EdgeId edge;

  auto operator<=>(const IntentRank&) const = default;
};

// A request is ReadKind::CheckGuard or ReadKind::CountIndex, followed by the encoding of this.
struct ConditionRead {
  IntentRank reader;
  // The guard, or the greatest edge of the index that is counted.
  EdgeId edge;
  // For a count: intents with greater versions began after the reader's write.
  uint64_t max_awaited_version = UINT64_MAX;

  Key get_key() const { return get_edge_key(edge, /*time_ms=*/0, SectionKind::Index); }
};

// The reply to CheckGuard.
enum class GuardState : uint8_t {
  Absent,
  Present,
  // The guard has an intent of a higher rank whose own check is in progress. That check can have
  // missed the reader's intent, so the reader must yield to it.
  Contended,
  Lost,  // The guard's index entry is in a range with an unrepaired loss.
};

// The reply to CountIndex is the encoding of this. It excludes the reader's edge.
struct IndexCount {
  // The bounds over all outcomes of the undecided intents.
  uint64_t min_edge_count = 0;
  uint64_t max_edge_count = 0;
  uint64_t last_version = 0;            // Later intents of the shard have greater versions.
  std::optional<VertexId> next_target;  // Where the index continues in another shard.
  bool has_loss = false;                // The counted part has an unrepaired loss.
};

}  // namespace hivegraph::graph
