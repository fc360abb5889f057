#pragma once

#include <rocksdb/env.h>

#include <memory>

#include "storage/engine/table_guard.h"

namespace hivegraph::storage {

// Returns an environment on `file_system` that reads tables through `guard`, writes them with
// direct I/O, and creates private files.
//
// Once `error_latch` is set, it neither changes the manifest nor deletes or renames a file. So a
// compaction that has skipped rows never replaces its inputs. Any failure to update the manifest or
// CURRENT sets the latch: the next start can find either state, and needs the files of both.
std::unique_ptr<rocksdb::Env> create_guarded_environment(
    const std::shared_ptr<rocksdb::FileSystem>& file_system, TableGuard& guard,
    ErrorLatch& error_latch);

}  // namespace hivegraph::storage
