#pragma once

#include <absl/functional/function_ref.h>
#include <rocksdb/options.h>

#include "storage/engine/damage_registry.h"
#include "storage/engine/error_latch.h"

namespace hivegraph::storage {

// Reads single tables apart from their database and its caches. Thread-safe. The calls block, and
// return DataLoss if the table is missing or a part that opening it requires is damaged.
class TableInspector {
 public:
  explicit TableInspector(ErrorLatch& error_latch);

  // Returns the total size of the data blocks.
  absl::StatusOr<uint64_t> verify_metadata(const std::string& path) const;

  // Finds the damaged data and index blocks, except those for which `is_known` returns true, and
  // their ranges within `table_range`. The block at `damaged_offset` counts as damaged. Leaves
  // `table_name` empty.
  absl::StatusOr<TableDamage> find_damaged_blocks(
      const std::string& path, const KeyRange& table_range, uint64_t damaged_offset,
      absl::FunctionRef<bool(uint64_t offset)> is_known) const;

 private:
  ErrorLatch& error_latch_;
  rocksdb::Options options_;
};

}  // namespace hivegraph::storage
