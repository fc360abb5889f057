#include "storage/engine/block_size_policy.h"

#include <string>

namespace hivegraph::storage {
namespace {

// With keys of the maximum size, a block is still small enough for an asynchronous read.
constexpr size_t min_block_to_index_entry_ratio = 12;
constexpr size_t min_long_index_entry_bytes = 256;

class BlockSizePolicy final : public rocksdb::FlushBlockPolicy {
 public:
  BlockSizePolicy(const rocksdb::BlockBasedTableOptions& options,
                  const rocksdb::BlockBuilder& builder, std::atomic<bool>& has_long_index_entries)
      : default_policy_(
            rocksdb::FlushBlockBySizePolicyFactory().NewFlushBlockPolicy(options, builder)),
        restart_interval_(options.block_restart_interval),
        has_long_index_entries_(has_long_index_entries) {}

  // Returns whether the row starts a new block.
  bool Update(const rocksdb::Slice& key, const rocksdb::Slice& value) override {
    const size_t shared_bytes = key.difference_offset(previous_key_);
    previous_key_.assign(key.data(), key.size());
    const bool starts_block = default_policy_->Update(key, value) &&
                              block_size_bytes_ >= shared_bytes * min_block_to_index_entry_ratio;
    if (starts_block) block_size_bytes_ = 0;
    if (starts_block && shared_bytes >= min_long_index_entry_bytes) has_long_index_entries_ = true;
    block_size_bytes_ +=
        (shared_bytes / restart_interval_) + key.size() - shared_bytes + value.size();
    return starts_block;
  }

 private:
  const std::unique_ptr<FlushBlockPolicy> default_policy_;
  const size_t restart_interval_;  // One of this many keys is stored whole.
  std::atomic<bool>& has_long_index_entries_;
  std::string previous_key_;
  size_t block_size_bytes_ = 0;  // An estimate.
};

class BlockSizePolicyFactory final : public rocksdb::FlushBlockPolicyFactory {
 public:
  explicit BlockSizePolicyFactory(std::atomic<bool>& has_long_index_entries)
      : has_long_index_entries_(has_long_index_entries) {}

  const char* Name() const override { return "hivegraph.block_size"; }

  rocksdb::FlushBlockPolicy* NewFlushBlockPolicy(
      const rocksdb::BlockBasedTableOptions& options,
      const rocksdb::BlockBuilder& builder) const override {
    return new BlockSizePolicy(options, builder, has_long_index_entries_);
  }

 private:
  std::atomic<bool>& has_long_index_entries_;
};

}  // namespace

std::shared_ptr<rocksdb::FlushBlockPolicyFactory> create_block_size_policy_factory(
    std::atomic<bool>& has_long_index_entries) {
  return std::make_shared<BlockSizePolicyFactory>(has_long_index_entries);
}

}  // namespace hivegraph::storage
