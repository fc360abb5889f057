#include "storage/engine/bloom_filter.h"

#include "base/bytes.h"
#include "storage/engine/table_format.h"

namespace rocksdb {
// The hash is part of the table format, but no installed header declares it.
// NOLINTNEXTLINE(readability-identifier-naming)
uint64_t Hash64(const char* data, size_t size_bytes);
}  // namespace rocksdb

namespace hivegraph::storage {

uint64_t BloomFilter::hash_key(std::string_view key) {
  return rocksdb::Hash64(key.data(), key.size());
}

bool BloomFilter::is_hash_compatible() {
  constexpr size_t max_key_size_bytes = 300;  // The algorithm changes at several sizes up to 240.
  constexpr uint64_t expected_sum = 0xc4108ff4cd6c521d;
  uint64_t sum = 0;
  for (std::string key; key.size() < max_key_size_bytes;) {
    key.push_back(static_cast<char>(key.size()));
    sum += hash_key(key);
  }
  return sum == expected_sum;
}

BloomFilter::BloomFilter(std::string_view block) {
  constexpr uint16_t format_marker = 0x00ff;
  constexpr uint8_t max_probe_count = 30;
  ByteReader input(block);
  const std::string_view lines = input.read_bytes(block.size() / line_size_bytes * line_size_bytes);
  const auto marker = input.read_value<uint16_t>();
  const auto probe_count = input.read_value<uint8_t>();
  const auto reserved = input.read_value<uint16_t>();
  if (lines.empty() || marker != format_marker || probe_count > max_probe_count || reserved != 0 ||
      input.get_remaining().size() != block_trailer_size_bytes) {
    return;
  }
  lines_ = lines.data();
  line_count_ = lines.size() / line_size_bytes;
  probe_count_ = probe_count;
}

void BloomFilter::prefetch_block(std::string_view block, uint64_t hash) {
  BloomFilter filter;
  filter.lines_ = block.data();
  filter.line_count_ = block.size() / line_size_bytes;
  filter.prefetch_line(hash);
  __builtin_prefetch(block.data() + (filter.line_count_ * line_size_bytes));
}

bool BloomFilter::may_contain(uint64_t hash) const {
  constexpr uint32_t golden_ratio = 0x9e3779b9;
  const char* line = find_line(hash);
  uint32_t probe = hash >> 32;
  for (uint32_t index = 0; index < probe_count_; ++index, probe *= golden_ratio) {
    const uint32_t bit_index = probe >> 23;
    if (((line[bit_index / 8] >> (bit_index % 8)) & 1) == 0) return false;
  }
  return true;
}

}  // namespace hivegraph::storage
