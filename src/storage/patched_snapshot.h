#pragma once

#include <memory>
#include <string_view>

#include "storage/engine.h"

namespace hivegraph::storage {

// Returns a view of `snapshot` with the changes of `change_list`, which it copies. Blocks.
absl::StatusOr<std::shared_ptr<const EngineSnapshot>> create_patched_snapshot(
    std::shared_ptr<const EngineSnapshot> snapshot, std::string_view change_list);

}  // namespace hivegraph::storage
