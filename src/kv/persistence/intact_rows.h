#pragma once

#include "storage/engine.h"

namespace hivegraph::kv {

// Passes `visit` the rows of `range` outside the damaged ranges, in parts as read_first_rows()
// returns them. The engine knows all damage of `range` afterwards. Blocks.
absl::Status visit_intact_rows(storage::Engine& engine, const KeyRange& range,
                               absl::FunctionRef<absl::Status(std::string_view rows)> visit);

// The same without a visitor.
absl::Status find_damage(storage::Engine& engine, const KeyRange& range);

}  // namespace hivegraph::kv
