#pragma once

#include <memory>
#include <vector>

#include "kv/shard_data.h"
#include "storage/engine.h"

namespace hivegraph::kv {

// The keys of stored replicas: an engine's, and other replicas' in place of its damaged ones.
struct StoredRows {
  std::shared_ptr<const storage::EngineSnapshot> snapshot;
  std::vector<KeyRange> replaced_ranges;  // The snapshot is ignored in these.
  DetachedRows changed_rows;              // They take precedence over the snapshot.

  // Visits the present keys of `range` in ascending order. Blocks.
  absl::Status scan_rows(const KeyRange& range, storage::ScanVisitor visit) const;
};

}  // namespace hivegraph::kv
