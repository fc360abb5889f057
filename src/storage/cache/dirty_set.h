#pragma once

#include <boost/container/deque.hpp>

#include <array>
#include <atomic>
#include <string>

#include "storage/cache/cache_entry.h"
#include "storage/cache/pending_patches.h"
#include "storage/change_file.h"
#include "storage/patch.h"

namespace hivegraph::storage {

// Keys are divided by their hash into this many partitions, which are written back in turn.
inline constexpr size_t dirty_partition_count = 16;

// The entries of one partition that the engine lacks.
struct DirtyEntries {
  // Large blocks keep the block index in the processor's cache, and destruction short.
  using BlockOptions = boost::container::deque_options_t<boost::container::block_size<1024>>;

  boost::container::deque<const CacheEntry*, void, BlockOptions> entries;
  size_t entry_bytes = 0;
  size_t overhead_bytes = 0;  // Of the container, and of the sort in DirtySet::write_to().
};

// What a checkpoint saves: the values of the partitions that it writes back, and the recent changes
// of the others. Immutable, and usable on any thread until Cache::finish_checkpoint().
class DirtySet {
 public:
  // Whether some values may stay dirty, and need append_changes() to become durable.
  bool is_partial() const {
    return is_always_partial_ || count_written_partitions() < dirty_partition_count;
  }
  size_t count_written_partitions() const;

  // Sorts the values and the patches of uncached values, and adds them to `batch`. Blocks.
  absl::Status write_to(BatchWriter& batch) const;
  // Uses the first `dirty_partition_count` groups. Blocks.
  absl::Status append_changes(ChangeFile& file) const;

 private:
  friend class DirtyTracker;

  struct Partition {
    bool is_written_back = false;
    DirtyEntries values;
    ChangeListWriter changes;
  };

  std::array<Partition, dirty_partition_count> partitions_;
  PendingPatches patches_;
  bool is_always_partial_ = false;
  // Until the batch of write_to() sets this, no read of the engine reflects `patches_`.
  mutable std::atomic<bool> may_be_committed_ = false;
};

}  // namespace hivegraph::storage
