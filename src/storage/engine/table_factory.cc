#include "storage/engine/table_factory.h"

#include <rocksdb/cache.h>
#include <rocksdb/filter_policy.h>

#include "storage/engine/nonblocking_reads.h"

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
  return std::unique_ptr<rocksdb::TableFactory>(rocksdb::NewBlockBasedTableFactory(options));
}

// Both factories read both formats.
class PinningTableFactory final : public BoundedTableFactory {
 public:
  explicit PinningTableFactory(size_t memory_bytes) : memory_bytes_(memory_bytes) {}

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
    const ReadScope scope(ReadMode::Blocking);
    const bool is_pinned = is_pinned_share_below(max_pinned_percent);
    evicting_cache_->SetCapacity(
        memory_bytes_ -
        std::min(pinning_cache_->GetUsage(), memory_bytes_ / 100 * max_pinned_percent));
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
    return pinning_cache_->GetUsage() < memory_bytes_ / 100 * percent;
  }

  size_t memory_bytes_;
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

std::shared_ptr<BoundedTableFactory> create_table_factory(size_t memory_bytes) {
  return std::make_shared<PinningTableFactory>(memory_bytes);
}

}  // namespace hivegraph::storage
