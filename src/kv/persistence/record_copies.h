// Every replica of a store depends on the local records, so the engine holds each of them twice.
#pragma once

#include "storage/engine.h"

namespace hivegraph::kv {

// Rewrites the copies if they are damaged, or if the store was written without them. Blocks.
absl::Status restore_record_copies(storage::Engine& engine);

// Rewrites damaged local records from their copies. Returns DataLoss if one has no intact copy.
// Blocks.
absl::Status restore_local_records(storage::Engine& engine);

}  // namespace hivegraph::kv
