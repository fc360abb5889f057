#include "storage/engine/table_factory.h"

#include <rocksdb/cache.h>
#include <rocksdb/filter_policy.h>

#include "storage/engine/nonblocking_reads.h"

namespace hivegraph::storage {
namespace {

// Shares of the block cache. The second matters after a restart with less memory.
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
  return std::unique_ptr<rocksdb::TableFactory>(rocksdb::NewBlockBasedTableFactory(options));
}

// Both factories read both formats.
class PinningTableFactory final : public rocksdb::TableFactory {
 public:
  // Values are cached above the engine, so index and filter blocks get most of the block cache.
  // It has few shards, because each must hold whole index blocks.
  explicit PinningTableFactory(size_t block_cache_bytes)
      : block_cache_(rocksdb::NewLRUCache(block_cache_bytes, /*num_shard_bits=*/2,
                                          /*strict_capacity_limit=*/false,
                                          /*high_pri_pool_ratio=*/0.9)),
        pinning_factory_(create_block_based_factory(block_cache_, /*is_partitioned=*/false)),
        partitioning_factory_(create_block_based_factory(block_cache_, /*is_partitioned=*/true)) {}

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
    const ReadScope scope(ReadMode::Blocking);
    const bool is_pinned = is_pinned_share_below(max_pinned_percent);
    return (is_pinned ? pinning_factory_ : partitioning_factory_)
        ->NewTableReader(read_options, options, std::move(file), file_size, reader,
                         is_pinned || prefetches_metadata);
  }

  rocksdb::TableBuilder* NewTableBuilder(const rocksdb::TableBuilderOptions& options,
                                         rocksdb::WritableFileWriter* file) const override {
    const bool is_pinned = is_pinned_share_below(max_pinned_percent_for_new_file);
    return (is_pinned ? pinning_factory_ : partitioning_factory_)->NewTableBuilder(options, file);
  }

 private:
  bool is_pinned_share_below(size_t percent) const {
    return block_cache_->GetPinnedUsage() < block_cache_->GetCapacity() / 100 * percent;
  }

  std::shared_ptr<rocksdb::Cache> block_cache_;
  std::unique_ptr<TableFactory> pinning_factory_;
  std::unique_ptr<TableFactory> partitioning_factory_;
};

}  // namespace

std::shared_ptr<rocksdb::TableFactory> create_table_factory(size_t block_cache_bytes) {
  return std::make_shared<PinningTableFactory>(block_cache_bytes);
}

}  // namespace hivegraph::storage
