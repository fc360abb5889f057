#include "storage/engine/table_factory.h"

#include <rocksdb/cache.h>
#include <rocksdb/filter_policy.h>

#include "storage/engine/rocksdb_adapter.h"
#include "storage/engine/table_file.h"
#include "storage/engine/table_format.h"

namespace hivegraph::storage {
namespace {

// Shares of `memory_bytes`. The second matters after a restart with less memory.
constexpr size_t max_pinned_percent_for_new_file = 60;
constexpr size_t max_pinned_percent = 90;

std::unique_ptr<rocksdb::TableFactory> create_block_based_factory(
    std::shared_ptr<rocksdb::Cache> block_cache, bool is_partitioned) {
  rocksdb::BlockBasedTableOptions options;
  options.block_cache = std::move(block_cache);
  options.cache_index_and_filter_blocks = true;
  if (is_partitioned) {
    options.index_type = rocksdb::BlockBasedTableOptions::kTwoLevelIndexSearch;
    options.partition_filters = true;
  } else {
    options.metadata_cache_options.unpartitioned_pinning = rocksdb::PinningTier::kAll;
  }
  options.filter_policy.reset(rocksdb::NewBloomFilterPolicy(10));
  options.optimize_filters_for_memory = true;
  options.index_block_restart_interval = 8;  // Enables delta encoding, which shrinks the index.
  options.block_size_deviation = 50;         // A large value mostly starts a block of its own.
  options.checksum = rocksdb::kXXH3;
  options.format_version = table_format_version;
  return std::unique_ptr<rocksdb::TableFactory>(rocksdb::NewBlockBasedTableFactory(options));
}

// Both factories read both formats.
class PinningTableFactory final : public BoundedTableFactory {
 public:
  PinningTableFactory(size_t memory_bytes, ErrorLatch* error_latch)
      : memory_bytes_(memory_bytes), error_latch_(error_latch) {}

  size_t get_used_bytes() const override {
    return pinning_cache_->GetUsage() + evicting_cache_->GetUsage();
  }

  const char* Name() const override { return kBlockBasedTableName(); }
  const Customizable* Inner() const override { return pinning_factory_.get(); }
  bool IsDeleteRangeSupported() const override { return true; }

  using TableFactory::NewTableReader;
  rocksdb::Status NewTableReader(const rocksdb::ReadOptions& read_options,
                                 const rocksdb::TableReaderOptions& options,
                                 std::unique_ptr<rocksdb::RandomAccessFileReader>&& file,
                                 uint64_t file_size, std::unique_ptr<rocksdb::TableReader>* reader,
                                 bool prefetches_metadata) const override {
    // RocksDB tolerates some failed reads here, and would keep the incomplete reader.
    const ReadScope scope(error_latch_ != nullptr ? ReadMode::Preload : ReadMode::Default);
    const bool is_pinned = is_pinned_share_below(max_pinned_percent);
    evicting_cache_->SetCapacity(
        memory_bytes_ -
        std::min(pinning_cache_->GetUsage(), memory_bytes_ / 100 * max_pinned_percent));
    rocksdb::Status status =
        (is_pinned ? pinning_factory_ : partitioning_factory_)
            ->NewTableReader(read_options, options, std::move(file), file_size, reader,
                             scope.mode == ReadMode::Preload && (is_pinned || prefetches_metadata));
    if (!status.ok() && error_latch_ != nullptr) error_latch_->set_error(convert_status(status));
    return status;
  }

  rocksdb::TableBuilder* NewTableBuilder(const rocksdb::TableBuilderOptions& options,
                                         rocksdb::WritableFileWriter* file) const override {
    const bool is_pinned = is_pinned_share_below(max_pinned_percent_for_new_file);
    return (is_pinned ? pinning_factory_ : partitioning_factory_)->NewTableBuilder(options, file);
  }

 private:
  bool is_pinned_share_below(size_t percent) const {
    return pinning_cache_->GetUsage() < memory_bytes_ / 100 * percent;
  }

  size_t memory_bytes_;
  ErrorLatch* error_latch_;  // Null for inspections.
  // Without capacity it holds only blocks that are in use. Values are cached above the engine, and
  // the lookup that precedes every read of a data block is fastest in a nearly empty cache.
  std::shared_ptr<rocksdb::Cache> pinning_cache_ = rocksdb::NewLRUCache(0, /*num_shard_bits=*/4);
  std::shared_ptr<rocksdb::Cache> evicting_cache_ =
      rocksdb::NewLRUCache(memory_bytes_, /*num_shard_bits=*/-1, /*strict_capacity_limit=*/false,
                           /*high_pri_pool_ratio=*/0.9);
  std::unique_ptr<rocksdb::TableFactory> pinning_factory_ =
      create_block_based_factory(pinning_cache_, /*is_partitioned=*/false);
  std::unique_ptr<rocksdb::TableFactory> partitioning_factory_ =
      create_block_based_factory(evicting_cache_, /*is_partitioned=*/true);
};

}  // namespace

std::shared_ptr<BoundedTableFactory> create_table_factory(size_t memory_bytes,
                                                          ErrorLatch& error_latch) {
  return std::make_shared<PinningTableFactory>(memory_bytes, &error_latch);
}

std::shared_ptr<rocksdb::TableFactory> create_inspection_table_factory() {
  return std::make_shared<PinningTableFactory>(/*memory_bytes=*/INT64_MAX, /*error_latch=*/nullptr);
}

}  // namespace hivegraph::storage
