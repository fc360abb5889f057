#pragma once

#include <rocksdb/table.h>

#include <memory>

#include "storage/engine/error_latch.h"

namespace hivegraph::storage {

class BoundedTableFactory : public rocksdb::TableFactory {
 public:
  // The size of the blocks in memory.
  virtual size_t get_used_bytes() const = 0;
};

// While `memory_bytes` suffices, a new file gets one index block and one filter block, which
// stay in memory. Beyond that, it gets partitions of them, which are slower but can be evicted.
// A failure to open a table sets `error_latch`.
std::shared_ptr<BoundedTableFactory> create_table_factory(size_t memory_bytes,
                                                          ErrorLatch& error_latch);

// Its readers cache no block and preload no partition.
std::shared_ptr<rocksdb::TableFactory> create_inspection_table_factory();

}  // namespace hivegraph::storage
