#pragma once

#include <rocksdb/env.h>

#include <memory>

#include "storage/engine/table_guard.h"

namespace hivegraph::storage {

// Returns the default environment, except that it reads tables through `guard`, writes them with
// direct I/O, creates private files, and refuses to change the manifest once `error_latch` is set.
// So a compaction that has skipped rows never replaces its inputs.
std::unique_ptr<rocksdb::Env> create_guarded_environment(TableGuard& guard,
                                                         const ErrorLatch& error_latch);

}  // namespace hivegraph::storage
