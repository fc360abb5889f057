#pragma once

#include <rocksdb/flush_block_policy.h>

#include <atomic>
#include <memory>

namespace hivegraph::storage {

// Ends data blocks as RocksDB does, but not before a block is many times as large as its index
// entry. That entry holds the prefix that the keys on both sides of the block's end share. Sets
// `has_long_index_entries` once such an entry is a large part of a page.
std::shared_ptr<rocksdb::FlushBlockPolicyFactory> create_block_size_policy_factory(
    std::atomic<bool>& has_long_index_entries);

}  // namespace hivegraph::storage
