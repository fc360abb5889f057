#pragma once

#include <rocksdb/db.h>

#include <array>
#include <atomic>
#include <string_view>
#include <thread>

#include "storage/memory_region.h"

namespace hivegraph::storage {

// An in-memory Bloom filter of all keys of a database, with one word for each key. Deleted keys
// stay in it until the next start, and its size is fixed: both only add false positives.
// Thread-safe.
class KeyFilter {
 public:
  // Adds keys in groups, so that their cache misses overlap. One thread at a time may use it.
  class Inserter {
   public:
    explicit Inserter(KeyFilter& filter) : filter_(filter) {}

    // The key is certain to be in the filter only after flush_keys().
    void add_key(std::string_view key);
    void flush_keys();

   private:
    KeyFilter& filter_;
    std::array<uint64_t, 64> hashes_{};
    size_t hash_count_ = 0;
  };

  // Scans the existing keys in the background. The caller inserts those that it writes from now on.
  KeyFilter(rocksdb::DB& database, size_t max_size_bytes);

  // Returns true for every key until the scan has completed.
  bool may_contain(std::string_view key) const;
  bool is_scanning() const { return is_scanning_; }

 private:
  std::atomic<uint64_t>& get_word(uint64_t hash) const;
  void add_existing_keys(rocksdb::DB& database, const std::stop_token& stop_token);

  MemoryRegion words_;
  std::atomic<bool> is_complete_ = false;
  std::atomic<bool> is_scanning_ = false;
  std::jthread scan_thread_;
};

}  // namespace hivegraph::storage
