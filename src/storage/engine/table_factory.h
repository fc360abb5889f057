#pragma once

#include <rocksdb/table.h>

#include <memory>

#include "storage/engine/error_latch.h"

namespace hivegraph::storage {

// New tables get a partitioned index and a Bloom filter. Only TableCatalog reads the filters.
// `memory_bytes` is the engine's. A failure to open a table sets `error_latch`.
std::shared_ptr<rocksdb::TableFactory> create_table_factory(size_t memory_bytes,
                                                            ErrorLatch& error_latch);

// Its readers cache no block and preload no partition.
std::shared_ptr<rocksdb::TableFactory> create_inspection_table_factory();

// Returns the size of the index blocks that the readers of `factory` keep for their iterators.
size_t get_cached_block_bytes(const rocksdb::TableFactory& factory);

}  // namespace hivegraph::storage
