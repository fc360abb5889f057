#pragma once

#include <cstdint>
#include <string_view>

namespace hivegraph::storage {

// A view of a filter block, in which all bits of a key lie in one line of 64 bytes.
class BloomFilter {
 public:
  static uint64_t hash_key(std::string_view key);
  // Whether the linked RocksDB's function computes the hash of the table format. Otherwise filters
  // would exclude stored keys.
  static bool is_hash_compatible();

  // An empty `block`, or one of another format, matches every key.
  explicit BloomFilter(std::string_view block = {});

  // Requests the memory that BloomFilter(block).may_contain(hash) reads, and reads none of it.
  static void prefetch_block(std::string_view block, uint64_t hash);
  void prefetch_line(uint64_t hash) const { __builtin_prefetch(find_line(hash)); }
  bool may_contain(uint64_t hash) const;

 private:
  static constexpr size_t line_size_bytes = 64;

  const char* find_line(uint64_t hash) const {
    return lines_ + ((((hash & UINT32_MAX) * line_count_) >> 32) * line_size_bytes);
  }

  const char* lines_ = nullptr;
  uint32_t line_count_ = 0;
  uint32_t probe_count_ = 0;
};

}  // namespace hivegraph::storage
