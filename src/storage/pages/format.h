// The stored format of the page engine. A checksum is stored in the referrer, because a stale or
// misdirected page would pass a checksum of its own.
#pragma once

#include <xxhash.h>

#include <string>
#include <vector>

#include "base/varint.h"
#include "storage/pages/extent_file.h"

namespace hivegraph::storage {

inline constexpr uint32_t page_format_version = 1;

inline uint64_t hash_bytes(std::string_view bytes) {
  return XXH3_64bits(bytes.data(), bytes.size());
}

// A page is a sequence of rows in key order. An empty value that is no patch deletes the key.
struct Row {
  std::string_view key;
  std::string_view value;
  bool is_patch = false;
};

inline void append_row(const Row& row, ByteBuffer& page) {
  append_varints(page, row.key.size(), (row.value.size() * 2) + (row.is_patch ? 1 : 0));
  page.append(row.key);
  page.append(row.value);
}

inline Row read_row(ByteReader& page) {
  const uint64_t key_size_bytes = read_varint(page);
  const uint64_t value_code = read_varint(page);
  return {page.read_bytes(key_size_bytes), page.read_bytes(value_code / 2), value_code % 2 != 0};
}

struct PageRecord {
  uint32_t extent_index = 0;
  uint32_t offset = 0;  // In the extent.
  uint32_t size_bytes = 0;
  uint32_t checksum = 0;
  uint32_t first_key_end = 0;  // In RunIndex::first_keys.
};

struct RunIndex {
  std::vector<Extent> extents;  // The stored list omits the last, which holds the index.
  std::vector<PageRecord> pages;
  std::string first_keys;
  std::string last_key;
  std::vector<uint64_t> filter_words;
  uint64_t row_count = 0;
  uint64_t deletion_count = 0;
};

struct RunRecord {
  Extent last_extent;
  uint32_t index_offset = 0;
  uint64_t index_checksum = 0;
};

struct SliceRecord {
  std::string start_key;
  std::vector<uint32_t> run_indexes;
};

// Follows its own checksum.
struct PageManifest {
  uint32_t format_version = page_format_version;
  uint64_t commit_count = 0;
  std::vector<RunRecord> runs;
  std::vector<SliceRecord> slices;
};

}  // namespace hivegraph::storage
