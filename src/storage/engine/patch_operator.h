#pragma once

#include <rocksdb/merge_operator.h>

#include <memory>

#include "storage/engine/damage_registry.h"

namespace hivegraph::storage {

// Applies merge operands as patches. A patch that does not fit its value is an error, unless damage
// can have removed that value: no read returns the result then.
std::shared_ptr<rocksdb::MergeOperator> create_patch_operator(const DamageRegistry& registry);

}  // namespace hivegraph::storage
