#pragma once

#include <rocksdb/table.h>

#include <memory>

namespace hivegraph::storage {

class BoundedTableFactory : public rocksdb::TableFactory {
 public:
  // The size of the blocks in memory.
  virtual size_t get_used_bytes() const = 0;
};

// While `memory_bytes` suffices, a new file gets one index block and one filter block, which
// stay in memory. Beyond that, it gets partitions of them, which are slower but can be evicted.
std::shared_ptr<BoundedTableFactory> create_table_factory(size_t memory_bytes);

}  // namespace hivegraph::storage
