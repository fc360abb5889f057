#pragma once

#include <rocksdb/table.h>

#include <memory>

namespace hivegraph::storage {

// While `block_cache_bytes` suffices, a new file gets one index block and one filter block, which
// stay in memory. Beyond that, it gets partitions of them, which are slower but can be evicted.
std::shared_ptr<rocksdb::TableFactory> create_table_factory(size_t block_cache_bytes);

}  // namespace hivegraph::storage
