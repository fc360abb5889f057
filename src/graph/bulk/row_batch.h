// The rows of a bulk load, in the one format that clients send and that shards log.
//
// A batch is a sequence of groups. A group is the hash of a vertex (8, little-endian), a RowKind
// (1), a row count of 1 to 255 (1), and those rows. A row is the suffix of its link (14; see
// link_rows.h), and for properties also their size (4) and their bytes. Any order is valid, but key
// order is the cheapest: ascending hashes, OUT before IN, and descending links.
#pragma once

#include <cstdint>
#include <string_view>

#include "graph/layout/link_rows.h"

namespace hivegraph::graph {

inline constexpr size_t max_row_batch_size_bytes = mebibyte;

// Clients send only the first three.
enum class RowKind : uint8_t {
  Forward,
  Reverse,
  Properties,
  // Properties under the key of their forward link, until the oldest duplicate is known.
  StagedProperties,
  Index,
};

inline bool has_row_value(RowKind kind) {
  return kind == RowKind::Properties || kind == RowKind::StagedProperties;
}

class RowBatchBuilder {
 public:
  static constexpr size_t group_header_size_bytes = 10;

  // `vertex_hash` is hash_vertex() of the list's vertex.
  void add_link(Direction direction, uint64_t vertex_hash, Link link) {
    add_row(direction == Direction::Out ? RowKind::Forward : RowKind::Reverse, vertex_hash, link);
  }
  // The same process must also send the forward link. `properties` must not be empty.
  void add_properties(uint64_t source_hash, Link forward_link, std::string_view properties) {
    add_row(RowKind::Properties, source_hash, forward_link, properties);
  }

  void add_row(RowKind kind, uint64_t vertex_hash, Link link, std::string_view value = {}) {
    if (row_count_ == 0 || row_count_ == UINT8_MAX || kind != kind_ || vertex_hash != hash_) {
      store_value(store_value(bytes_.extend(group_header_size_bytes), vertex_hash), kind);
      count_offset_ = bytes_.size() - 1;
      row_count_ = 0;
      kind_ = kind;
      hash_ = vertex_hash;
    }
    store_value(bytes_.data() + count_offset_, ++row_count_);
    store_suffix(bytes_.extend(link_size_bytes), link);
    if (has_row_value(kind)) bytes_.append_string(value);
  }

  std::string_view get_bytes() const { return bytes_.view(); }
  bool empty() const { return bytes_.empty(); }
  void clear() {
    bytes_.clear();
    row_count_ = 0;
  }

 private:
  ByteBuffer bytes_;
  // These describe the last group.
  uint64_t hash_ = 0;
  size_t count_offset_ = 0;
  RowKind kind_{};
  uint8_t row_count_ = 0;
};

}  // namespace hivegraph::graph
