#pragma once

#include <rocksdb/db.h>

#include <array>
#include <atomic>
#include <mutex>
#include <optional>
#include <string_view>
#include <thread>

#include "storage/memory_region.h"

namespace hivegraph::storage {

// An in-memory Bloom filter of all keys of a database, with one word for each key. When it is full
// it gains a larger layer, so growth reads no key again. Deleted keys stay in it until the next
// start, and its size is bounded: both only add false positives. Thread-safe.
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
  KeyFilter(rocksdb::DB& database, size_t max_size_bytes, size_t base_size_bytes = 32 * mebibyte);

  // Returns true for every key until the scan has completed. That scan omits the keys of damaged
  // blocks, and any keys after the engine's ErrorLatch is set.
  bool may_contain(std::string_view key) const;
  bool is_scanning() const { return is_scanning_; }

 private:
  bool contains_hash(uint64_t hash) const;
  void count_new_keys(size_t key_count);
  void add_existing_keys(rocksdb::DB& database, const std::stop_token& stop_token);

  std::array<std::optional<MemoryRegion>, 8> layers_;
  std::atomic<size_t> layer_count_ = 1;
  std::mutex growth_mutex_;  // Guards the next two members.
  size_t newest_layer_key_count_ = 0;
  size_t remaining_size_bytes_;
  std::atomic<bool> is_complete_ = false;
  std::atomic<bool> is_scanning_ = false;
  std::jthread scan_thread_;
};

}  // namespace hivegraph::storage
