#pragma once

#include <rocksdb/merge_operator.h>

#include <memory>

namespace hivegraph::storage {

// Applies merge operands as patches. A patch that does not fit its value counts as corruption.
std::shared_ptr<rocksdb::MergeOperator> create_patch_operator();

}  // namespace hivegraph::storage
