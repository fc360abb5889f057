#include "storage/engine/table_factory.h"

#include <rocksdb/cache.h>
#include <rocksdb/filter_policy.h>

#include "storage/engine/block_size_policy.h"
#include "storage/engine/rocksdb_adapter.h"
#include "storage/engine/table_file.h"
#include "storage/engine/table_format.h"

namespace hivegraph::storage {
namespace {

// An unpartitioned filter is faster, but building it takes 8 bytes for each key of its table.
constexpr size_t min_memory_bytes_for_whole_filters = 32 * mebibyte;

// A lookup consults the filters of all newer runs, so their false positives add up. The oldest run
// holds most keys, and its filter matters only for absent ones.
class TieredFilterPolicy final : public rocksdb::FilterPolicy {
 public:
  const char* Name() const override { return oldest_run_policy_->Name(); }
  const char* CompatibilityName() const override { return oldest_run_policy_->CompatibilityName(); }

  rocksdb::FilterBitsBuilder* GetBuilderWithContext(
      const rocksdb::FilterBuildingContext& context) const override {
    return (context.is_bottommost ? oldest_run_policy_ : newer_run_policy_)
        ->GetBuilderWithContext(context);
  }

  rocksdb::FilterBitsReader* GetFilterBitsReader(const rocksdb::Slice& content) const override {
    return oldest_run_policy_->GetFilterBitsReader(content);
  }

 private:
  // Bits for each key, for 1% and 0.1% of false positives.
  std::unique_ptr<const FilterPolicy> oldest_run_policy_{rocksdb::NewBloomFilterPolicy(10)};
  std::unique_ptr<const FilterPolicy> newer_run_policy_{rocksdb::NewBloomFilterPolicy(16)};
};

rocksdb::BlockBasedTableOptions make_reader_options(std::shared_ptr<rocksdb::Cache> block_cache,
                                                    bool pins_top_level) {
  rocksdb::BlockBasedTableOptions options;
  options.block_cache = std::move(block_cache);
  options.pin_top_level_index_and_filter = pins_top_level;
  options.cache_index_and_filter_blocks = true;
  return options;
}

rocksdb::BlockBasedTableOptions make_builder_options(size_t memory_bytes,
                                                     bool has_long_index_entries) {
  rocksdb::BlockBasedTableOptions options;
  options.no_block_cache = true;
  options.index_type = rocksdb::BlockBasedTableOptions::kTwoLevelIndexSearch;
  options.partition_filters = memory_bytes < min_memory_bytes_for_whole_filters;
  options.filter_policy = std::make_shared<TieredFilterPolicy>();
  options.index_block_restart_interval = 8;  // Enables delta encoding, which shrinks the index.
  options.block_size_deviation = 50;         // A large value mostly starts a block of its own.
  // A builder holds several whole keys for each index partition until its table is finished.
  if (has_long_index_entries) options.metadata_block_size = 32 * kibibyte;
  options.checksum = rocksdb::kXXH3;
  options.format_version = table_format_version;
  return options;
}

class GuardedTableFactory final : public rocksdb::TableFactory {
 public:
  GuardedTableFactory(size_t memory_bytes, ErrorLatch* error_latch)
      : error_latch_(error_latch),
        max_pinned_bytes_(memory_bytes / 8),
        block_cache_(
            rocksdb::NewLRUCache(get_block_cache_bytes(memory_bytes), /*num_shard_bits=*/2)),
        reader_factory_(rocksdb::NewBlockBasedTableFactory(
            make_reader_options(block_cache_, /*pins_top_level=*/true))),
        unpinned_reader_factory_(rocksdb::NewBlockBasedTableFactory(
            make_reader_options(block_cache_, /*pins_top_level=*/false))),
        builder_factory_(create_builder_factory(
            make_builder_options(memory_bytes, /*has_long_index_entries=*/false))),
        long_key_builder_factory_(create_builder_factory(
            make_builder_options(memory_bytes, /*has_long_index_entries=*/true))) {}

  const char* Name() const override { return kBlockBasedTableName(); }
  const Customizable* Inner() const override { return reader_factory_.get(); }
  bool IsDeleteRangeSupported() const override { return true; }

  using TableFactory::NewTableReader;
  rocksdb::Status NewTableReader(const rocksdb::ReadOptions& read_options,
                                 const rocksdb::TableReaderOptions& options,
                                 std::unique_ptr<rocksdb::RandomAccessFileReader>&& file,
                                 uint64_t file_size, std::unique_ptr<rocksdb::TableReader>* reader,
                                 bool /*prefetches_metadata*/) const override {
    // RocksDB tolerates some failed reads here, and would keep the incomplete reader.
    const ReadScope scope(error_latch_ != nullptr ? ReadMode::Preload : ReadMode::Default);
    // The top-level indexes of open tables can exceed the block cache's capacity.
    const TableFactory& factory = block_cache_->GetPinnedUsage() <= max_pinned_bytes_
                                      ? *reader_factory_
                                      : *unpinned_reader_factory_;
    rocksdb::Status status =
        factory.NewTableReader(read_options, options, std::move(file), file_size, reader,
                               /*prefetch_index_and_filter_in_cache=*/false);
    if (!status.ok() && error_latch_ != nullptr) error_latch_->set_error(convert_status(status));
    return status;
  }

  rocksdb::TableBuilder* NewTableBuilder(const rocksdb::TableBuilderOptions& options,
                                         rocksdb::WritableFileWriter* file) const override {
    return (has_long_index_entries_ ? long_key_builder_factory_ : builder_factory_)
        ->NewTableBuilder(options, file);
  }

 private:
  TableFactory* create_builder_factory(rocksdb::BlockBasedTableOptions options) {
    options.flush_block_policy_factory = create_block_size_policy_factory(has_long_index_entries_);
    return rocksdb::NewBlockBasedTableFactory(options);
  }

  std::atomic<bool> has_long_index_entries_ = false;  // In any table that this factory has built.
  ErrorLatch* error_latch_;                           // Null for inspections.
  const size_t max_pinned_bytes_;
  const std::shared_ptr<rocksdb::Cache> block_cache_;
  const std::unique_ptr<TableFactory> reader_factory_;
  const std::unique_ptr<TableFactory> unpinned_reader_factory_;
  const std::unique_ptr<TableFactory> builder_factory_;
  const std::unique_ptr<TableFactory> long_key_builder_factory_;
};

}  // namespace

std::shared_ptr<rocksdb::TableFactory> create_table_factory(size_t memory_bytes,
                                                            ErrorLatch& error_latch) {
  return std::make_shared<GuardedTableFactory>(memory_bytes, &error_latch);
}

std::shared_ptr<rocksdb::TableFactory> create_inspection_table_factory() {
  return std::make_shared<GuardedTableFactory>(/*memory_bytes=*/0, /*error_latch=*/nullptr);
}

size_t get_cached_block_bytes(const rocksdb::TableFactory& factory) {
  return factory.GetOptions<rocksdb::BlockBasedTableOptions>()->block_cache->GetUsage();
}

}  // namespace hivegraph::storage
